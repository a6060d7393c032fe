package custody

import (
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// movedOrder has Corbel's order for frame 0 overtaken by a later one, and so given to another store.
func movedOrder(t *testing.T) (s *story, first *Order) {
	s = newStory(t)
	s.frame(0, 1)
	first = s.order(0, "corbel", frame.Primary)
	s.lands(0, "ridgeway", frame.Primary)
	s.wait(timing.FrameLate + time.Second)
	s.frame(1, 1)
	s.lands(1, "ridgeway", frame.Primary)
	s.lands(1, "corbel", frame.Primary)
	if s.wait(lookEvery); len(s.open) != 1 || s.open[0].To == first.To {
		t.Fatalf("the order has not moved: %v", s.open)
	}
	return s, first
}

// Bug 3062.
func TestAnOrderThatMovesIsNotToBeFinished(t *testing.T) {
	s, first := movedOrder(t)
	if !first.Needless() || s.open[0].Needless() {
		t.Errorf("the first order is needless: %t, and the second: %t", first.Needless(), s.open[0].Needless())
	}
}

// Bug 3063.
func TestACopyThatWasCalledOffTooLateCounts(t *testing.T) {
	for boot, done := range map[uint64]string{1: "0-1", 7: "1"} { // 7 is another life of its store
		s, first := movedOrder(t)
		s.Taken(s.now, first, boot)
		s.wait(0)
		if s.expect("0-1", done); boot == 1 && len(s.open) > 0 {
			t.Error("the second order stays open")
		}
	}
}

// Bug 1637.
func TestNoExtraCopyIsMadeOfAFrameThatTheOtherSiteIsWriting(t *testing.T) {
	s := storyOf(t, 2, 100, &cluster.Config{})
	s.frame(0, 60)
	s.Read(s.now, frame.Key{Stream: "s"}, 60, s.config.Node("corbel0"))
	s.lands(0, "ridgeway", frame.Primary)
	if s.wait(2 * timing.SecondSite); slices.ContainsFunc(s.open, func(o *Order) bool { return o.kind == extraCopy }) {
		t.Error("an extra copy is ordered")
	}
	s.wait(3 * timing.SecondSite) // the write never ends
	s.lands(0, "ridgeway", frame.Extra)
	s.expect("", "0")
}

// A store gives up a write once its disk counts as hung, and refuses the order.
func TestAnExtraCopyWaitsForAHungDiskOnlyUntilItLeavesService(t *testing.T) {
	s := storyOf(t, 2, 100, &cluster.Config{})
	s.frame(0, 60)
	hung := s.order(0, "corbel", frame.Primary)
	s.Read(s.now, hung.Copy.Key, 60, hung.To)
	s.lands(0, "ridgeway", frame.Primary)
	s.wait(timing.DiskHang)
	s.Refused(s.now, hung)
	s.wait(0)
	s.lands(0, "ridgeway", frame.Extra)
	s.expect("", "0")
}
