package task

import (
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 2309.
func TestFramesGoBackBeforeAWithdrawnCalibrationAndResultsKeepTheirOwn(t *testing.T) {
	source := last(t, streams, client.PassSpec{Span: span(10), Groups: groups{"all": {"*"}}})
	r := NewRolling(Pass{}, "gains", source, Validity{Decided: 4, Taken: "0-3"}).Without(set("1-2"))
	if served := r.Served(func(frame.Series) frame.Set { return set("0,3") }); !served.Equal(set("0-49")) {
		t.Errorf("only the frames %s have a file", served)
	}
	for _, c := range []struct {
		frame   uint32
		skipped frame.Set
		want    uint32
	}{{35, r.Skipped(35), 0}, {35, nil, 2}, {35, set("2"), 1}, {45, r.Skipped(45), 3}} {
		if given := r.GivenTo(c.frame, c.skipped); len(given) != 1 || given[0].N != c.want {
			t.Errorf("frame %d, which skipped %s, was given %v", c.frame, c.skipped, given)
		}
	}
	if outputs := r.Over(frame.Range{From: 30, To: 40}); len(outputs) != 3 {
		t.Errorf("the fourth span may have read only %v", outputs)
	}
}

// Bug 3532.
func TestACalibrationThatIsBackServesItsFramesAgain(t *testing.T) {
	source := last(t, streams, client.PassSpec{Span: span(10), Groups: groups{"all": {"*"}}})
	r := NewRolling(Pass{}, "gains", source, Validity{Decided: 2, Taken: "0-1"})
	if passed := r.After(set("1"), set("1")).PassedOver(); !passed.Empty() {
		t.Errorf("the withdrawn frames %s are said to have had no calibration", passed)
	}
	r = r.After(set("1"), nil)
	if output, _ := r.At(25); output.N != 1 || len(r.Over(frame.Range{From: 20, To: 30})) != 2 {
		t.Errorf("frame 25 gets %s, and may have had %v", output, r.Over(frame.Range{From: 20, To: 30}))
	}
}

// Bug 3533.
func TestAnOutputGoesIntoAllLaterFilesOnlyThroughThePromptPass(t *testing.T) {
	for input, want := range map[string]string{"": "2", frame.Prompt: "2-4"} {
		cal := Pass{Name: "cal", PassSpec: client.PassSpec{Input: input, Span: span(10)}}
		source := PlanIn([]Pass{{Name: frame.Prompt}, cal}, "cal")
		r := NewRolling(Pass{}, "gains", source, Validity{Decided: 4, Taken: "0-3"})
		var spans frame.Set
		for n := range uint32(5) {
			if r.Carries(set("1"), frame.Range{From: 10 * n, To: 10*n + 10}) {
				spans = spans.With(n)
			}
		}
		if !spans.Equal(set(want)) {
			t.Errorf("with the input %q, the second output reaches the spans %s", input, spans)
		}
	}
}
