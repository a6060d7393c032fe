package deletion

import (
	"testing"
	"time"
)

// Bug 3749.
func TestARepeatedDeletionHasWaitedForNothing(t *testing.T) {
	d := deletionOf()
	p := &Purger{graces: map[uint64]grace{1: {step: d.Step, waited: time.Hour}}}
	if got := p.waited(1, d); got != time.Hour {
		t.Errorf("the first deletion has waited for %v", got)
	}
	d.Step++
	if got := p.waited(1, d); got != 0 {
		t.Errorf("the second has waited for %v", got)
	}
}
