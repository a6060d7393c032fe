package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/flow/pacing"
)

// Bug 6243.
func TestAReadoutIsHeldBackUntilItHasToWaitForItsFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c caller
		send := func(idle, upload time.Duration) (heldBack time.Duration) {
			time.Sleep(idle)
			began := time.Now()
			heldBack = c.begin(began)
			time.Sleep(upload)
			c.end(began)
			return heldBack
		}
		for range 100 {
			if held := send(300*time.Millisecond, 700*time.Millisecond); held >= pacing.Late {
				t.Fatalf("a readout that keeps up is held back by %s", held)
			}
		}
		for range 3 {
			send(5*time.Millisecond, 1200*time.Millisecond)
		}
		for i := range 20 { // a quick standby takes the frames that have piled up
			if held := send(5*time.Millisecond, 20*time.Millisecond); held < pacing.Late {
				t.Fatalf("the pile is forgotten after %d quick uploads", i)
			}
		}
		if held := send(300*time.Millisecond, 20*time.Millisecond); held >= pacing.Late {
			t.Errorf("a readout that has caught up is held back by %s", held)
		}
	})
}
