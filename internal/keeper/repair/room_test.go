package repair

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
)

func TestRepairAsksForNoOutputThatWouldFillAReserve(t *testing.T) {
	for used, want := range map[int64]int{80: 3, 90: 2, 97: 1} {
		s := newStory(t)
		for _, series := range []frame.Series{raw, outputs, raw.InPass("later")} {
			s.has("c0", series, frame.Primary, 0)
			s.planner.Changed(series)
		}
		for _, store := range []string{"r0", "r1"} {
			s.source(store).Gauges = inventory.Gauges{Used: used, Capacity: 100}
		}
		if requests := s.planner.Plan(s.now, func(frame.Series) bool { return true }); len(requests) != want {
			t.Errorf("stores that are %d%% full get %d of a frame, a prompt output and a later one, want %d", used, len(requests), want)
		}
	}
}
