package dispatch

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

var firstRun = PassID{1, frame.Prompt}

// pickUrgent does for run 2, which is live, and for run 1 what a keeper does twice a second.
func (w *world) pickUrgent() {
	runs := []Progress{{Run: 2}, {Run: 1, Ended: true}}
	for i, run := range runs {
		for _, stream := range w.streams {
			facts := w.facts(nil, frame.Series{Run: run.Run, Pass: frame.Prompt, Stream: stream})
			perFrame := time.Second / time.Duration(len(w.streams))
			runs[i].Done += time.Duration(facts.Done.Len()) * perFrame
			runs[i].Backlog += time.Duration(facts.Due.Minus(facts.Done).Len()) * perFrame
		}
	}
	for _, k := range w.keepers {
		k.self.Urgent = Urgent(slices.Values(runs), k.config.Deadline)
	}
}

// detectSecondRun makes run 2 the live one, and closes a frame a second on each of its streams.
func (w *world) detectSecondRun(seconds int) {
	for range seconds {
		w.pickUrgent()
		n := w.secondRun.End()
		w.secondRun = frame.Span(0, n+1)
		for _, stream := range w.streams {
			w.closed[frame.Key{Run: 2, Stream: stream, N: n}] = w.now
			w.changed(frame.Series{Run: 2, Pass: frame.Prompt, Stream: stream})
		}
		w.wait(time.Second)
	}
}

// expectRunWithin demands that each of a run's frames got its prompt result so soon after its close.
func (w *world) expectRunWithin(run uint64, limit time.Duration) {
	w.Helper()
	var worst time.Duration
	missing := 0
	for raw, closed := range w.closed {
		if r, done := w.results[raw.InPass(frame.Prompt)]; raw.Run == run && done {
			worst = max(worst, r.at.Sub(closed))
		} else if raw.Run == run {
			missing++
		}
	}
	w.Logf("run %d: the worst wait is %s, and %d frames have no result", run, worst, missing)
	if worst > limit || missing > 0 {
		w.Errorf("want every result within %s", limit)
	}
}

// expectStalled demands that some keeper gives this reason or, if it is empty, that none gives any.
func (w *world) expectStalled(id PassID, reason string) {
	w.Helper()
	all := ""
	for _, k := range w.keepers {
		all += k.Stalled()[id]
	}
	if !strings.Contains(all, reason) || reason == "" && all != "" {
		w.Errorf("stalled: %q, want %q", all, reason)
	}
}

func (w *world) failed() (count int) {
	for _, r := range w.results {
		if r.State == work.Failed {
			count++
		}
	}
	return count
}

func (w *world) install(build string, workers ...*process) {
	for _, p := range workers {
		p.programs = map[string]string{"prompt": build}
	}
	w.countBuilds()
}

func (w *world) hangWhen(hangs func(*process, frame.Key) bool) {
	healthy := w.program
	w.program = func(p *process, l work.Lease) (time.Duration, work.State) {
		if hangs(p, l.Key) {
			return forever, work.Finished
		}
		return healthy(p, l)
	}
}

