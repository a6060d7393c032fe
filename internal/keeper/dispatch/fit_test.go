package dispatch

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// needing gives each keeper a worker of eight slots, which has the program "heavy" too.
func needing(t *testing.T, needs map[string]work.Amounts, has ...work.Amounts) *world {
	w := newWorld(t, 1, 1, 0)
	for i, k := range w.keepers {
		k.config.Needs = needs
		p := w.hire(k, 8)
		p.programs["heavy"], p.has = "v1", has[i]
	}
	return w
}

// mostAtOnce is the most attempts of a pass that a worker has had together, if each took the usual 2 s.
func (w *world) mostAtOnce(p *process, pass string) (most int) {
	for _, s := range w.starts {
		together := 0
		for _, other := range w.starts {
			if age := s.at.Sub(other.at); other.by == p && other.Key.Pass == pass && age >= 0 && age < 2*time.Second {
				together++
			}
		}
		most = max(most, together)
	}
	return most
}

func TestATaskIsLeasedOnlyWhereAllThatItNeedsIsFree(t *testing.T) {
	for name, c := range map[string]struct {
		needs, first, second work.Amounts
		want                 [2]int
	}{
		"memory":  {work.Amounts{"memory": 4}, work.Amounts{"memory": 13}, work.Amounts{"memory": 3}, [2]int{3, 0}},
		"unknown": {work.Amounts{"memory": 4}, nil, work.Amounts{"memory": 4}, [2]int{8, 1}},
		"devices": {work.Amounts{"gpu": 2}, nil, work.Amounts{"gpu": 5}, [2]int{0, 2}},
	} {
		w := needing(t, map[string]work.Amounts{"prompt": c.needs}, c.first, c.second)
		w.emit(40)
		w.settle(2 * time.Minute)
		got := [2]int{w.mostAtOnce(w.workers[0], frame.Prompt), w.mostAtOnce(w.workers[1], frame.Prompt)}
		if got != c.want {
			t.Errorf("%s: the workers had %v tasks at once", name, got)
		}
	}
}

func TestAPassThatFitsNoWorkerSaysWhatItLacks(t *testing.T) {
	for kind, words := range map[string]string{"memory": "of `memory`", "gpu": `2 of the resource "gpu"`} {
		has := work.Amounts{kind: 1}
		w := needing(t, map[string]work.Amounts{"prompt": {kind: 2}}, has, has)
		w.detect(10)
		w.expectStalled(firstRun, words)
	}
}

// Bug 6567. Only the second keeper's worker has a device, and another pass has that for now.
func TestAPassThatWaitsForADeviceAtAnotherKeeperIsNotStalled(t *testing.T) {
	gpu := work.Amounts{"gpu": 1}
	w := needing(t, map[string]work.Amounts{"heavy": gpu}, nil, gpu)
	w.emit(4)
	w.settle(time.Minute)
	w.program = func(*process, work.Lease) (time.Duration, work.State) { return forever, work.Finished }
	for _, name := range []string{"first", "second"} {
		w.programs[name] = "heavy"
		w.changedAll(name)
		w.wait(2 * stallAfter)
	}
	w.expectStalled(PassID{firstRun.Run, "second"}, "")
}

func TestTheLiveRunTakesADeviceFromALaterPassAndStopsNothingElse(t *testing.T) {
	gpu := work.Amounts{"gpu": 1}
	w := needing(t, map[string]work.Amounts{"prompt": gpu, "heavy": gpu}, gpu, gpu)
	for _, p := range w.workers {
		p.programs["light"] = "v1"
	}
	w.program = func(_ *process, l work.Lease) (time.Duration, work.State) {
		if l.Key.Pass == frame.Prompt {
			return moment, work.Finished
		}
		return forever, work.Finished
	}
	w.emit(4)
	w.settle(time.Minute)
	w.programs["heavy"] = "heavy"
	w.changedAll("heavy")
	w.wait(time.Second)
	w.programs["light"] = "light"
	w.changedAll("light")
	w.wait(time.Second)
	w.emit(1)
	w.wait(w.keepers[0].config.Deadline/10 + 2*time.Second)
	if w.resultsOf(frame.Prompt) != 5 {
		t.Error("the live frame has no result")
	}
	for _, k := range w.keepers {
		for _, past := range k.history {
			if past.key.Pass == "light" {
				t.Errorf("an attempt that had no device was stopped: %+v", past)
			}
		}
	}
}

