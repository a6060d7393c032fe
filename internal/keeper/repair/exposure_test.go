package repair

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// Bug 3145.
func TestAnExposedFrameComesFirstButOnlyForAShareOfTheDeadline(t *testing.T) {
	s := newStory(t)
	s.config.Deadline = time.Minute
	s.has("r0", raw, frame.Primary, 0)
	double := s.plans(2*patience, "double 0 at r1 as extra")[0]
	if double.Rank() != link.Extra || s.planner.HoldsTasks() {
		t.Errorf("its rank is %d, and before it is late tasks are held: %v", double.Rank(), s.planner.HoldsTasks())
	}
	if s.plans(timing.FrameLate); !s.planner.HoldsTasks() {
		t.Error("tasks go on while it is late")
	}
	if s.plans(timing.RepairFirst(time.Minute)); s.planner.HoldsTasks() {
		t.Error("tasks are held for good")
	}
	s.planner.Finished(s.now, double, false)
	if again := s.plans(aWhile, "double 0 at r1 as extra")[0]; again.Rank() != link.Backfill {
		t.Errorf("in the end its rank is %d", again.Rank())
	}
}

func TestAnExposedFrameYieldsToTheFramesOfACrowdedBuffer(t *testing.T) {
	s := newStory(t)
	s.config.Deadline, s.late = time.Minute, "buffer"
	s.source("buffer").Gauges = inventory.Gauges{Used: 85, Pinned: 20, Capacity: 100}
	s.has("r0", raw, frame.Primary, 0)
	if rank := s.plans(aWhile, "double 0 at r1 as extra")[0].Rank(); rank.Class() == link.FrameClass {
		t.Errorf("its rank is %d", rank)
	}
}

// Bug 6141. The dark site's pending output may be that of another attempt, which has lost.
func TestAnOutputGetsASecondCopyThoughTheDarkSiteHadAPendingOne(t *testing.T) {
	s := newStory(t)
	s.has("r0", outputs, frame.Primary, 0)
	s.has("c0", outputs, frame.Pending, 0)
	s.plans(aWhile)
	s.source("c0").Up = false
	s.planner.Changed(outputs)
	s.plans(aWhile, "double 0 at r1 as extra")
}
