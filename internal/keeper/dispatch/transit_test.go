package dispatch

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// inTransit has one keeper and one worker at each site. The first site expects a frame.
func inTransit(t *testing.T) *world {
	w := newWorld(t, 1, 1, 1)
	w.keepers[0].coming = frame.SetOf(0)
	w.changedAll(frame.Prompt)
	w.wait(2 * ledgerTrip)
	return w
}

func TestAFrameThatWasClaimedInTransitStartsAsItArrives(t *testing.T) {
	w := inTransit(t)
	if len(w.starts) > 0 {
		t.Fatal("the frame was leased before the site had it")
	}
	w.keepers[0].coming = nil
	w.emit(1)
	w.wait(moment)
	if len(w.starts) != 1 {
		t.Fatal("the frame waits for its claim")
	}
	w.settle(3 * time.Second)
	w.expectWaste(0)
}

func TestAFrameThatGoesToTheOtherSiteIsGivenBack(t *testing.T) {
	for name, c := range map[string]struct {
		coming frame.Set
		within time.Duration
	}{
		"the keeper hears of it": {nil, giveBackAfter},
		"it hears nothing":       {frame.SetOf(0), maxTransit},
	} {
		t.Run(name, func(t *testing.T) {
			w := inTransit(t)
			w.keepers[0].coming, w.keepers[0].lacking = c.coming, frame.SetOf(0)
			w.emit(1)
			w.settle(10 * time.Second)
			w.expectWorstWait(c.within + 2*patience + 4*ledgerTrip)
			w.expectWaste(0)
		})
	}
}

func TestAClaimWaitsForASecondCopyThatIsCloseBehind(t *testing.T) {
	w := inTransit(t)
	first := w.keepers[0]
	first.coming, first.lacking = nil, frame.SetOf(0)
	w.emit(1)
	w.wait(ledgerTrip)
	first.lacking = nil
	w.changedAll(frame.Prompt)
	w.wait(moment)
	if len(w.starts) != 1 {
		t.Error("the frame waits for a new claim")
	}
}
