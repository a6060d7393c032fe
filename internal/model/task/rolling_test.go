package task

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func TestADecisionIsNeverChanged(t *testing.T) {
	one := func(n uint32) frame.Range { return frame.Range{From: n, To: n + 1} }
	v := Validity{}.With(frame.Range{To: 3}, frame.SetOf(0)).With(one(3), frame.SetOf(3))
	late := v.With(one(1), frame.SetOf(1)).With(one(0), nil).With(one(9), frame.SetOf(9))
	if late != v || v.Taken != "0,3" {
		t.Errorf("%+v became %+v", v, late)
	}
}

// The sets are checked against a walk through the frames.
func TestAFrameReadsTheLastOutputThatWasTakenBeforeItsSpan(t *testing.T) {
	const span, decided = 3, 8
	rng := rand.New(rand.NewPCG(1, 1))
	some := func() (s frame.Set) {
		for range 5 {
			s = s.With(rng.Uint32N(decided))
		}
		return s
	}
	source := NewPlan(Pass{
		Name: "cal", PassSpec: client.PassSpec{Span: new(uint32(span))}, Members: map[string][]string{"all": {"s"}},
	}, nil)
	for range 200 {
		taken, redone, here := some(), some(), map[string]frame.Set{"cal": some(), "redo": some()}
		reader := Pass{Instead: map[string]map[string]frame.Set{InsteadOfFile("g"): {"redo": redone}}}
		r := NewRolling(reader, "g", source, Validity{Decided: decided, Taken: taken.String()})
		served := r.Served(func(s frame.Series) frame.Set { return here[s.Pass] })
		var want frame.Key
		var over []frame.Key
		for n := range uint32(span * (decided + 1)) {
			if last := n/span - 1; n >= span && taken.Has(last) {
				pass := map[bool]string{false: "cal", true: "redo"}[redone.Has(last)]
				want = frame.Key{Pass: pass, Stream: "all", N: last}
			}
			got, rolled := r.At(n)
			if got != want || served.Has(n) != (!rolled || here[want.Pass].Has(want.N)) {
				t.Fatalf("with %s taken, frame %d reads %s, not %s; served are %s", taken, n, got, want, served)
			}
			if rolled && n >= 10 && n < 20 {
				over = append(over, want)
			}
		}
		if got := r.Over(frame.Range{From: 10, To: 20}); !slices.Equal(got, slices.Compact(over)) {
			t.Fatalf("with %s taken, frames 10 to 19 read %v", taken, got)
		}
		if served.End() > span*(decided+1) {
			t.Fatalf("frames %s are served, though their file is not decided", served)
		}
	}
	if got := fmt.Sprint(source.Beginning(frame.Span(2, 7))); got != "1-2" {
		t.Errorf("tasks %s begin at frames 2 to 6", got)
	}
}
