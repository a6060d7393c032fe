package custody

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
)

// Bug 3861.
func TestAFrameIsSentAgainToASiteThatFoundItCorrupt(t *testing.T) {
	s := newStory(t)
	for n := range uint32(2) {
		s.frame(n, 10)
		s.lands(n, "ridgeway", frame.Primary)
	}
	for _, store := range s.config.Select("ridgeway", cluster.Store) {
		s.Withdrawn(store, []frame.Key{{Stream: "s", N: 0}, {Stream: "s", N: 7}})
	}
	s.lands(0, "corbel", frame.Primary)
	s.lands(1, "corbel", frame.Primary)
	s.expect("0-1", "1")
	s.wait(time.Second)
	s.lands(0, "ridgeway", frame.Primary)
	s.expect("0-1", "0-1")
}
