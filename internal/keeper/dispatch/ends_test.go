package dispatch

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

const trueDeadline = 15 * time.Minute

func (w *world) withDeadline(d time.Duration) *world {
	for _, k := range w.keepers {
		k.config.Deadline = d
	}
	return w
}

// finish waits until every frame has its result, or the time is up.
func (w *world) finish(within time.Duration, failed ...frame.Key) {
	w.Helper()
	began := w.now
	for len(w.results) < len(w.closed) && w.now.Sub(began) < within {
		w.wait(time.Second)
	}
	w.Logf("%d results after %s, of %d attempts", len(w.results), w.now.Sub(began), len(w.starts))
	w.settle(0, failed...)
}

// framesWhere lists the prompt tasks that have closed, and are of some kind.
func (w *world) framesWhere(is func(frame.Key) bool) (keys []frame.Key) {
	for raw := range maps.Keys(w.closed) {
		if key := raw.InPass(frame.Prompt); is(key) {
			keys = append(keys, key)
		}
	}
	return keys
}

func always(frame.Key) bool { return true }

func TestBadFramesAtARunsEndGetTheirResultsInTime(t *testing.T) {
	for _, streams := range []int{4, 60} {
		t.Run(fmt.Sprint(streams), func(t *testing.T) {
			w := newWorld(t, streams, 2, 0).withDeadline(2 * time.Minute)
			for i := range 12 {
				w.hire(w.keepers[i%4], 1+streams/5)
			}
			bad := func(key frame.Key) bool { return key.N >= 4 }
			w.failWhen(work.Failed, func(_ *process, key frame.Key) bool { return bad(key) })
			w.detect(7)
			w.wait(50 * time.Second)
			w.expectStalled(firstRun, "deferred")
			if w.failed() > 0 {
				t.Errorf("%d failures were committed while there was time to mend the program", w.failed())
			}
			w.doubtful = true
			w.finish(time.Minute, w.framesWhere(bad)...)
		})
	}
}

// Its frames wait beyond the deadline, since the program fails on those that it has done before too.
func TestAProgramThatBreaksOnEveryFrameFailsNoneHoweverLongItTakes(t *testing.T) {
	w, broken := newWorld(t, 4, 1, 6), false
	w.failWhen(work.Failed, func(*process, frame.Key) bool { return broken })
	w.detect(5)
	w.wait(5 * time.Second)
	broken = true
	w.detect(10)
	w.wait(3 * time.Minute)
	broken = false
	w.finish(time.Minute)
}

func TestAFrameWhoseProgramAlwaysDiesOfASignalFails(t *testing.T) {
	w, bad := newWorld(t, 2, 2, 3), prompt("s001", 2)
	w.complaint, w.cause = "a signal ended the program", work.Signalled
	w.failWhen(work.Returned, func(_ *process, key frame.Key) bool { return key == bad })
	w.detect(5)
	w.finish(55*time.Second, bad)
}

func TestAProgramThatDiesOfASignalOnEveryFrameStallsItsPass(t *testing.T) {
	for _, accepted := range []bool{false, true} {
		w, broken := newWorld(t, 2, 1, 3), true
		w.complaint, w.cause = "a signal ended the program", work.Signalled
		w.failWhen(work.Returned, func(*process, frame.Key) bool { return broken })
		w.emit(2)
		w.wait(2 * time.Minute)
		w.expectStalled(firstRun, "fails on every worker")
		if broken = accepted; accepted {
			w.acceptFailures()
		}
		w.finish(2*time.Minute, w.framesWhere(func(frame.Key) bool { return accepted })...)
	}
}

func TestSignalsThatTakeTheWorkerTooFailNoFrame(t *testing.T) {
	w, unlucky := newWorld(t, 2, 1, 3), prompt("s001", 2)
	w.complaint, w.cause = "a signal ended the program", work.Signalled
	w.failWhen(work.Returned, func(p *process, key frame.Key) bool {
		preempted := key == unlucky && len(w.triedBy(key)) <= 20
		if preempted {
			w.after(5*moment, func() { p.slots = 0; w.poll(p); w.kill(p); p.slots = 1 })
		}
		return preempted
	})
	w.detect(5)
	w.finish(3 * time.Minute)
}

