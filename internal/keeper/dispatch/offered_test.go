package dispatch

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// Bug 2305. The attempts end after their keepers have given the frame back, and no worker is new to it.
func TestAFrameIsTriedAgainAfterItsHungAttemptsAreSignalled(t *testing.T) {
	w := newWorld(t, 2, 1, 0).withDeadline(2 * time.Minute)
	for range 2 {
		w.hire(w.keepers[0], 4)
	}
	odd, mended := prompt("s000", 100), w.now.Add(160*time.Second)
	w.cause = work.Signalled
	w.program = func(_ *process, lease work.Lease) (time.Duration, work.State) {
		if lease.Key == odd && w.now.Before(mended) {
			return mended.Sub(w.now), work.Returned
		}
		return 100 * time.Millisecond, work.Finished
	}
	w.detect(101)
	w.finish(2 * time.Minute)
}
