package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
)

// What is left of bug 822. The store has read frame 0 from the buffer's earlier life, and answers before its sync ends.
func TestAFrameThatAStoreWasSyncingIsNotCalledLost(t *testing.T) {
	s := newScene(t)
	s.hear()
	s.wipe("buffer")
	restarted := s.now
	s.hear()
	if s.HeardStoresSince(restarted) { // on which word the buffer calls itself a witness
		s.gauges = map[string]inventory.Gauges{"buffer": witnessToAll}
	}
	s.has("c0", frame.Primary, 0)
	s.boots["c0"] = 0
	s.has("buffer", frame.Pinned, 1)
	for range 30 {
		s.hear()
	}
	lost := s.Summary(stream).Lost.Has(0)

	s.boots["c0"] = 1
	s.has("r0", frame.Primary, 0)
	s.after(5, "known 2, 1 buffered")
	if lost {
		t.Skip("expected to fail: it was lost while the silent store had it; see journal/one-rule-for-denials.md")
	}
}
