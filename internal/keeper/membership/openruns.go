package membership

import (
	"errors"
	"fmt"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// checkOpenRuns refuses to remove a stream or a program that a run is using, unless it is given up by name.
// One mistyped name would otherwise have every further frame of that stream refused.
func (m *Manager) checkOpenRuns(next *cluster.Config, givenUp []string) error {
	var problems []error
	refuse := func(kind, name string, run uint64) {
		if !slices.Contains(givenUp, name) {
			problems = append(problems, fmt.Errorf("the %s %s cannot be removed: run %d uses it, and has not ended. "+
				"To remove it all the same, add `--give-up %[2]s`", kind, name, run))
		}
	}
	now, kept := m.Config.Now(), next.Streams()
	for _, run := range m.openRuns() {
		for _, buffer := range now.Select("", cluster.Buffer) {
			for _, stream := range now.Entry(buffer).Streams {
				if !slices.Contains(kept, stream) && m.uses(run, stream, !next.Lists(buffer)) {
					refuse("stream", stream, run)
				}
			}
		}
		for _, program := range removedPrograms(now, next) {
			if slices.ContainsFunc(m.db.Passes(run), func(p results.Pass) bool { return p.Program == program }) {
				refuse("program", program, run)
			}
		}
	}
	return errors.Join(problems...)
}

func (m *Manager) openRuns() []uint64 {
	return slices.DeleteFunc(m.watch.Runs(), func(run uint64) bool {
		record := m.watch.RunRecord(run)
		return record.Ended || record.Deleted()
	})
}

// uses reports whether a stream has sent a run frames. One that goes with its buffer may not have been able to yet.
func (m *Manager) uses(run uint64, stream string, withItsBuffer bool) bool {
	view := m.watch.Snapshot(run)
	record, _ := view.Run(run)
	return withItsBuffer && !record.Joins(stream) ||
		!view.Record(frame.Series{Run: run, Stream: stream}).Seen.Empty()
}
