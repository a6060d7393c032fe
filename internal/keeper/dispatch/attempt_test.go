package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

func TestAHungAttemptGetsASpeculativeOneAndIsStopped(t *testing.T) {
	for _, workers := range []int{1, 5} { // alone at its keeper, or not
		w := newWorld(t, 2, 1, workers)
		hung := prompt("s000", 30)
		w.program = func(_ *process, l work.Lease) (time.Duration, work.State) {
			if l.Key == hung && len(w.triedBy(hung)) == 1 {
				return forever, work.Finished
			}
			return 100 * time.Millisecond, work.Finished
		}
		w.detect(40)
		w.settle(20 * time.Second)
		w.expectWaste(1)
		if held := w.triedBy(hung)[0].held; len(held) > 0 {
			t.Errorf("the hung worker still holds %v", held)
		}
	}
}

func TestAnOutputThatCannotBeCopiedIsMadeAgain(t *testing.T) {
	w := newWorld(t, 1, 1, 2)
	w.copies = func(c Commit) bool { return c.Attempt != w.starts[0].Attempt }
	w.emit(1)
	w.settle(10 * time.Second)
	w.expectWaste(1)
}

// They must not fill the frame's attempts for good, so that it waits for another keeper's workers.
func TestAFrameWhoseOutputsAreAllDestroyedIsMadeAgain(t *testing.T) {
	w := newWorld(t, 1, 1, 0)
	w.keepers[0].config.Deadline = 15 * time.Minute
	w.hire(w.keepers[0], 4)
	w.copies = func(Commit) bool { return false }
	w.emit(1)
	w.wait(5 * time.Minute)
	w.expectWaste(2 * maxAttempts)
	destroyed := slices.Clone(w.starts)
	w.copies = func(c Commit) bool {
		return !slices.ContainsFunc(destroyed, func(s start) bool { return s.Attempt == c.Attempt })
	}
	w.settle(5 * time.Minute)
}

// A frame that has been tried is in no backlog, yet must not wait until the later pass is done with a slot.
func TestAPromptFrameThatHasFailedEvictsALaterPassToo(t *testing.T) {
	for _, workers := range []int{2, 4} {
		w := newWorld(t, 4, 1, 0)
		for range workers {
			w.hire(w.keepers[0], 1)
		}
		unlucky := prompt("s000", 1)
		w.program = func(_ *process, l work.Lease) (time.Duration, work.State) {
			switch {
			case l.Key.Pass != frame.Prompt:
				return time.Hour, work.Finished
			case l.Key == unlucky && !l.Canary && len(w.triedBy(unlucky)) <= 2:
				return 10 * time.Second, work.Failed
			}
			return time.Second, work.Finished
		}
		w.detect(1)
		w.wait(5 * time.Second)
		w.programs["slow"] = "prompt"
		w.changedAll("slow")
		w.wait(10 * time.Second)
		w.readable["s000"] = frame.Span(0, 2)
		w.changedAll(frame.Prompt)
		w.wait(time.Minute)
		if r, done := w.results[unlucky]; !done || r.State != work.Finished {
			_, waiting := w.keepers[0].Story(unlucky)
			t.Errorf("with %d workers, after %d attempts: %s", workers, len(w.triedBy(unlucky)), waiting)
		}
	}
}