func TestWhichRunsAreUrgent(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		newestFirst []Progress
		want        []uint64
	}{
		"the live run, however far behind": {[]Progress{{2, false, 0, 900 * s}}, []uint64{2}},
		"the last run, between runs":       {[]Progress{{2, true, 900 * s, 10 * s}, {1, true, 0, s}}, []uint64{2}},
		"two short ones just before it":    {[]Progress{{3, false, 0, s}, {2, true, 0, 20 * s}, {1, true, 0, 30 * s}}, []uint64{3, 2, 1}},
		"not one that is late already":     {[]Progress{{2, false, 0, s}, {1, true, 0, 61 * s}}, []uint64{2}},
		"not the end of an old backlog":    {[]Progress{{2, false, 60 * s, s}, {1, true, 900 * s, s}}, []uint64{2}},
	} {
		if got := Urgent(slices.Values(c.newestFirst), time.Minute); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestTheLiveRunGoesBeforeAnOldRunsBacklog(t *testing.T) {
	w := newWorld(t, 8, 1, 10) // the live run needs 16 of the 20 slots
	w.emit(1000)
	w.wait(5 * time.Second)
	w.detectSecondRun(60)
	w.wait(10 * time.Second)
	w.expectRunWithin(2, 6*time.Second)
	if old := len(w.results) - 8*60; old < 100 {
		t.Errorf("the old run got only %d results from the spare slots", old)
	}
}

func TestARunThatHasJustEndedKeepsItsDeadline(t *testing.T) {
	w := newWorld(t, 8, 1, 10)
	for _, k := range w.keepers {
		k.self.Ledger = false
	}
	w.detect(50)
	for _, k := range w.keepers {
		k.self.Ledger = true
	}
	w.detectSecondRun(120)
	w.wait(time.Minute)
	w.expectRunWithin(1, time.Minute)
	w.expectRunWithin(2, time.Minute)
}

func TestAProgramThatHangsFromItsFirstFrameBlocksNoLaterRun(t *testing.T) {
	for _, workers := range []int{1, 10} {
		t.Run(fmt.Sprint(workers), func(t *testing.T) {
			w := newWorld(t, 4, 1, workers)
			w.program = logNormal(200*time.Millisecond, 0)
			w.hangWhen(func(_ *process, key frame.Key) bool { return key.Run == 1 })
			w.detect(10)
			w.detectSecondRun(120)
			w.wait(20 * time.Second)
			w.expectRunWithin(2, 20*time.Second)
			w.expectWorstWait(20 * time.Second)
			if waits := w.waits(); workers > 1 && waits[len(waits)/2] > 300*time.Millisecond {
				t.Errorf("the hung pass keeps taking the slots: the median added wait is %s", waits[len(waits)/2])
			}
			w.expectStalled(firstRun, "hangs")
			w.expectStalled(PassID{2, frame.Prompt}, "")
		})
	}
}

func TestAHangFromTheFirstFrameEndsWhenItsCauseDoes(t *testing.T) {
	for name, limit := range map[string]time.Duration{"a new build": 20 * time.Second, "a database that is back": 2 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			w, hangs := newWorld(t, 2, 1, 2), true
			w.hangWhen(func(*process, frame.Key) bool { return hangs })
			w.emit(10)
			w.wait(30 * time.Second)
			if hangs = false; name == "a new build" {
				w.install("v2", w.workers...)
			}
			w.settle(limit)
			w.expectStalled(firstRun, "")
		})
	}
}

func TestAProgramThatIsSlowerThanTheDeadlineStillFinishes(t *testing.T) {
	w := newWorld(t, 2, 1, 2)
	w.program = logNormal(3*time.Minute, 0)
	w.emit(2)
	w.settle(20 * time.Minute)
}

func TestAHaltedPassGivesUpItsSlotsAndClaims(t *testing.T) {
	w, hangs := newWorld(t, 2, 1, 2), true
	w.hangWhen(func(*process, frame.Key) bool { return hangs })
	w.emit(10)
	w.wait(30 * time.Second)
	w.control(firstRun, func(f *Facts) { f.Halted = "the pass is paused" })
	w.wait(2 * time.Second)
	for _, k := range w.keepers {
		if _, why := k.Story(prompt("s000", 0)); k.Counts().Busy+len(k.series) > 0 || why != "the pass is paused" {
			t.Errorf("%d series, %+v, waiting because %s", len(k.series), k.Counts(), why)
		}
	}
	w.expectStalled(firstRun, "")
	hangs = false
	w.control(firstRun, func(f *Facts) { f.Halted = "" })
	w.settle(20 * time.Second)
}

func TestAPassKeepsToOneBuild(t *testing.T) {
	w := newWorld(t, 2, 1, 4)
	w.program = logNormal(7*time.Second, 0)
	w.emit(20)
	w.wait(10 * time.Second)
	w.install("v2", w.workers[1:]...)
	for range 30 {
		w.wait(time.Second)
		w.expectStalled(firstRun, "") // one worker is left, at one of the keepers
	}
	w.install("v2", w.workers[0])
	w.wait(10 * time.Second)
	w.expectStalled(firstRun, `keeps to build v1 of program "prompt", which no worker has`)
	w.expectWaste(len(w.workers))
	for key, r := range w.results {
		if r.ProgramID != "v1" {
			t.Errorf("%s is from %s", key, r.ProgramID)
		}
	}
	w.control(firstRun, func(f *Facts) { f.ProgramID = "v2" })
	w.settle(time.Minute)
}

func TestTwoBuildsThatStartAtOnceLeaveOneInThePass(t *testing.T) {
	w := newWorld(t, 4, 1, 4)
	w.install("v2", w.workers[0], w.workers[2], w.workers[5], w.workers[7])
	w.emit(5)
	w.settle(time.Minute)
}

