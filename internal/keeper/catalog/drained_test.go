package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Bug 2403.
func TestABufferIsNotDrainedBetweenTwoFramesOfAnOpenRun(t *testing.T) {
	for what, happens := range map[string]func(*scene){
		"the sender follows the move": func(s *scene) { s.has("heir", frame.Pinned, 1) },
		"the run ends":                func(s *scene) { s.end(1) },
	} {
		s := newScene(t)
		heir := &cluster.Node{Name: "heir", Location: cluster.Readout, Role: cluster.Buffer, Streams: []string{"s"}}
		s.config.Nodes, s.nodes["heir"], s.boots["heir"] = append(s.config.Nodes, heir), inventory.New(), 1
		s.config.Node("buffer").Streams = nil
		s.mapped(1, "buffer", "heir")
		s.has("buffer", frame.Released, 0)
		s.has("r0", frame.Primary, 0)
		s.has("c0", frame.Primary, 0)
		old := s.Source(s.config.Node("buffer"))
		if s.after(600, "known 1"); s.Drained(old) {
			t.Errorf("the buffer is drained before %s", what)
		}
		happens(s)
		if s.hear(); !s.Drained(old) {
			t.Errorf("the buffer is not drained after %s", what)
		}
	}
}
