package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Bug 5017.
func TestAResultHasItsFramesTimeThoughItsStoreHasStopped(t *testing.T) {
	shape, gates := leanShape(), t.TempDir()
	shape.Sites[0].Stores = 3
	script := "touch " + gates + "/begun; while [ ! -e " + gates + "/go ]; do sleep 0.1; done; cat"
	shape.Programs = map[string]cluster.Program{client.Prompt: {Command: []string{"sh", "-c", script}}}
	s := newOperator(t, shape)
	s.kill(s.Config.Select(local.Corbel, cluster.Worker)...)
	s.expect(0, "run start 1")
	s.send(1, "s000", 0, 1)
	s.atBothSites(0, "where 1 s000 0", "is saved")
	until(t, func() error { _, err := os.Stat(filepath.Join(gates, "begun")); return err })
	for _, c := range must(s.client.Story(t.Context(), client.Name{Run: 1, Stream: "s000"})).Copies {
		if c.Location == local.Ridgeway {
			s.kill(s.Config.Node(c.Node))
		}
	}
	must(0, os.WriteFile(filepath.Join(gates, "go"), nil, 0o600))
	s.eventually(0, "results 1", "s000 0 ok")
	if r := s.requireResults("1", "s000/0:ok-0")[0]; r.Closed.IsZero() {
		t.Errorf("the result has no time of closing: %+v", r)
	}
}
