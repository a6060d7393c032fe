package dispatch

import (
	"testing"
	"time"
)

// Bug 3003. The program fails on a frame at the only site that has it, and the other cannot be heard.
func TestAFailureIsSuspectIfTheOtherSiteCouldNotBeAsked(t *testing.T) {
	w := newWorld(t, 4, 1, 0)
	for range 8 {
		w.hire(w.keepers[0], 2)
	}
	w.keepers[1].frozen, w.recalled, w.doubtful = true, []Report{{Site: 1, Unheard: true}}, true
	bad := prompt("s000", 5)
	w.poison(bad)
	w.detect(20)
	w.finish(time.Minute, bad)
	if !w.results[bad].Suspect {
		t.Error("the frame was blamed without an attempt at the other site")
	}
}
