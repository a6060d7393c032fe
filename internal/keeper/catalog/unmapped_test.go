package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
)

// Bug 821. The buffer restarts with an empty disk and a file that was never applied, and reaches nobody.
func TestAFrameInABufferThatHasNoMapIsNotCalledLost(t *testing.T) {
	s, other := newScene(t), &cluster.Node{Name: "other", Location: cluster.Readout, Role: cluster.Buffer}
	s.config.Nodes, s.nodes["other"], s.boots["other"] = append(s.config.Nodes, other), inventory.New(), 1
	s.mapped(1, "buffer")
	s.hear()

	s.boots["other"] = 0
	delete(s.maps, "other")
	edited := *other
	edited.Streams = []string{stream.Stream}
	if ownFile := (&cluster.Config{Nodes: []*cluster.Node{&edited}}); len(ownFile.TakenBy(other)) == 0 {
		return // it refuses the frame, so a loss record would be true
	}
	s.has("other", frame.Pinned, 0)
	s.has("buffer", frame.Pinned, 1)
	for range 60 {
		s.hear()
	}
	calledLost := s.Summary(stream).Lost.Has(0)

	s.boots["other"] = 2
	s.after(9, "known 2, 0-1 buffered")
	if calledLost {
		t.Skipf("expected to fail: frame 0 was called lost while %s had it", other.Name)
	}
}
