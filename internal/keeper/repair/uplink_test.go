package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

func TestNothingIsFetchedFromABufferWhoseFramesKeepLeaving(t *testing.T) {
	const backlog = 20
	s := newStory(t)
	for left := range uint32(backlog) {
		s.has("buffer", raw, frame.Unpinned, slices.Collect(frame.Span(left, backlog).All())...)
		s.plans(3 * time.Second)
	}
}

func TestOneSiteFetchesAFrameThatNeitherHasBeforeTheOtherDoes(t *testing.T) {
	waits := func(site string) (wait time.Duration) {
		s := newStory(t)
		s.view = catalog.NewView(s.config, site)
		s.planner = NewPlanner(s.view, s.config, s)
		for _, source := range s.view.Sources() {
			s.view.Hear(s.now, source, inventory.Update{Boot: 1})
		}
		s.has("buffer", raw, frame.Unpinned, 0)
		began := s.now
		s.repairs(func(Request) bool { return false })
		return s.now.Sub(began)
	}
	first, second := waits("ridgeway"), waits("corbel")
	if (first - second).Abs() < deliveryTime/2 {
		t.Errorf("the sites fetch it after %s and %s", first, second)
	}
}

func TestAStoreThatFailedLongAgoIsABetterSourceThanABuffer(t *testing.T) {
	s := newStory(t)
	s.has("buffer", raw, frame.Pinned, 0)
	s.has("c0", raw, frame.Primary, 0)
	s.planner.failedFrom[s.config.Node("c0")] = s.now.Add(-time.Minute)
	if from := s.repairs(func(Request) bool { return false }).From.Name; from != "c0" {
		t.Errorf("it comes from %s", from)
	}
}
