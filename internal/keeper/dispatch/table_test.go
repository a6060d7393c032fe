package dispatch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// audit recounts what a table keeps running totals of.
func (w *world) audit(t *Table) {
	w.Helper()
	var slots, busy, ready, uncommitted int
	for _, worker := range t.roster {
		running := 0
		for _, a := range worker.attempts {
			if a.occupying() {
				running++
			}
		}
		if running < worker.slots {
			ready++
		}
		slots, busy = slots+worker.slots, busy+min(running, worker.slots)
	}
	for _, s := range t.series {
		for _, k := range s.items {
			for _, a := range k.attempts {
				if a.State == work.Finished {
					uncommitted++
				}
			}
		}
	}
	if c := t.counts; c.Slots != slots || c.Busy != busy || c.Uncommitted != uncommitted || t.ready.Len() != ready {
		w.Fatalf("counted %d slots, %d busy, %d uncommitted and %d ready; the table says %+v and %d", slots, busy, uncommitted, ready, c, t.ready.Len())
	}
}

// Whatever workers and keepers get up to, the books balance, every frame gets
// its result once they behave, and the poison frame's is the only failure.
func FuzzMishaps(f *testing.F) {
	for seed := range uint64(40) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(t, 4, 2, 0)
		for range 2 + random.IntN(8) {
			w.hire(w.keepers[random.IntN(4)], 1+random.IntN(4))
		}
		w.program = logNormal(500*time.Millisecond, 0.8)
		broken := map[*process]work.State{}
		for _, state := range []work.State{work.Failed, work.Returned} {
			w.failWhen(state, func(p *process, _ frame.Key) bool { return broken[p] == state })
		}
		poison := prompt("s001", random.Uint32N(30))
		w.poison(poison)

		for range 30 {
			w.emit(1)
			for range 4 {
				w.mishap(random, broken)
				w.wait(250 * time.Millisecond)
				for _, k := range w.keepers {
					w.audit(k.Table)
				}
			}
		}
		clear(broken)
		w.deaf, w.copies = false, func(Commit) bool { return true }
		for _, k := range w.keepers {
			k.frozen, k.self.Ledger = false, true
		}
		for _, p := range w.workers {
			p.silent = false
		}
		w.doubtful = true // a site may be in no state to try the poison frame in time
		w.settle(90*time.Second, poison)
		w.acceptFailures()
		w.wait(time.Second)
		for _, k := range w.keepers {
			w.audit(k.Table)
			if c := k.Counts(); len(k.series)+c.Busy+c.Uncommitted > 0 {
				t.Errorf("%d series are left, and %+v", len(k.series), c)
			}
		}
	})
}

func (w *world) mishap(random *rand.Rand, broken map[*process]work.State) {
	p, k := w.workers[random.IntN(len(w.workers))], w.keepers[random.IntN(len(w.keepers))]
	switch random.IntN(20) {
	case 0, 1:
		p.silent = !p.silent
	case 2:
		broken[p] = []work.State{work.Failed, work.Returned}[random.IntN(2)]
	case 3, 4:
		delete(broken, p)
	case 5:
		p.keeper = k
	case 6:
		farewell := p.heartbeat()
		farewell.Slots, farewell.Moved = 0, true
		p.keeper.Hear(w.now, p.id, farewell)
		p.keeper = k
	case 7:
		clear(p.held)
	case 8:
		k.frozen = !k.frozen
	case 9:
		w.darken(k)
	case 10, 11:
		k.frozen, k.self.Ledger = false, true
	case 12:
		works := random.IntN(2) == 0
		w.copies = func(Commit) bool { return works }
	case 13:
		w.deaf = !w.deaf
	case 14:
		// A heartbeat that passes its Check, and means nothing.
		beat := p.heartbeat()
		for i := range beat.Reports {
			if r := &beat.Reports[i]; r.State == work.Finished {
				r.State, r.Canary, r.Key.N = work.Running+work.State(random.IntN(4)), random.IntN(2) == 0, r.Key.N+random.Uint32N(2)
			}
		}
		if beat.Check() == nil {
			p.keeper.Hear(w.now, p.id, beat)
		}
	}
}

// BenchmarkTenHalcyons plays 2,400 frames a second on 60,000 slots, and loses a
// site half way. One operation is a minute of six keepers' work, and the stage's own.
func BenchmarkTenHalcyons(b *testing.B) {
	for b.Loop() {
		w := newWorld(b, 2400, 3, 0)
		w.program = logNormal(10*time.Second, 0.3)
		for i := range 2000 {
			w.hire(w.keepers[i%6], 30)
		}
		w.detect(30)
		for _, k := range w.keepers[3:] {
			w.darken(k)
		}
		w.detect(30)
		w.settle(time.Minute)
		var lost int
		for _, k := range w.keepers {
			lost += k.Counts().ClaimsLost
		}
		waits := w.waits()
		b.ReportMetric(waits[len(waits)/2].Seconds(), "p50-wait-s")
		b.ReportMetric(waits[len(waits)-1].Seconds(), "worst-wait-s")
		b.ReportMetric(float64(lost)/float64(len(waits)), "lost-claims/frame")
		b.ReportMetric(float64(len(w.starts))/float64(len(waits)), "attempts/frame")
	}
}
