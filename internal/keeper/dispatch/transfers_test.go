package dispatch

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// Bug 3004. Every attempt at one frame has a transfer, and then its program's work.
func TestOnlyTheProgramsTimeCountsAgainstAFrame(t *testing.T) {
	slow := prompt("s000", 5)
	for _, works := range []time.Duration{10 * time.Second, forever} {
		w := newWorld(t, 1, 1, 4)
		transfer := 3 * w.keepers[0].config.Deadline / 2
		w.program = func(p *process, l work.Lease) (time.Duration, work.State) {
			if l.Key != slow {
				return time.Second, work.Finished
			}
			report := p.held[l.Attempt]
			report.Cause = work.Transferring
			w.after(transfer, func() { report.Cause = 0 })
			return transfer + works, work.Finished
		}
		if w.detect(10); works == forever {
			w.settle(12*transfer, slow)
		} else {
			w.settle(4 * transfer)
		}
	}
}

// Bug 3004.
func TestATransferThatNeverEndsIsGivenUp(t *testing.T) {
	w, stuck := newWorld(t, 1, 1, 4), 0
	w.program = func(p *process, l work.Lease) (time.Duration, work.State) {
		if l.Key.N != 5 || stuck == 4 {
			return time.Second, work.Finished
		}
		stuck, p.held[l.Attempt].Cause = stuck+1, work.Transferring
		return forever, work.Finished
	}
	w.detect(10)
	w.settle(16 * w.keepers[0].config.Deadline)
}
