package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// slowFarm has five workers of eight slots at each site. One takes four times as long as the rest.
func slowFarm(t *testing.T) (w *world, slow *process) {
	w = newWorld(t, 12, 1, 0)
	for i := range 10 {
		w.hire(w.keepers[i%2], 8)
	}
	slow, usual := w.workers[0], logNormal(2*time.Second, 0.2)
	w.program = func(p *process, lease work.Lease) (time.Duration, work.State) {
		took, state := usual(p, lease)
		if p == slow {
			took *= 4
		}
		return took, state
	}
	w.wait(10 * time.Second)
	w.detect(30)
	w.starts = nil
	return w, slow
}

func (w *world) startsBy(p *process) int {
	return len(slices.DeleteFunc(slices.Clone(w.starts), func(s start) bool { return s.by != p }))
}

func TestASlowWorkerGetsNoFrameWhileQuickOnesHaveRoom(t *testing.T) {
	w, slow := slowFarm(t)
	w.detect(45)
	if w.settle(4 * time.Second); w.startsBy(slow) > 0 {
		t.Errorf("it was given %d of %d frames", w.startsBy(slow), len(w.starts))
	}
}

func TestASlowWorkerHelpsWithABacklogAndIsThenTrustedIfItHasBeenMended(t *testing.T) {
	w, slow := slowFarm(t)
	w.program = logNormal(2*time.Second, 0.2)
	w.emit(100)
	if w.settle(40 * time.Second); w.startsBy(slow) < len(w.starts)/20 {
		t.Errorf("it was given %d of a backlog of %d frames", w.startsBy(slow), len(w.starts))
	}
	w.starts = nil
	if w.detect(20); w.startsBy(slow) == 0 {
		t.Error("it gets no live frame, though it is as quick as the others")
	}
}
