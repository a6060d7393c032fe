package dispatch

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

func TestAWorkerCannotPutOffAFrameByBringingItsLeaseBack(t *testing.T) {
	const running, failed, returned, finished = work.Running, work.Failed, work.Returned, work.Finished
	// Each trick is the states in which the lease is reported, in heartbeats that follow each other at once, every two seconds.
	for name, trick := range map[string][][]work.State{
		"failed and running in one heartbeat": {{failed, running}},
		"failed, forgotten, and running":      {{failed}, {}, {running}},
		"returned, forgotten, and running":    {{returned}, {}, {running}},
		"handed back, and running":            {{}, {running}},
		"finished with no output":             {{}, {finished}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 1, 0)
			k := w.keepers[0]
			thief := w.hire(k, 1)
			w.program = func(*process, work.Lease) (time.Duration, work.State) { return forever, finished }
			w.copies = func(c Commit) bool { return c.Worker != thief.id }
			w.detect(3)
			if len(w.starts) != 1 {
				t.Fatalf("%d attempts have begun", len(w.starts))
			}
			lease := w.starts[0].Lease
			thief.silent = true // it speaks for itself from here on
			report := func(states ...work.State) {
				thief.seq++
				beat := work.Heartbeat{Seq: thief.seq, Programs: thief.programs}
				for _, state := range states {
					beat.Reports = append(beat.Reports, work.Report{Lease: lease, State: state, ProgramID: "v1", Sum: frame.Sum{1}})
				}
				k.Hear(w.now, thief.id, beat)
			}
			w.program = func(*process, work.Lease) (time.Duration, work.State) { return 2 * time.Second, finished }
			w.hire(k, 1)
			for range 15 { // half of the deadline
				for range 4 {
					report(running)
					w.wait(500 * time.Millisecond)
				}
				for _, states := range trick {
					report(states...)
				}
			}
			w.settle(moment)
		})
	}
}

// Bug 408. An attempt is overdue after 15 s. Shortly before, its worker ends it and brings the lease back.
func TestALeaseThatIsBroughtBackDoesNotBeginTheWaitAgain(t *testing.T) {
	for _, to := range []int{0, 1} {
		w := newWorld(t, 1, 2, 0)
		sitter := w.hire(w.keepers[0], 1)
		w.hangWhen(func(p *process, _ frame.Key) bool { return p == sitter })
		w.emit(1)
		w.wait(12 * time.Second)
		w.hire(w.keepers[0], 1)
		w.hire(w.keepers[1], 1)
		empty := sitter.heartbeat()
		empty.Reports, empty.Slots = nil, 0
		sitter.keeper.Hear(w.now, sitter.id, empty)
		if sitter.keeper = w.keepers[to]; to == 1 {
			w.keepers[0].giveBack(w.keepers[0].findItem(prompt("s000", 0)))
		}
		w.poll(sitter)
		w.settle(8 * time.Second)
	}
}
