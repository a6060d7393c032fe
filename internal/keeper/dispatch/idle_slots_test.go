package dispatch

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// Bug 2315.
func TestAPassThatCannotStartBesideTheLiveRunReservesNoWorker(t *testing.T) {
	w := newWorld(t, 1, 1, 0)
	for _, k := range w.keepers {
		k.config.Widths = map[string]int{"wide": 8}
		w.hire(k, 8).programs["wide"] = "v1"
	}
	w.detect(10)
	w.programs["wide"] = "wide"
	w.detect(2)
	w.programs["plain"] = "prompt"
	if w.detect(20); w.resultsOf("plain") < 25 {
		t.Errorf("the ordinary pass has %d of 32 results", w.resultsOf("plain"))
	}
}

// Bug 4081. The live run has one stream, so one of the two workers is enough for it.
func TestAWidePassGetsResultsBesideALiveRunThatLeavesAWorkerIdle(t *testing.T) {
	w := newWorld(t, 1, 1, 0)
	for _, k := range w.keepers {
		k.config.Widths = map[string]int{"wide": 8}
		w.hire(k, 8).programs["wide"] = "v1"
	}
	w.detect(10)
	w.programs["wide"] = "wide"
	w.detect(15 * 60)
	// One worker could do 450 of its tasks in that time.
	if w.resultsOf("wide") < 300 {
		t.Errorf("it has %d results after 15 minutes", w.resultsOf("wide"))
	}
	w.expectPromptWithin(3 * time.Second)
}

// The first keeper has idle slots, but cannot read the new frames.
func TestAWidePassGivesWayToFramesThatNoOtherKeeperTakes(t *testing.T) {
	w := newWorld(t, 1, 1, 0)
	for _, k := range w.keepers {
		k.config.Widths = map[string]int{"wide": 8}
		w.hire(k, 8).programs["wide"] = "v1"
	}
	w.program = func(_ *process, l work.Lease) (time.Duration, work.State) {
		if l.Key.Pass == "wide" {
			return forever, work.Finished
		}
		return 2 * time.Second, work.Finished
	}
	w.keepers[0].lacking = frame.Span(20, 1000)
	w.detect(10)
	w.programs["wide"] = "wide"
	w.detect(200)
	w.wait(3 * time.Second)
	if w.resultsOf(frame.Prompt) != 210 {
		t.Errorf("the live run has %d of 210 results", w.resultsOf(frame.Prompt))
	}
	w.expectPromptWithin(w.keepers[0].config.Deadline/10 + 5*time.Second)
}

func (w *world) expectPromptWithin(limit time.Duration) {
	w.Helper()
	for key, r := range w.results {
		if wait := r.at.Sub(w.closed[key.InPass("")]); key.Pass == frame.Prompt && wait > limit {
			w.Fatalf("%s had its result after %s", key, wait)
		}
	}
}

// Bug 3035.
func TestBrokenStreamsDoNotHoldUpASoundOne(t *testing.T) {
	w := newWorld(t, 8, 1, 0)
	for _, k := range w.keepers {
		w.hire(k, 2)
	}
	w.program = func(*process, work.Lease) (time.Duration, work.State) { return moment, work.Finished }
	w.detect(5)
	w.failWhen(work.Failed, func(_ *process, key frame.Key) bool { return key.Stream != "s000" })
	w.emit(15)
	w.wait(time.Minute)
	for n := range uint32(20) {
		if w.results[prompt("s000", n)].State != work.Finished {
			t.Fatalf("frame %d of the sound stream has no result by its deadline", n)
		}
	}
}

// Bug 2610.
func TestTheLastWinnerNeedsNoSecondVoter(t *testing.T) {
	var all, one Census
	all.Add("prompt", "v1", frame.Span(0, 6), 6)
	one.Add("prompt", "v1", frame.SetOf(0), 1)
	now := time.Unix(1e9, 0)
	if v := one.Vote(now.Add(time.Minute), "prompt", all.Vote(now, "prompt", Vote{}, listed(6)), listed(6)); !v.Firm {
		t.Errorf("the vote is %+v", v)
	}
}
