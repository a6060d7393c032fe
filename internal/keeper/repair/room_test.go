package repair

import (
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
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

// Bug 6140. Only the doubling of a destroyed site's frames may be given up for want of room.
func TestRepairMakesSecondCopiesOnStoresThatAreNearlyFull(t *testing.T) {
	const size, capacity, used = 10, 10_000, 9_500
	for name, c := range map[string]struct {
		frames       uint32
		saved, wants bool
	}{
		"a few held frames":                    {10, false, true},
		"held frames that take most of it":     {80, false, true},
		"a few that the other site lost":       {10, true, true},
		"so many that new frames would suffer": {80, true, false},
	} {
		s := newStory(t)
		entry := inventory.Entry{Series: raw, Holding: frame.Holding{Bytes: size * int64(c.frames)}}
		if entry.Holding.Marked[frame.Primary] = frame.Span(0, c.frames); c.saved {
			entry.Record.Seen, entry.Record.Saved = frame.Span(0, c.frames), frame.Span(0, c.frames)
		}
		gauges := inventory.Gauges{Used: used, Capacity: capacity}
		s.view.Hear(s.now, s.source("r0"), inventory.Update{Boot: 1, Entries: []inventory.Entry{entry}, Gauges: gauges})
		s.view.Hear(s.now, s.source("r1"), inventory.Update{Boot: 1, Gauges: gauges})
		s.planner.Changed(raw)
		all := func(frame.Series) bool { return true }
		requests := slices.Concat(s.planner.Plan(s.now, all), s.planner.Plan(s.now.Add(aWhile), all))
		if doubles := len(requests) > 0 && requests[0].Mark == frame.Extra; doubles != c.wants {
			t.Errorf("%s: repair makes second copies: %v", name, doubles)
		}
	}
}
