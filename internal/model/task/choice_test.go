package task

import (
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// Bug 3255. The run had 3 frames when the pass began, and has 8 now.
func TestALaterEndAddsNoFrameThatWasNotChosen(t *testing.T) {
	for _, c := range []struct {
		specs []client.PassSpec
		want  string
	}{
		{[]client.PassSpec{{Span: span(0), Frames: set("0-2")}}, "0: a0/0 a0/1 a0/2"},
		{[]client.PassSpec{{}, {Span: span(0), Frames: set("0-2")}}, "0: a0/0 a0/1 a0/2"},
		{[]client.PassSpec{{Span: span(4), Frames: set("0-2,5")}}, "0: a0/0 a0/1 a0/2 4: a0/5"},
	} {
		plan := last(t, streams, c.specs...)
		if err := plan.CheckUndivided(frame.Span(0, 3)); err != nil {
			t.Fatal(err)
		}
		plan.Omits = plan.Unchosen(frame.Span(0, 3))
		if got := listed(plan, "a0", ended(8), map[string]Supply{"a0": {Here: set("0-7")}}); got != c.want {
			t.Errorf("the frames %s give the tasks %s", plan.Frames, got)
		}
		key, scope := frame.Key{Stream: "a0"}, work.Scope{Length: 3}
		exists := func(frame.Series) frame.Set { return set("0-7") }
		if plan.FallsShort(key, scope, ended(8)) || plan.Lacks(key, scope, ended(8), exists) {
			t.Errorf("the result of the frames %s has become incomplete", plan.Frames)
		}
	}
}

// Bug 2306.
func TestWhichPassesACalibrationWaitsFor(t *testing.T) {
	all := groups{"all": streams}
	passes := []Pass{
		{Name: frame.Prompt},
		{Name: "minutes", PassSpec: client.PassSpec{Input: frame.Prompt}},
		{Name: "fit", PassSpec: client.PassSpec{Input: "minutes"}, Members: all},
		{Name: "again", PassSpec: client.PassSpec{Redoes: frame.Prompt}},
		{Name: "skim"},
		{Name: "study", Owner: "somebody", PassSpec: client.PassSpec{Input: "skim"}, Members: all},
	}
	if Calibrates(passes, client.PassSpec{}, "fit") { // bug 3535
		t.Error("a summary that no file names counts as a calibration")
	}
	if !Calibrates(passes, client.PassSpec{Newest: map[string]client.Newest{"g": {Pass: "fit"}}}, "fit") {
		t.Error("the next run's calibration does not count as one")
	}
	passes[0].Files = map[string]string{"g": "runs/7/passes/fit/streams/all/frames/0"}
	for i, want := range []bool{false, true, true, true, false, false} {
		if Calibrates(passes, client.PassSpec{}, passes[i].Name) != want {
			t.Errorf("for pass %s, the answer should be %t", passes[i].Name, want)
		}
	}
}

// Bug 2607.
func TestAMergeOfASampleCountsOnlyTheSample(t *testing.T) {
	sample := client.PassSpec{Frames: set("0,1000,50000,99000")}
	for _, frames := range []uint32{0, 50_000} {
		merge := last(t, streams, sample, client.PassSpec{Span: span(frames), Groups: groups{"all": {"*"}}})
		if err := merge.TooLarge(streams, ended(100_000)); err != nil {
			t.Error(err)
		}
	}
	if most := mostInATask(set("0-1,8-12,14-17,25"), 10); most != 7 {
		t.Errorf("the fullest task has 7 inputs, not %d", most)
	}
}
