package dispatch

import (
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

func TestTheQuickestWorkerDoesNotChooseTheBuild(t *testing.T) {
	w := newWorld(t, 4, 1, 3)
	liar := w.hire(w.keepers[0], 100)
	w.install("a", liar)
	w.failWhen(work.Finished, func(p *process, _ frame.Key) bool { return p == liar })
	w.detect(5)
	w.settle(time.Minute)
	for key, r := range w.results {
		if r.ProgramID != "v1" {
			t.Fatalf("%s is from build %s", key, r.ProgramID)
		}
	}
}

func TestANamedBuildNeedsNoVotes(t *testing.T) {
	w := newWorld(t, 1, 1, 3)
	w.install("v2", w.workers[0])
	w.control(firstRun, func(f *Facts) { f.ProgramID = "v2" })
	w.detect(2)
	w.settle(10 * time.Second)
}

func TestATiedVoteStallsThePassButIsNotLate(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	w.install("v2", w.workers[0])
	w.detect(10)
	if len(w.starts) > 0 {
		t.Error("a frame was leased")
	}
	w.expectStalled(firstRun, "too few workers agree")
	w.settle(50 * time.Second)
}

func TestANameCountsOnceAtAnyNumberOfKeepers(t *testing.T) {
	w := newWorld(t, 1, 2, 1)
	for _, k := range w.keepers {
		k.places, k.config.Programs = map[string]uint32{"w0": 0, "w1": 1, "w2": 2, "w3": 3}, []string{"prompt"}
		for range 3 {
			liar := w.hire(k, 5)
			liar.id.Node = "w0"
			w.install("a", liar)
		}
	}
	w.wait(time.Second)
	var all Census
	for _, k := range w.keepers {
		all.Merge(k.Census())
	}
	v := all.Vote(w.now, "prompt", Vote{}, listed(4))
	if v.Build != "v1" || !v.Firm || all.Builds["prompt"]["a"].Len() != 1 {
		t.Errorf("%+v from %v", v, all)
	}
}

func TestWhenAVoteIsFirm(t *testing.T) {
	for name, c := range map[string]struct {
		listed, votes, rivals uint32
		atOnce, soon          bool
	}{
		"most of those listed":              {8, 5, 0, true, true},
		"the only one with the program":     {8, 1, 0, false, false},
		"two are there before the others":   {8, 2, 0, false, false},
		"a site is dark":                    {8, 3, 1, false, true},
		"a site of one name is dark":        {2, 1, 0, false, true},
		"one worker is there before others": {8, 1, 0, false, false},
		"a tie":                             {8, 4, 4, false, false},
	} {
		census, now := Census{}, time.Unix(1e9, 0)
		census.Add("prompt", "a", frame.Span(0, c.votes), 1)
		census.Add("prompt", "b", frame.Span(c.votes, c.votes+c.rivals), 1)
		first := census.Vote(now, "prompt", Vote{}, listed(int(c.listed)))
		later := census.Vote(now.Add(timing.BuildLead), "prompt", first, listed(int(c.listed)))
		if first.Firm != c.atOnce || later.Firm != c.soon {
			t.Errorf("%s: %+v, and then %+v", name, first, later)
		}
	}
}

// The pass's wait is no wait for the other workers if it was over before any had come.
func TestTheFirstWorkerToComeToAnOldPassDoesNotChooseTheBuild(t *testing.T) {
	w := newWorld(t, 1, 1, 0)
	w.absent = 8
	w.detect(30)
	w.install("a", w.hire(w.keepers[0], 1))
	w.wait(4 * time.Second)
	for w.absent = 0; len(w.workers) < 8; {
		w.hire(w.keepers[1], 1)
	}
	w.settle(time.Minute)
	w.expectBuild("v1")
}

// A batch pool is one name, so one stale job in each is enough for a tie.
func TestAStaleJobInEachPoolDoesNotChooseTheBuild(t *testing.T) {
	w := newWorld(t, 1, 1, 10)
	for i, p := range w.workers {
		p.id.Node = []string{"ridgeway", "corbel"}[i/10]
	}
	w.install("a", w.workers[0], w.workers[10])
	w.wait(time.Second)
	var all Census
	for _, k := range w.keepers {
		k.places, k.config.Programs = map[string]uint32{"ridgeway": 0, "corbel": 1}, []string{"prompt"}
		all.Merge(k.Census())
	}
	if v := all.Vote(w.now, "prompt", Vote{}, listed(2)); v.Build != "v1" || v.Firm {
		t.Errorf("%+v from %v", v, all)
	}
}

func (w *world) expectBuild(build string) {
	w.Helper()
	for key, r := range w.results {
		if r.ProgramID != build {
			w.Fatalf("%s is from build %s", key, r.ProgramID)
		}
	}
}

func TestAStaleWorkerDoesNotChooseTheBuildWhileTheOthersInstallTheirs(t *testing.T) {
	w := newWorld(t, 1, 1, 0)
	for range 7 {
		w.hire(w.keepers[1], 1).programs = map[string]string{}
	}
	w.install("old", w.hire(w.keepers[0], 1))
	w.detect(4)
	w.install("v1", w.workers[:7]...)
	w.settle(time.Minute)
	w.expectBuild("v1")
}

func TestTwoStaleWorkersDoNotChooseTheBuildEither(t *testing.T) {
	w := newWorld(t, 1, 1, 0)
	for range 6 {
		w.hire(w.keepers[1], 1).programs = map[string]string{}
	}
	w.install("old", w.hire(w.keepers[0], 1), w.hire(w.keepers[0], 1))
	w.detect(15)
	w.expectStalled(firstRun, "too few workers agree")
	w.install("v1", w.workers[:6]...)
	w.settle(time.Minute)
	w.expectBuild("v1")
}

func TestAProgramThatOnlyOneSiteHasNeedsNoLongWait(t *testing.T) {
	w := newWorld(t, 1, 1, 0)
	for range 4 {
		w.hire(w.keepers[0], 1)
		w.hire(w.keepers[1], 1).programs = map[string]string{}
	}
	w.emit(1)
	w.settle(10 * time.Second)
}

// Bug 214.
func TestAFewStaleWorkersDoNotChooseTheBuildWhileTheOthersAreDown(t *testing.T) {
	w := newWorld(t, 1, 1, 0)
	w.absent = 4
	w.install("old", w.hire(w.keepers[0], 1), w.hire(w.keepers[0], 1))
	w.detect(15)
	for w.absent = 0; len(w.workers) < 6; {
		w.hire(w.keepers[1], 1)
	}
	w.settle(time.Minute)
	w.expectBuild("v1")
}

// In each census, a letter is one worker's build, and a dot is a worker that is down.
func TestAVoteRemembersWhatMostWorkersHad(t *testing.T) {
	for history, want := range map[string]Vote{
		"aaaaaa aa....":               {Build: "a", Firm: true},
		"aaaaaa bb....":               {Build: "b", Firm: true},
		"aaaaaa bbbbbb aa....":        {Build: "a", Firm: true},
		"aabbbb aa....":               {Build: "a"},
		"aaaaaa aabbbb aa....":        {Build: "a", Replaced: true},
		"aaaaaa aabbbb ...... aa....": {Build: "a", Replaced: true},
		"aaaaaa aabbbb aaaabb":        {Build: "a", Replaced: true},
		"aaaaaa aabbbb aa....aaaaaa":  {Build: "a", Replaced: true},
		"aaaaaa aabbbb aaaaaa":        {Build: "a", Firm: true},
	} {
		v, now := Vote{}, time.Unix(1e9, 0)
		for builds := range strings.FieldsSeq(history) {
			var census Census
			for i, build := range builds {
				if build != '.' {
					census.Add("prompt", string(build), frame.SetOf(uint32(i)), 1)
				}
			}
			for range 2 {
				now = now.Add(timing.BuildLead)
				v = census.Vote(now, "prompt", v, listed(len(builds)))
			}
		}
		if v.Build != want.Build || v.Firm != want.Firm || v.Replaced != want.Replaced {
			t.Errorf("%s: %+v", history, v)
		}
	}
}

func TestAPassWaitsRatherThanTakeAReplacedBuild(t *testing.T) {
	w := newWorld(t, 1, 1, 3)
	w.wait(time.Second)
	w.install("v2", w.workers[2:]...)
	w.wait(time.Second)
	for _, p := range w.workers[2:] {
		p.programs = map[string]string{}
	}
	w.wait(time.Second)
	w.detect(1)
	w.wait(10 * time.Minute)
	w.expectStalled(firstRun, "has been replaced")
	w.control(firstRun, func(f *Facts) { f.ProgramID = "v1" })
	w.finish(time.Minute)
}

func TestTheClusterFileCanNameTheBuild(t *testing.T) {
	w := newWorld(t, 1, 1, 3)
	for _, k := range w.keepers {
		k.config.Builds = map[string]string{"prompt": "v2"}
	}
	w.install("v2", w.workers[0])
	w.detect(2)
	w.settle(10 * time.Second)
	w.expectBuild("v2")
}
