package dispatch

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// restart stops every keeper and worker, lets some seconds' frames close, and starts them again.
func (w *world) restart(seconds int) {
	for _, k := range w.keepers {
		w.recalled = append(w.recalled, Report{Site: k.self.Site, Referrals: k.Report().Lasting()})
	}
	workers := w.workers
	for _, p := range workers {
		p.silent, p.keeper.frozen = true, true
	}
	w.detect(seconds)
	w.workers = nil
	for _, e := range w.ledger {
		clear(e.claims)
	}
	for _, k := range w.keepers {
		k.config.Name += "r"
		k.Table, k.frozen = New(k.config), false
	}
	for _, p := range workers {
		w.hire(p.keeper, p.slots)
	}
	w.changedAll(frame.Prompt)
}

// playPoisonBurst is scenarios/poison-burst.yaml, with the times that its attempts and its restart take.
func playPoisonBurst(t *testing.T, seed uint64) (worstWait time.Duration, attempts int) {
	w, random := newWorld(t, 8, 3, 0).withDeadline(30*time.Second), rand.New(rand.NewPCG(seed, 0))
	for _, k := range []int{0, 0, 1, 1, 2, 3, 3, 4, 4, 5} {
		w.hire(w.keepers[k], 1)
	}
	var poison []frame.Key
	for i := range 20 {
		poison = append(poison, prompt(w.streams[i%8], uint32(9+i/8)))
	}
	hole, holeFrom := w.workers[6], w.now.Add(11*time.Second)
	w.program = func(p *process, l work.Lease) (time.Duration, work.State) {
		if slices.Contains(poison, l.Key) || p == hole && w.now.After(holeFrom) {
			return 200 * time.Millisecond, work.Failed
		}
		return time.Duration((0.08 + math.Exp(0.3*random.NormFloat64()-0.045)) * float64(time.Second)), work.Finished
	}
	w.detect(17)
	w.restart(10)
	w.detect(20)
	w.settle(30*time.Second, poison...)
	return slices.Max(w.waits()), len(w.starts)
}

func TestABurstOfBadFramesAndARestartLeaveTimeToSpare(t *testing.T) {
	var waits []time.Duration
	attempts := 0
	for seed := range uint64(20) {
		wait, count := playPoisonBurst(t, seed)
		waits, attempts = append(waits, wait), attempts+count
	}
	slices.Sort(waits)
	t.Logf("the worst wait is %s in the median play, and at most %s; %d attempts a play", waits[10], waits[19],
		attempts/20)
	if waits[19] > 24*time.Second {
		t.Error("that leaves less than a fifth of the deadline")
	}
}
