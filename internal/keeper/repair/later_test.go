package repair

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func (s *story) WantedLater(frame.Series, frame.Set) frame.Set { return nil }

// reprocessing has a later pass that waits for frame 1.
type reprocessing struct{ *story }

func (reprocessing) WantedLater(_ frame.Series, frames frame.Set) frame.Set {
	return frames.Intersect(frame.SetOf(1))
}

// Bug 911.
func TestALaterPassDoesNotWaitOutASilentStoresGrace(t *testing.T) {
	s := newStory(t)
	s.planner = NewPlanner(s.view, s.config, reprocessing{s})
	s.has("r0", raw, frame.Primary, 0, 1)
	s.has("c0", raw, frame.Primary, 0, 1)
	s.view.Miss(s.now, s.source("r0"))
	s.plans(deliveryTime)
	s.plans(aWhile, "later 1 at r1 as primary")
}
