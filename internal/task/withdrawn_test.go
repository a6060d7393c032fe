package task

import (
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/frame"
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
