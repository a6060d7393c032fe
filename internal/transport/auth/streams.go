package auth

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// A buffer with an empty disk must take frames although it reaches nobody. But its cluster file may never have been
// applied, and no keeper would then ask it before calling those frames lost. So its secrets list the streams that the
// cluster is known to give it: those of a new cluster's first file, and later those of the last that was applied.

// Streams reads the list of the streams that a buffer may take alone. Without the list there are none.
func (id *Identity) Streams() []string { return readStreams(id.dir) }

// RecordApplied gives the buffers in a file's secrets directory their streams, once the file is the cluster's map.
func RecordApplied(c *cluster.Config) (failures error) {
	s, takers := &secrets{config: c}, c.Takers()
	for _, buffer := range c.Select("", cluster.Buffer) {
		if _, err := os.Stat(nodeDir(c, buffer.Name)); !errors.Is(err, fs.ErrNotExist) {
			failures = errors.Join(failures, s.writeStreams(buffer, takers.StreamsOf(buffer.Name)))
		}
	}
	return failures
}

// initStreams gives a new cluster's buffers their streams. Those of any other only lose what the file has taken away.
func (s *secrets) initStreams() error {
	takers, isNew := s.config.Takers(), !slices.ContainsFunc(s.config.Nodes, s.hasCertificate)
	for _, buffer := range s.config.Select("", cluster.Buffer) {
		before := readStreams(nodeDir(s.config, buffer.Name))
		streams := slices.DeleteFunc(takers.StreamsOf(buffer.Name), func(stream string) bool {
			return !isNew && !slices.Contains(before, stream)
		})
		if err := s.writeStreams(buffer, streams); err != nil {
			return err
		}
	}
	return nil
}

func (s *secrets) hasCertificate(n *cluster.Node) bool { return s.fittingCertificate(n) != nil }

func (s *secrets) writeStreams(buffer *cluster.Node, streams []string) error {
	path := filepath.Join(nodeDir(s.config, buffer.Name), streamsFile)
	return s.write(path, []byte(strings.Join(streams, "\n")+"\n"), 0o644)
}

func readStreams(dir string) []string {
	text, _ := os.ReadFile(filepath.Join(dir, streamsFile))
	return strings.Fields(string(text))
}
