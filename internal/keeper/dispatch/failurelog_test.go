package dispatch

import (
	"cmp"
	"testing"
	"time"
)

// Bug 3703.
func TestAFailureWhoseLogIsLostIsMadeAgain(t *testing.T) {
	w, bad, lost := newWorld(t, 1, 1, 4), prompt("s000", 3), ""
	w.poison(bad)
	w.copiesLog = func(c Commit) bool {
		lost = cmp.Or(lost, c.Attempt)
		return c.Attempt != lost
	}
	w.detect(10)
	w.settle(time.Minute, bad)
	if got := w.results[bad].Attempt; lost == "" || got == lost {
		t.Errorf("the result is attempt %q, and the log of %q was lost", got, lost)
	}
}
