package dispatch

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

func TestAFrameGoesToAWorkerOnItsMachineWhileThatHasRoom(t *testing.T) {
	w := newWorld(t, 3, 1, 0)
	for _, k := range w.keepers {
		k.config.Machines = func(key frame.Key) []string { return []string{key.Stream} }
		for _, machine := range []string{"farm", "s002", "s000", "s001"} {
			w.hire(k, 4).machine = machine
		}
	}
	elsewhere := func() (count int) {
		for _, s := range w.starts {
			if s.by.machine != s.Key.Stream {
				count++
			}
		}
		return count
	}
	w.wait(10 * time.Second)
	w.detect(20)
	w.settle(5 * time.Second)
	if elsewhere() > 0 {
		t.Errorf("%d of %d frames left their machines", elsewhere(), len(w.starts))
	}
	w.emit(10) // more than those machines have slots for
	w.settle(3 * time.Second)
}

func TestBriefTasksDoNotWaitForTheLedger(t *testing.T) {
	w := newWorld(t, 20, 1, 10)
	w.program = func(*process, work.Lease) (time.Duration, work.State) { return ledgerTrip / 2, work.Finished }
	w.wait(10 * time.Second)
	w.emit(200) // ten seconds of work for every slot
	w.settle(15 * time.Second)
	if len(w.starts) != len(w.results) {
		t.Errorf("%d results took %d attempts", len(w.results), len(w.starts))
	}
}

func TestALeaseThatWasNeverHeardOfDoesNotWaitToExpire(t *testing.T) {
	w := newWorld(t, 1, 1, 0)
	paused := w.hire(w.keepers[0], 1)
	w.hire(w.keepers[0], 1)
	w.wait(10 * time.Second)
	paused.silent = true
	w.emit(1)
	w.wait(lateAfter + 2*sweepEvery)
	if w.keepers[0].counts.Speculative != 1 || len(w.starts) != 1 {
		t.Errorf("%d attempts have begun, with %+v", len(w.starts), w.keepers[0].counts)
	}
}