func TestALaterPassLeavesMemoryForTheLiveRun(t *testing.T) {
	need, has := work.Amounts{"memory": 1}, work.Amounts{"memory": 6}
	w := needing(t, map[string]work.Amounts{"prompt": need, "heavy": need}, has, has)
	w.program = func(_ *process, l work.Lease) (time.Duration, work.State) {
		if l.Key.Pass == frame.Prompt {
			return moment, work.Finished
		}
		return forever, work.Finished
	}
	w.detect(20)
	w.programs["heavy"] = "heavy"
	w.detect(30)
	if w.wait(time.Second); w.resultsOf(frame.Prompt) != 50 || w.mostAtOnce(w.workers[0], "heavy") != 5 {
		t.Errorf(
			"the live run has %d results, beside %d",
			w.resultsOf(frame.Prompt),
			w.mostAtOnce(w.workers[0], "heavy"),
		)
	}
	w.expectPromptWithin(time.Second)
}

// Bug 6563. Each keeper would keep a part of its only worker's memory for the live run.
func TestAPassThatNeedsAllOfAWorkersMemoryGetsResultsBesideTheLiveRun(t *testing.T) {
	has := work.Amounts{"memory": 8}
	w := needing(t, map[string]work.Amounts{"prompt": {"memory": 1}, "heavy": has}, has, has)
	w.program = func(_ *process, l work.Lease) (time.Duration, work.State) {
		if l.Key.Pass == frame.Prompt {
			return moment, work.Finished
		}
		return 2 * time.Second, work.Finished
	}
	w.detect(20)
	w.programs["heavy"] = "heavy"
	w.detect(40)
	if w.wait(time.Second); w.resultsOf(frame.Prompt) != 60 || w.resultsOf("heavy") < 10 {
		t.Errorf("the live run has %d results, and the pass %d", w.resultsOf(frame.Prompt), w.resultsOf("heavy"))
	}
	w.expectPromptWithin(w.keepers[0].config.Deadline / 10)
}

func TestAPassThatNeedsADeviceNeitherStarvesNorIdlesOtherSlots(t *testing.T) {
	gpu := work.Amounts{"gpu": 1}
	w := needing(t, map[string]work.Amounts{"heavy": gpu}, gpu, gpu)
	w.emit(600)
	w.settle(5 * time.Minute)
	w.programs["plain"] = "prompt"
	w.changedAll("plain")
	w.wait(3 * time.Second)
	w.programs["heavy"] = "heavy"
	w.changedAll("heavy")
	// In a minute, two devices could do 60 tasks, and the other 14 slots 420.
	if w.wait(time.Minute); w.resultsOf("heavy") < 40 || w.resultsOf("plain") < 330 {
		t.Errorf("they have %d and %d results", w.resultsOf("heavy"), w.resultsOf("plain"))
	}
}

func TestAWorkerThatIsLoadingGetsFramesOnlyIfNoOtherHasLoaded(t *testing.T) {
	w := newWorld(t, 1, 1, 2)
	for _, k := range w.keepers {
		k.self.Load = 1
	}
	w.detect(2)
	w.settle(time.Minute)
	loaded := w.workers[3]
	loaded.loaded = 1
	w.detect(3)
	w.starts = nil
	w.detect(10)
	w.settle(time.Minute)
	for _, s := range w.starts {
		if s.by != loaded {
			t.Errorf("%s went to %s, which is loading", s.Key, s.by.id)
		}
	}
}