func TestAPassWhoseTasksKeepBeingHandedBackSaysSo(t *testing.T) {
	w, mended := newWorld(t, 1, 1, 2), false
	w.complaint = "the pass's file was changed while the program ran"
	w.failWhen(work.Returned, func(_ *process, key frame.Key) bool { return key.N == 1 && !mended })
	w.emit(3)
	w.wait(time.Minute)
	w.expectStalled(firstRun, w.complaint)
	mended = true
	w.finish(30 * time.Second)
}

func TestAPassesOnlyTaskThatKillsItsWorkersFails(t *testing.T) {
	w := newWorld(t, 1, 2, 4).withDeadline(trueDeadline)
	killed := w.fatal(5*time.Second, always)
	w.emit(1)
	w.finish(trueDeadline, prompt("s000", 0))
	if t.Logf("%d workers were killed", *killed); *killed > 7*len(w.keepers) {
		t.Error("that is over seven a keeper")
	}
}

func TestAPassesOnlyTaskIsNotFailedByOneKeepersSickWorkers(t *testing.T) {
	for sick := range 2 {
		w := newWorld(t, 1, 1, 4)
		healthy := w.program
		w.program = func(p *process, l work.Lease) (time.Duration, work.State) {
			if p.keeper == w.keepers[sick] {
				w.after(moment, func() { w.kill(p) })
				return forever, work.Finished
			}
			return healthy(p, l)
		}
		w.emit(1)
		w.finish(time.Minute)
	}
}

func TestAProgramThatKillsEveryWorkerStallsItsPassAndSparesTheFarm(t *testing.T) {
	for _, c := range []struct{ workedOnce, accepted bool }{{false, false}, {false, true}, {true, false}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w, broken := newWorld(t, 2, 1, 4).withDeadline(4*time.Minute), true
			if c.workedOnce {
				w.emit(2)
				w.finish(time.Minute)
			}
			killed := w.fatal(moment, func(frame.Key) bool { return broken })
			w.emit(3)
			w.wait(4 * time.Minute)
			before := *killed
			w.wait(3 * time.Minute)
			w.expectStalled(firstRun, "workers keep dying")
			if t.Logf("%d workers were killed, and then %d", before, *killed-before); *killed-before > 4*len(w.keepers) || w.failed() > 0 {
				t.Errorf("that is too many, or %d frames have failed", w.failed())
			}
			if broken = c.accepted; c.accepted {
				w.acceptFailures()
			}
			w.finish(4*time.Minute, w.framesWhere(func(frame.Key) bool { return c.accepted })...)
		})
	}
}

func TestAFrameThatKillsItsWorkerAfterAMinuteHasItsResultInTime(t *testing.T) {
	for _, lasts := range []time.Duration{time.Minute, 90 * time.Second} {
		w, deadly := newWorld(t, 2, 2, 12).withDeadline(trueDeadline), prompt("s000", 5)
		w.program = logNormal(2*time.Second, 0.3)
		killed := w.fatal(lasts, func(key frame.Key) bool { return key == deadly })
		w.detect(10)
		w.finish(trueDeadline-5*time.Second, deadly)
		t.Logf("%d workers were killed", *killed)
		if len(slices.Compact(w.triedBy(deadly))) < deathsToDeadly+strikesToFail {
			t.Error("it failed on too few")
		}
	}
}

// Bug 888.
func TestAPassesOnlyTaskWaitsForASiteWhoseWorkersComeLate(t *testing.T) {
	w := newWorld(t, 1, 1, 0).withDeadline(trueDeadline)
	for range 3 {
		w.hire(w.keepers[0], 1)
	}
	healthy := w.program
	w.program = func(p *process, l work.Lease) (time.Duration, work.State) {
		if p.keeper == w.keepers[0] {
			w.after(moment, func() { w.kill(p) })
			return forever, work.Finished
		}
		return healthy(p, l)
	}
	w.emit(1)
	w.wait(7 * time.Minute)
	w.hire(w.keepers[1], 1)
	w.finish(time.Minute)
}