func TestFailuresAreDeferredWhenMostNewFramesFail(t *testing.T) {
	for name, remedy := range map[string]func(w *world, broken *bool){
		"the cause goes away": func(_ *world, broken *bool) { *broken = false },
		"a new build": func(w *world, broken *bool) {
			*broken = false
			w.install("v2", w.workers...)
			w.control(firstRun, func(f *Facts) { f.ProgramID = "v2" })
		},
		"they are accepted": func(w *world, _ *bool) { w.control(firstRun, func(f *Facts) { f.AcceptFailures = true }) },
	} {
		for _, spared := range []uint32{0, 5} { // none, or one in five
			t.Run(fmt.Sprint(name, "/", spared), func(t *testing.T) {
				w, broken := drillWorld(t).withDeadline(trueDeadline), true
				w.failWhen(work.Failed, func(_ *process, key frame.Key) bool {
					return broken && key.N >= 10 && (spared == 0 || key.N%spared != 0)
				})
				w.detect(60)
				w.wait(30 * time.Second)
				early := w.failed()
				t.Logf("%d failures of %d frames were committed, in %d attempts", early, len(w.closed), len(w.starts))
				if early > 2*fewFrames {
					t.Error("that is too many")
				}
				w.expectStalled(firstRun, "deferred; the last was: it broke")
				remedy(w, &broken)
				w.wait(3 * time.Minute)
				if len(w.results) != len(w.closed) || !broken && w.failed() != early {
					t.Errorf("%d results of %d, with %d failures", len(w.results), len(w.closed), w.failed())
				}
				w.expectStalled(firstRun, "")
			})
		}
	}
}

func TestFailuresOfAMinorityOfFramesNeedNobody(t *testing.T) {
	for name, bad := range map[string]func(frame.Key) bool{
		"one stream":         func(key frame.Key) bool { return key.Stream == "s001" },
		"every third number": func(key frame.Key) bool { return key.N%3 == 0 },
		"a short burst":      func(key frame.Key) bool { return 10 <= key.N && key.N < 14 },
	} {
		t.Run(name, func(t *testing.T) {
			w := drillWorld(t)
			w.failWhen(work.Failed, func(_ *process, key frame.Key) bool { return bad(key) })
			w.detect(30)
			var failing []frame.Key
			for raw := range w.closed {
				if bad(raw) {
					failing = append(failing, raw.InPass(frame.Prompt))
				}
			}
			w.settle(time.Minute, failing...)
			w.expectRunWithin(1, time.Minute)
		})
	}
}

// Until the frames after it have been tried, a burst looks like a breakdown.
func TestABurstOfBadFramesCostsABusyFarmNoExtraAttempts(t *testing.T) {
	w := newWorld(t, 8, 3, 0)
	for i := range 6 {
		w.hire(w.keepers[i], 2)
	}
	w.program = logNormal(time.Second, 0.3)
	var poison []frame.Key
	for i := range 20 {
		poison = append(poison, prompt(w.streams[i%8], uint32(5+i/8)))
	}
	w.poison(poison...)
	w.detect(60)
	w.settle(time.Minute, poison...)
	w.expectWaste(160) // it is 158 if no failure is ever deferred
	w.expectRunWithin(1, 30*time.Second)
}

func TestBadSecondsInMidRunNeedNobodyAtAnyNumberOfStreams(t *testing.T) {
	for _, streams := range []int{1, 4, 32, 240} {
		for _, seconds := range []uint32{3, 20} {
			if streams*int(seconds) > 1000 {
				continue // the stage is slow
			}
			t.Run(fmt.Sprint(streams, " streams, ", seconds, " seconds"), func(t *testing.T) {
				w := newWorld(t, streams, 2, 0)
				for i := range 12 {
					w.hire(w.keepers[i%4], 1+streams/5)
				}
				var poison []frame.Key
				for n := range seconds {
					for _, stream := range w.streams {
						poison = append(poison, prompt(stream, 4+n))
					}
				}
				w.failWhen(work.Failed, func(_ *process, key frame.Key) bool { return 4 <= key.N && key.N < 4+seconds })
				w.detect(int(4 + seconds + 3))
				w.settle(2*time.Minute, poison...)
				w.expectWaste(12 * len(poison))
				w.expectWorstWait(2 * time.Minute)
			})
		}
	}
}

func TestABreakdownOfMostStreamsCommitsNoFailureAndEndsByItself(t *testing.T) {
	for _, streams := range []int{4, 240} {
		t.Run(fmt.Sprint(streams), func(t *testing.T) {
			w, broken := newWorld(t, streams, 1, 0), true
			for i := range 12 {
				w.hire(w.keepers[i%2], 1+streams/5)
			}
			w.failWhen(work.Failed, func(_ *process, key frame.Key) bool { return broken && key.N >= 3 && key.Stream != "s000" })
			w.detect(8)
			w.wait(15 * time.Second)
			w.expectStalled(firstRun, "deferred")
			broken = false
			w.settle(time.Minute)
		})
	}
}
