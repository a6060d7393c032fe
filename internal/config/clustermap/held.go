package clustermap

import (
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Releases up to 8af883bb showed a program files that it had not declared. One that no longer finds an optional file
// would give other outputs with no error. So the programs of such a cluster are held until an admin applies a file.
// journal/declared-directories.md has the reasons.

// Holds reports whether no worker may run a program.
func (m *Map) Holds(program string) bool { return m.Declared == 0 || slices.Contains(m.Held, program) }

// Heeds reports whether a worker's offers of programs count, given the Serial of the map that the worker goes by.
// One that has missed a release may still go by its own, old file. With no map, nobody knows what is held.
func (m *Map) Heeds(heard int64) bool {
	return m.Epoch > 0 && (m.Declared == m.Founded || heard >= m.Declared)
}

// Release is for a map that is being made of a signed file. It frees the programs that are held, but for some.
func (m *Map) Release(except []string) {
	if m.Declared == 0 || len(m.Held) > 0 {
		m.Declared, m.Held = m.Serial, slices.DeleteFunc(
			slices.Clone(except),
			func(p string) bool { return !m.Holds(p) },
		)
	}
}

func (m *Map) heldOf(file *cluster.Config) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(file.Programs)), func(p string) bool { return !m.Holds(p) })
}
