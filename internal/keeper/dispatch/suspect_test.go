package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

func (w *world) mended() bool {
	return slices.ContainsFunc(w.keepers, func(k *keeper) bool { return len(k.Mended()) > 0 })
}

// brokenWorld has sixteen suspect failures, of a program that fails from frame 4 on for as long as broken says so.
func brokenWorld(t *testing.T, broken func(frame.Key) bool) *world {
	w := newWorld(t, 4, 1, 4)
	w.doubtful = true
	w.failWhen(work.Failed, func(_ *process, key frame.Key) bool { return key.N >= 4 && broken(key) })
	w.detect(8)
	w.finish(50*time.Second, w.framesWhere(func(key frame.Key) bool { return key.N >= 4 })...)
	for key, r := range w.results {
		if r.Suspect != (key.N >= 4) {
			t.Fatalf("%s: %+v", key, r)
		}
	}
	return w
}

// Bug 887.
func TestSuspectFailuresAreTriedEverMoreRarelyUntilTheProgramWorks(t *testing.T) {
	broken := true
	w := brokenWorld(t, func(frame.Key) bool { return broken })
	w.wait(10 * time.Minute)
	before := len(w.starts)
	if w.wait(10 * time.Minute); w.mended() || len(w.starts)-before > 10*len(w.keepers) {
		t.Fatalf("%d attempts in ten deadlines; mended: %t", len(w.starts)-before, w.mended())
	}
	w.expectStalled(firstRun, "")
	broken = false
	if w.wait(65 * time.Second); !w.mended() {
		t.Error("nobody has noticed that the program works")
	}
}

func TestAProgramThatGetsPastItsSuspectFailuresIsMended(t *testing.T) {
	w := brokenWorld(t, func(key frame.Key) bool { return key.N < 8 })
	w.detect(2)
	if w.wait(5 * time.Second); !w.mended() {
		t.Error("the bad frames would stay suspect for ever")
	}
}

func TestARetryOfBadFramesEndsInPlainFailures(t *testing.T) {
	w := brokenWorld(t, func(key frame.Key) bool { return key.N < 8 })
	w.detect(2)
	w.wait(5 * time.Second)
	for _, k := range w.keepers {
		all := k.config.Facts
		k.config.Facts = func(s frame.Series) Facts {
			f := all(s)
			if s.Pass == "retry" {
				f.Retries, f.Due = frame.Prompt, frame.Span(4, 8)
			}
			return f
		}
	}
	w.programs["retry"] = "prompt"
	w.changedAll("retry")
	w.wait(time.Minute)
	for _, key := range w.framesWhere(func(key frame.Key) bool { return 4 <= key.N && key.N < 8 }) {
		if r := w.results[key.InPass("retry")]; r.State != work.Failed || r.Suspect {
			t.Fatalf("%s: %+v", key, r)
		}
	}
}

// Bug 886. One site's machines have too little memory for the frame.
func TestAFrameThatKillsOneSitesWorkersIsLeftToTheOther(t *testing.T) {
	for small := range 2 {
		w := newWorld(t, 4, 1, 10).withDeadline(trueDeadline)
		healthy := w.program
		w.program = func(p *process, l work.Lease) (time.Duration, work.State) {
			if p.keeper.self.Site == small && l.Key == prompt("s000", 5) {
				w.after(moment, func() { w.kill(p) })
				return forever, work.Finished
			}
			return healthy(p, l)
		}
		w.detect(30)
		w.finish(5 * time.Minute)
	}
}