// Bugs 890 and 899. The program dies of the signal, or catches it and fails.
func TestPreemptionFailsNoTaskOfAPassWhoseFailuresAreAccepted(t *testing.T) {
	for cause, state := range map[work.Cause]work.State{work.Signalled: work.Returned, 0: work.Failed} {
		w := newWorld(t, 1, 1, 3)
		w.cause = cause
		w.failWhen(state, func(p *process, key frame.Key) bool {
			preempted := len(w.triedBy(key)) <= 30
			if preempted {
				w.after(5*moment, func() { p.slots = 0; w.poll(p); w.kill(p); p.slots = 1 })
			}
			return preempted
		})
		w.acceptFailures()
		w.emit(1)
		w.finish(5 * time.Minute)
	}
}

// Bug 901. One worker says that it has an output for a bad frame, and no store has it.
func TestABadFrameWithAnOutputThatCannotBeCommittedGetsItsResult(t *testing.T) {
	w, last := newWorld(t, 1, 1, 0).withDeadline(2*time.Minute), prompt("s000", 19)
	for range 4 {
		w.hire(w.keepers[0], 2)
	}
	bad := func(key frame.Key) bool { return key.N >= 4 }
	w.failWhen(work.Failed, func(_ *process, key frame.Key) bool { return bad(key) && (key != last || len(w.triedBy(key)) > 1) })
	w.copies = func(c Commit) bool { return c.Key != last }
	w.detect(20)
	w.doubtful = true
	w.finish(3*time.Minute, w.framesWhere(bad)...)
}

// Bug 902. The frame fails again between two false outputs, which must not begin its wait again. Nor may it fail early.
func TestABadFrameWithFalseOutputsHasItsResultInTime(t *testing.T) {
	w, last := newWorld(t, 1, 1, 0).withDeadline(trueDeadline), prompt("s000", 19)
	for range 4 {
		w.hire(w.keepers[0], 2)
	}
	bad := func(key frame.Key) bool { return key.N >= 4 }
	w.program = func(_ *process, l work.Lease) (time.Duration, work.State) {
		tries := len(w.triedBy(l.Key))
		if lies := l.Key == last && (tries == 1 || tries == 3); bad(l.Key) && !lies {
			return moment, work.Failed
		}
		return 2 * time.Second, work.Finished
	}
	w.copies = func(c Commit) bool { return c.Key != last }
	w.detect(20)
	w.doubtful = true
	w.finish(2*trueDeadline, w.framesWhere(bad)...)
	if took := w.results[last].at.Sub(w.closed[last.InPass("")]); took > trueDeadline || took < trueDeadline/2 {
		t.Errorf("its result took %s", took)
	}
}

// Bug 906. The program fails only at the end of its work, so half of the deadline is over before any frame is deferred.
func TestASlowProgramThatBreaksSaysStalledWhileThereIsTimeToMendIt(t *testing.T) {
	const takes = 2 * time.Minute
	w, broken := newWorld(t, 12, 1, 0).withDeadline(trueDeadline), true
	for i := range 6 {
		w.hire(w.keepers[i%2], 8)
	}
	w.program = func(_ *process, l work.Lease) (time.Duration, work.State) {
		if broken && l.Key.N >= 2 {
			return takes, work.Failed
		}
		return takes, work.Finished
	}
	w.emit(2)
	w.finish(2 * takes)
	w.emit(3)
	w.wait(2*takes + 10*time.Second)
	for range 7 {
		w.expectStalled(firstRun, "fails on most frames")
		w.wait(30 * time.Second)
	}
	broken = false
	w.finish(trueDeadline)
	w.wait(time.Second)
	w.expectStalled(firstRun, "")
}

// Bug 1540.
func TestAWorkerWhoseOutputsCannotBeCopiedHidesNoStall(t *testing.T) {
	w := newWorld(t, 2, 1, 3)
	liars := []WorkerID{w.keepers[0].roster[0].id, w.keepers[1].roster[0].id}
	w.failWhen(work.Failed, func(p *process, _ frame.Key) bool { return !slices.Contains(liars, p.id) })
	w.copies = func(Commit) bool { return false }
	w.emit(2)
	w.wait(2 * time.Minute)
	w.expectStalled(firstRun, "fails on")
}
