package custody

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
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

// Bug 4002. The receipt and the news come by different connections.
func TestALateReceiptDoesNotBringAWithdrawnCopyBack(t *testing.T) {
	for _, calledOff := range []bool{false, true} {
		s, late := movedOrder(t)
		if !calledOff {
			late = s.order(0, "corbel", frame.Primary)
		}
		s.Withdrawn(late.To, []frame.Key{late.Copy.Key})
		s.Taken(s.now, late, 1)
		s.wait(time.Second)
		s.expect("0-1", "1")
		s.lands(0, "corbel", frame.Primary)
		s.expect("0-1", "0-1")
	}
}

// Bug 4002.
func TestACorruptParityDoesNotCount(t *testing.T) {
	s := darkStory(t, 10, cluster.HoldByTwoParities, false)
	g := s.encoded()
	first := s.order(0, "ridgeway", frame.Extra)
	s.Taken(s.now, first, 1)
	s.Withdrawn(first.To, []frame.Key{g.Key()})
	s.lands(0, "ridgeway", frame.Extra)
	s.expect("", "")
	s.wait(time.Second)
	s.lands(0, "ridgeway", frame.Extra)
	s.expect("", "0-5")
}

// Bug 4002.
func TestAGroupDoesNotCountOnACorruptFrameThatTheBufferHasLetGo(t *testing.T) {
	s := darkStory(t, 10, cluster.HoldByParity, false)
	gone := s.encoded().members[3]
	s.siteIs("corbel", 1)
	s.wait(0)
	s.lands(gone.frame.Key.N, "corbel", frame.Primary)
	released := s.released.String()
	s.expect(released, released)
	s.Withdrawn(gone.store, []frame.Key{gone.frame.Key})
	s.lands(0, "ridgeway", frame.Extra)
	s.expect(released, released)
}
