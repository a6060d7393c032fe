package dispatch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// kill ends a worker without a word. Its batch system starts another a little later.
func (w *world) kill(p *process) {
	if !p.silent {
		p.silent = true
		w.after(2*time.Second, func() {
			w.workers = without(w.workers, p)
			w.hire(p.keeper, p.slots)
		})
	}
}

// fatal makes frames kill their worker, a while after they start.
func (w *world) fatal(after time.Duration, is func(frame.Key) bool) (killed *int) {
	healthy, killed := w.program, new(int)
	w.program = func(p *process, l work.Lease) (time.Duration, work.State) {
		if !is(l.Key) {
			return healthy(p, l)
		}
		*killed++
		w.after(after, func() { w.kill(p) })
		return forever, work.Finished
	}
	return killed
}

func TestAFrameThatKillsItsWorkersFails(t *testing.T) {
	together := []frame.Key{prompt("s000", 5), prompt("s001", 5), prompt("s002", 5), prompt("s000", 9)}
	for _, c := range []struct {
		keepers, workers, slots int // at a site, at a keeper, in a worker
		after                   time.Duration
		frames                  []frame.Key
	}{
		{3, 10, 1, moment, together[:1]},
		{3, 10, 1, 10 * time.Second, together[:1]},
		{1, 10, 1, moment, together},
		{1, 3, 8, time.Second, together},
		{1, 1, 8, moment, together[:1]},
		{3, 1, 2, moment, together[:1]},
	} {
		t.Run(fmt.Sprint(c.keepers, c.workers, c.slots, c.after, len(c.frames)), func(t *testing.T) {
			w := newWorld(t, 4, c.keepers, 0)
			for i := range c.workers * len(w.keepers) {
				w.hire(w.keepers[i%len(w.keepers)], c.slots)
			}
			for _, k := range w.keepers {
				k.config.Deadline = 15 * time.Minute
			}
			killed := w.fatal(c.after, func(key frame.Key) bool { return slices.Contains(c.frames, key) })
			w.detect(30)
			w.settle(10*time.Minute, c.frames...)
			t.Logf("%d workers were killed, and the last result took %s", *killed, slices.Max(w.waits()))
			if most := 10 * len(c.frames) * len(w.keepers); *killed > most {
				t.Errorf("more than %d", most)
			}
		})
	}
}

// Its rests must stay short, since meanwhile its keeper keeps it from all others.
func TestASoundFrameThatLosesSixWorkersIsNotLate(t *testing.T) {
	for keepers, limit := range map[int]time.Duration{1: 15 * time.Minute, 4: 2 * time.Minute} {
		w := newWorld(t, 1, 2, 0)
		for _, k := range w.keepers[:keepers] {
			k.config.Deadline = 15 * time.Minute
			w.hire(k, 1)
		}
		w.program = logNormal(10*time.Second, 0)
		unlucky := prompt("s000", 0)
		w.fatal(8*time.Second, func(key frame.Key) bool { return key == unlucky && len(w.triedBy(key)) <= 6 })
		w.emit(2)
		w.settle(limit)
	}
}

func TestAProgramThatKillsEveryWorkerFailsNoFrame(t *testing.T) {
	w := newWorld(t, 2, 1, 5)
	w.detect(5)
	w.wait(5 * time.Second)
	broken := true
	w.fatal(moment, func(frame.Key) bool { return broken })
	w.emit(1)
	w.wait(15 * time.Minute)
	broken = false
	w.settle(2 * time.Minute)
}

// Frames take longer than most workers live, so some are lost with worker after worker.
func FuzzPreemptionFailsNoFrame(f *testing.F) {
	for seed := range uint64(40) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(t, 4, 1, 0)
		slots := 1 + random.IntN(4)
		for i := range 2 * (1 + random.IntN(5)) {
			w.hire(w.keepers[i%2], slots)
		}
		w.program = logNormal(time.Duration(1+random.IntN(10))*time.Second, 1)
		share, gap, regular := []float64{0.1, 0.5, 1}[random.IntN(3)], 2+10*random.Float64(), random.IntN(2) == 0
		for end := w.now.Add(10 * time.Minute); w.now.Before(end); {
			if len(w.closed)-len(w.results) < len(w.workers)*slots/2 {
				w.emit(1)
			}
			pause := gap
			if !regular {
				pause *= random.ExpFloat64()
			}
			w.wait(time.Duration(pause * float64(time.Second)))
			for _, p := range w.workers {
				if random.Float64() < share {
					w.kill(p)
				}
			}
		}
		for len(w.results) < len(w.closed) && w.now.Sub(w.starts[0].at) < time.Hour {
			w.wait(time.Second)
		}
		w.settle(0)
	})
}

// The failure has the name of the frame's last attempt, and the ledger's answer must not go to the wrong one of
// the two.
func TestAFailureIsStillCommittedIfItsWorkerTurnsUpMeanwhile(t *testing.T) {
	w := newWorld(t, 2, 1, 0)
	k, deadly := w.keepers[0], prompt("s000", 0)
	k.config.Deadline = 15 * time.Minute
	for range 10 {
		w.hire(k, 1)
	}
	w.fatal(moment, func(key frame.Key) bool { return key == deadly })
	w.emit(1)
	for k.findItem(deadly) == nil || k.findItem(deadly).provenFailure == nil {
		w.wait(moment)
	}
	tried := w.triedBy(deadly)
	last := tried[len(tried)-1]
	k.Hear(w.now, last.id, last.heartbeat())
	k.self.Ledger = false
	w.wait(time.Second)
	k.self.Ledger = true
	w.settle(time.Minute, deadly)
}
