package judge

import (
	"slices"
	"testing"
)

func TestASliceWaitsForItsSlowestFrame(t *testing.T) {
	w := newWorld(t, "")
	for tick := range 30 { // the streams take turns to be 4 s late
		w.lives[tick%2][tick].result += 4 * sec
	}
	if v := w.verdict(t); v.AddedWait.P50 != 1 || v.SliceWait != (Waits{P50: 5, P99: 5, Max: 5}) {
		t.Errorf("frames wait %+v, and slices %+v", v.AddedWait, v.SliceWait)
	}
}

// The last frames close at 40 s, and have their results at 42 s.
func TestEndToDone(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*life)
		want   float64
	}{
		"nothing is late":    {func(*life) {}, 2},
		"a late result":      {func(l *life) { l.result = 47 * sec }, 7},
		"a late second copy": {func(l *life) { l.onlyHeld(51 * sec) }, 11},
		"a late loss record": {func(l *life) { *l = nowhere(503, 45*sec, "throttled") }, 5},
		"no result":          {func(l *life) { l.result = never }, 30},
	} {
		w := newWorld(t, "")
		w.each(5, 6, test.change)
		v := w.verdict(t)
		noted := slices.Contains(v.Notes, "run 1 was never done: end_to_done_s runs to the audit")
		if v.EndToDone < test.want || v.EndToDone > test.want+0.01 || noted != (name == "no result") {
			t.Errorf("%s: done after %v s, want %v; notes %q", name, v.EndToDone, test.want, v.Notes)
		}
	}
}

func TestFrameHoursInOneLocation(t *testing.T) {
	w := newWorld(t, "")
	if got := w.verdict(t).FrameHoursInOneLocation; got != 0.011 { // 80 frames, half a second each
		t.Errorf("a flawless drill has %v frame-hours", got)
	}
	// Ten frames are held for 54.5 s on average, and a refused one was never anywhere: 69/2 + 545 seconds.
	w.each(0, 10, func(l *life) { l.onlyHeld(60 * sec) })
	w.each(10, 11, func(l *life) { *l = nowhere(503, 60*sec, "throttled") })
	if got := w.verdict(t).FrameHoursInOneLocation; got != 0.161 {
		t.Errorf("with held frames it has %v", got)
	}
}
