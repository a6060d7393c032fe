package dispatch

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// failWhen makes the program end at once in the given state, whenever bad says so.
func (w *world) failWhen(state work.State, bad func(*process, frame.Key) bool) {
	healthy := w.program
	w.program = func(p *process, l work.Lease) (time.Duration, work.State) {
		if bad(p, l.Key) {
			return moment, state
		}
		return healthy(p, l)
	}
}

func (w *world) poison(keys ...frame.Key) {
	w.failWhen(work.Failed, func(_ *process, key frame.Key) bool { return slices.Contains(keys, key) })
}

func TestAPoisonFrameAtTheEndOfARunFailsOnThreeWorkers(t *testing.T) {
	w := drillWorld(t)
	last := prompt("s005", 9)
	w.poison(last)
	w.detect(10)
	w.settle(10*time.Second, last)
	if tried := w.triedBy(last); len(tried) != 3 || tried[0] == tried[1] || tried[1] == tried[2] || tried[0] == tried[2] {
		t.Errorf("it was tried by %v", tried)
	}
	w.expectWaste(2 + 3)
	var tries []client.Attempt
	for _, k := range w.keepers {
		own, _ := k.Story(last)
		tries = append(tries, own...)
	}
	if len(tries) != 3 || tries[2].Error != "it broke" {
		t.Errorf("its story is %+v", tries)
	}
}

func TestAPoisonFrameFailsInSmallClusters(t *testing.T) {
	for _, keepersOf := range [][]int{{0}, {4}, {0, 0}, {0, 3}, {0, 1, 2}, {0, 1, 2, 3, 4, 5}} {
		t.Run(fmt.Sprint("workers at keepers ", keepersOf), func(t *testing.T) {
			w := newWorld(t, 1, 3, 0)
			for _, k := range keepersOf {
				w.hire(w.keepers[k], 1)
			}
			w.poison(prompt("s000", 0), prompt("s000", 3))
			w.emit(4)
			w.settle(45*time.Second, prompt("s000", 0), prompt("s000", 3))
			w.expectWorstWait(45 * time.Second)
		})
	}
}

func TestAFrameThatFailsOnOneKeepersOnlyWorkerGoesElsewhere(t *testing.T) {
	w := newWorld(t, 1, 3, 0)
	w.program = logNormal(200*time.Millisecond, 0)
	small := w.hire(w.keepers[0], 1)
	w.hire(w.keepers[5], 1)
	w.failWhen(work.Failed, func(p *process, key frame.Key) bool { return p == small && key.N%3 == 0 })
	w.detect(20)
	w.settle(20 * time.Second)
}

func TestARunThatBeginsWithManyPoisonFramesGetsPastThem(t *testing.T) {
	w := newWorld(t, 1, 1, 2)
	var poison []frame.Key
	for n := range uint32(20) {
		poison = append(poison, prompt("s000", n))
	}
	w.poison(poison...)
	w.emit(40)
	w.settle(2*time.Minute, poison...)
}

func TestAFrameThatHangsEverywhereFailsInTheEnd(t *testing.T) {
	w := newWorld(t, 1, 1, 4)
	endless := prompt("s000", 5)
	w.program = func(_ *process, l work.Lease) (time.Duration, work.State) {
		if l.Key == endless {
			return forever, work.Finished
		}
		return time.Second, work.Finished
	}
	w.detect(10)
	w.settle(5*time.Minute, endless)
}

func TestABlackHoleIsQuarantinedAndTriedAgain(t *testing.T) {
	w := drillWorld(t)
	hole, broken := w.workers[0], true
	w.failWhen(work.Failed, func(p *process, _ frame.Key) bool { return p == hole && broken })
	w.detect(20)
	if quarantined := hole.keeper.Counts().Quarantined; quarantined != 1 {
		t.Errorf("%d workers are quarantined", quarantined)
	}
	broken = false
	w.detect(20)
	w.settle(10 * time.Second)
	w.expectWaste(8)
	w.expectWorstWait(time.Second)
	if !slices.ContainsFunc(w.starts, func(s start) bool { return s.by == hole && !s.Canary && w.now.Sub(s.at) < 20*time.Second }) {
		t.Error("the mended worker got no more frames")
	}
}

func TestAMomentInWhichEveryWorkerFailsCommitsNoFailure(t *testing.T) {
	for outage := moment; outage < 5*time.Second; outage += outage/4 + moment {
		w := newWorld(t, 1, 1, 5)
		w.detect(3)
		ends := w.now.Add(ledgerTrip + outage)
		w.failWhen(work.Failed, func(*process, frame.Key) bool { return w.now.Before(ends) })
		w.detect(5)
		w.settle(20 * time.Second)
	}
}

// Three workers could each fail on it within the moment, and each succeed on another frame afterwards.
func TestAFrameThatFailsEverywhereForAMomentDoesNotFail(t *testing.T) {
	w := newWorld(t, 1, 1, 5)
	w.detect(3)
	ends := w.now.Add(time.Second)
	w.failWhen(work.Failed, func(_ *process, key frame.Key) bool { return key.N == 3 && w.now.Before(ends) })
	w.detect(1)
	w.settle(10 * time.Second)
}

func TestAProgramThatFailsEverywhereStallsItsPass(t *testing.T) {
	w := drillWorld(t)
	broken := true
	w.failWhen(work.Failed, func(*process, frame.Key) bool { return broken })
	w.detect(60)
	if len(w.results) > 0 || len(w.starts) > 12*len(w.workers) {
		t.Fatalf("%d results of %d attempts", len(w.results), len(w.starts))
	}
	for _, k := range w.keepers {
		if why := k.Stalled()[PassID{1, frame.Prompt}]; !strings.Contains(why, "it broke") {
			t.Errorf("stalled: %q", why)
		}
	}
	broken = false
	w.settle(time.Minute)
	if stalled := w.keepers[0].Stalled(); len(stalled) > 0 {
		t.Errorf("still stalled: %v", stalled)
	}
}

func TestALaterPassThatFailsEverywhereQuarantinesNobodyFromThePromptPass(t *testing.T) {
	w := drillWorld(t)
	w.failWhen(work.Failed, func(_ *process, key frame.Key) bool { return key.Pass == "bad" })
	w.programs["bad"] = "prompt"
	w.detect(30)
	delete(w.programs, "bad")
	w.settle(10 * time.Second)
	w.expectWorstWait(time.Second)
	if len(w.results) != len(w.closed) {
		t.Errorf("%d results for %d frames", len(w.results), len(w.closed))
	}
}

func TestFailuresOfTheSurroundingsNeverCountAgainstAFrame(t *testing.T) {
	w := drillWorld(t)
	unreadable, mended := prompt("s000", 2), false
	w.failWhen(work.Returned, func(_ *process, key frame.Key) bool { return key == unreadable && !mended })
	w.detect(60)
	if _, done := w.results[unreadable]; done {
		t.Fatal("a frame that could not be fetched has a result")
	}
	mended = true
	w.settle(10 * time.Second)
}
