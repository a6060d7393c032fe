package dispatch

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// gather makes a pass's tasks ones of many inputs.
func (w *world) gather(pass string) {
	w.control(PassID{1, pass}, func(f *Facts) { f.Scope = func(uint32) work.Scope { return work.Scope{Length: 60} } })
}

func TestASlowTaskIsNotFailedWithinItsProgramsTimeout(t *testing.T) {
	w := newWorld(t, 1, 1, 0)
	for range 4 {
		w.hire(w.keepers[0], 1)
	}
	w.keepers[0].config.Timeouts = map[string]time.Duration{"prompt": 10 * time.Minute}
	w.program = func(_ *process, l work.Lease) (time.Duration, work.State) {
		if l.Key.N == 5 {
			return 5 * time.Minute, work.Finished
		}
		return time.Second, work.Finished
	}
	w.detect(10)
	w.settle(6 * time.Minute)
}

func TestALaterPassesGroupIsTimedOnlyAgainstItself(t *testing.T) {
	const large, hanging = "s000", "s001"
	w := newWorld(t, 4, 1, 0)
	for range 12 {
		w.hire(w.keepers[0], 1)
	}
	w.programs = map[string]string{"fit": "prompt"}
	w.gather("fit")
	endless := frame.Key{Run: 1, Pass: "fit", Stream: hanging, N: 1}
	w.program = func(_ *process, l work.Lease) (time.Duration, work.State) {
		switch {
		case l.Key.Stream == large:
			return 5 * time.Minute, work.Finished
		case l.Key == endless:
			return forever, work.Finished
		}
		return time.Second, work.Finished
	}
	w.emit(2)
	w.settle(8*time.Minute, endless)
}

func TestAProgramThatFailsAtRandomFailsNoSoundFrame(t *testing.T) {
	for seed := range uint64(10) {
		w, random := newWorld(t, 4, 1, 3), rand.New(rand.NewPCG(seed, 0))
		for _, k := range w.keepers {
			k.config.Deadline = 15 * time.Minute
		}
		w.program = logNormal(50*time.Millisecond, 0)
		w.failWhen(work.Failed, func(*process, frame.Key) bool { return random.IntN(2) == 0 })
		bad := prompt("s001", 20)
		w.poison(bad)
		w.detect(50)
		w.wait(4 * time.Minute)
		if r := w.results[bad]; w.failed() != 1 || r.State != work.Failed || len(w.results) != len(w.closed) {
			t.Errorf("seed %d: %d of %d results are failures, and the one bad frame is %s", seed, w.failed(), len(w.results), r.State)
		}
	}
}

func TestAPassWhoseTasksFindNoRoomSaysSo(t *testing.T) {
	w, full := newWorld(t, 1, 1, 2), true
	w.complaint, w.cause = "fetching the input: the disk is full", work.NoRoom
	w.failWhen(work.Returned, func(*process, frame.Key) bool { return full })
	w.emit(2)
	for w.wait(20 * time.Second); w.now.Sub(w.closed[prompt("s000", 0).InPass("")]) < time.Minute; w.wait(time.Second) {
		w.expectStalled(firstRun, "the disk is full")
	}
	full = false
	w.settle(20 * time.Second)
	w.expectStalled(firstRun, "")
}

// The first frame that meets the trouble has the bad luck to fail three times, before any other has failed.
func TestTheFirstVictimOfAFlakyProgramIsNotFailed(t *testing.T) {
	w, tries := newWorld(t, 4, 1, 0), map[frame.Key]int{}
	for range 4 {
		w.hire(w.keepers[0], 1)
	}
	w.keepers[0].config.Deadline = 15 * time.Minute
	w.program = logNormal(50*time.Millisecond, 0)
	unlucky := map[frame.Key]int{prompt("s001", 3): 3, prompt("s002", 7): 1}
	w.failWhen(work.Failed, func(_ *process, key frame.Key) bool {
		tries[key]++
		return tries[key] <= unlucky[key]
	})
	w.detect(10)
	w.settle(time.Minute)
}

// Bug 886. The stale site's workers prove themselves on old frames, and the other site's successes must not prove
// the program for it.
func TestASiteThatFailsOnNewFramesLeavesThemToTheOther(t *testing.T) {
	for _, c := range []struct{ streams, keepers, workers int }{{4, 1, 4}, {1, 1, 4}, {4, 2, 4}, {16, 3, 4}, {2, 1, 1}} {
		for stale := range 2 {
			t.Run(fmt.Sprintf("%+v at site %d", c, stale), func(t *testing.T) {
				w := newWorld(t, c.streams, c.keepers, c.workers)
				for _, k := range w.keepers {
					k.config.Deadline = 15 * time.Minute
				}
				w.program = logNormal(50*time.Millisecond, 0)
				w.failWhen(work.Failed, func(p *process, key frame.Key) bool { return p.keeper.self.Site == stale && key.N >= 20 })
				w.detect(60)
				w.settle(time.Minute)
			})
		}
	}
}

// The other site has workers, but never gets the frame.
func TestAFrameThatIsLeftToAnotherSiteInVainStillGetsItsResult(t *testing.T) {
	w, bad := newWorld(t, 1, 1, 4), prompt("s000", 10)
	w.program = logNormal(50*time.Millisecond, 0)
	w.failWhen(work.Failed, func(p *process, key frame.Key) bool { return key == bad || p.keeper.self.Site == 0 && key.N > 10 })
	w.detect(10)
	w.keepers[0].lacking, w.keepers[1].lacking = frame.Span(11, 20), frame.SetOf(10)
	w.detect(10)
	w.doubtful = true
	if w.settle(20*time.Second, bad); !w.results[bad].Suspect {
		t.Error("its failure is plain, though one site never tried it")
	}
}

// Bug 886. The site succeeds on later frames, so nothing but an attempt at the other shows that this one is sound.
func TestASiteThatFailsOnOneFrameLeavesItToTheOther(t *testing.T) {
	w := newWorld(t, 4, 1, 4)
	w.program = logNormal(50*time.Millisecond, 0)
	w.failWhen(work.Failed, func(p *process, key frame.Key) bool { return p.keeper.self.Site == 0 && key.N == 10 })
	w.detect(30)
	w.settle(time.Minute)
}
