package judge

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
)

const (
	cutCorbel    = "faults:\n- {at: 10.7s, for: 13s, do: cut, target: corbel}\n"
	cutBoth      = "faults:\n- {at: 10.7s, for: 20s, do: cut, target: [ridgeway, corbel]}\n"
	wipeRidgeway = "- {at: 22s, for: 1s, do: wipe, target: ridgeway}\n"
	wipeOneStore = "- {at: 22s, for: 1s, do: wipe, target: ridgeway/store, count: 1}\n"
	wipeAnother  = "- {at: 24s, for: 1s, do: wipe, target: ridgeway/store, count: 1}\n"
	wipeLater    = "- {at: 35s, for: 1s, do: wipe, target: ridgeway/store, count: 1}\n"
)

// behind keeps frames 10 to 22 from Corbel until 30 s. The first pinned of them are saved meanwhile.
func behind(pinned int) func(*world) {
	return func(w *world) {
		for stream := range w.lives {
			for n := 10; n < 23; n++ {
				l := &w.lives[stream][n]
				saved := l.saved[ridgeway]
				if l.onlyHeld(30 * sec); n < 10+pinned {
					l.saved[ridgeway] = saved
				}
			}
		}
	}
}

// throttle keeps frames 10 to 19 in the buffers until 32 s, and refuses 20 to 29.
func throttle(w *world) {
	for stream := range w.lives {
		for n := 10; n < 20; n++ {
			both := [2]moment{32 * sec, 32 * sec}
			w.lives[stream][n] = life{201, both, both, never, never, "", never, 34 * sec}
			w.lives[stream][n+10] = nowhere(503, 32*sec, "throttled")
		}
	}
}

func slowDisks(to string) string {
	return "faults: [{at: 1s, for: 38s, do: slow_disk, target: [ridgeway/store, corbel/store], to: " + to + "}]"
}

func then(steps ...func(*world)) func(*world) {
	return func(w *world) {
		for _, step := range steps {
			step(w)
		}
	}
}

func loseHeld(n int) func(*world) {
	return func(w *world) {
		w.each(n, n+1, func(l *life) {
			l.here[corbel], l.saved[corbel] = never, never
			if l.destroy(22 * sec); l.saved[ridgeway] > l.gone {
				l.saved[ridgeway] = never
			}
		})
	}
}

// strike makes the drill one that played its own faults. The first is of a link,
// and each of the others struck one of Ridgeway's stores.
func strike(stores ...int) func(*world) {
	return func(w *world) {
		struck := [][]history.Node{nil}
		for _, store := range stores {
			struck = append(struck, []history.Node{{Name: fmt.Sprint("ridgeway-store-", store), Location: "ridgeway", Role: cluster.Store}})
		}
		w.play(struck...)
	}
}

func replace(n int, l life) func(*world) { return func(w *world) { w.lives[0][n] = l } }

// A story is a drill that must pass, or must break one named rule. Most come
// in pairs that differ by one fact, to pin down where the line is.
type story struct {
	name, faults string
	play         func(*world)
	promise      int
	detail       string // empty if it must pass
}

var stories = []story{
	{"nothing goes wrong", "", then(), 0, ""},

	{"pins that fit the buffer", cutCorbel, behind(10), 0, ""},
	{"a pin released early", cutCorbel, behind(11), 1, "some were at one location only"},
	{"a frame crosses a cut link", cutCorbel, then(), 1, "though cut off"},
	{"saved in the buffer alone", cutBoth + "expect: {excused: [[10s, 31s]]}", then(throttle, func(w *world) { w.lives[0][12].saved[ridgeway] = 14 * sec }), 1, "could not have reached a site"},
	{"a frame crosses between sites that are cut off together", cutBoth + "expect: {excused: [[10s, 31s]]}",
		then(throttle, func(w *world) { w.lives[0][9].here[corbel] = 15 * sec }), 0, ""},
	{"slow to say saved", "", func(w *world) { w.lives[0][5].saved[corbel] = 20 * sec }, 1, "with nothing wrong"},
	{"never says saved", cutCorbel, then(behind(0), func(w *world) { w.lives[0][15].saved[corbel] = never }), 1, "held, not saved"},
	{"never replicated", cutCorbel, then(behind(2), func(w *world) { w.lives[0][10].here[corbel] = never }), 1, "but not at corbel"},
	{"other bytes", "", func(w *world) { w.doctorRead(victim, func(r *history.Read) { r.Sum++ }) }, 1, "did not send"},

	{"a held frame dies with its site", cutCorbel + wipeRidgeway, then(behind(2), loseHeld(15)), 0, ""},
	{"a saved frame dies with its site", cutCorbel + wipeRidgeway, then(behind(2), loseHeld(11)), 2, "was called saved"},
	{"a saved frame dies with two locations", cutCorbel + wipeRidgeway + "- {at: 21s, for: 1s, do: wipe, target: readout}", then(behind(2), loseHeld(11)), 0, ""},
	{"a held frame dies with one store", cutCorbel + "- {at: 22s, for: 1s, do: wipe, target: ridgeway/store, count: 1}", then(behind(2), loseHeld(15)), 2, "was called held"},
	{"a held frame dies with stores that were dead before it", cutCorbel + "- {at: 2s, do: kill, target: ridgeway/store, count: 2}", then(behind(2), loseHeld(15)), 2, "was called held"},
	{"a held frame dies in a loss of power", cutCorbel + "- {at: 22s, for: 1s, do: power_loss, target: ridgeway}", then(behind(2), loseHeld(15)), 2, "was called held"},
	{"a held frame dies with one store, wiped twice", cutCorbel + wipeOneStore + wipeAnother, then(behind(2), loseHeld(15), strike(0, 0)), 2, "was called held"},
	{"a held frame dies with two stores, one after the other", cutCorbel + wipeOneStore + wipeAnother, then(behind(2), loseHeld(15), strike(0, 1)), 0, ""},
	{"a held frame dies with one store, and another is wiped later", cutCorbel + wipeOneStore + wipeLater, then(behind(2), loseHeld(15), strike(0, 1)), 2, "was called held"},
	{"a held frame outlives one store, and dies with the next", cutCorbel + wipeOneStore + wipeLater,
		then(behind(2), loseHeld(15), strike(0, 1), func(w *world) { w.lives[0][15].destroy(35 * sec) }), 0, ""},
	{"a buffered frame is wiped", "faults: [{at: 6.1s, for: 1s, do: wipe, target: readout/buffer}]", replace(5, nowhere(201, 20*sec, "destroyed")), 0, ""},
	{"a frame is lost after the wipe", "faults: [{at: 4.1s, for: 1s, do: wipe, target: readout/buffer}]", replace(5, nowhere(201, 20*sec, "destroyed")), 2, "acknowledged as durable"},
	{"acknowledged before fsync", "faults: [{at: 6.1s, for: 1s, do: power_loss, target: readout/buffer}]", replace(5, nowhere(201, 20*sec, "destroyed")), 2, "acknowledged as durable"},
	{"a frame meets a dead buffer", "faults: [{at: 5.5s, for: 1s, do: kill, target: readout/buffer}]\nexpect: {throttled: false}", replace(5, nowhere(0, 20*sec, "never_received")), 0, ""},
	{"its answer is lost, and it is saved", "faults: [{at: 6s, for: 1s, do: kill, target: readout/buffer}]", func(w *world) { w.lives[0][5].status = 0 }, 0, ""},
	{"a false loss record", cutBoth + "expect: {excused: [[10s, 31s]]}", then(throttle, func(w *world) { w.lives[0][12].lost, w.lives[0][12].reason = 20*sec, "destroyed" }), 2, "was called lost"},
	{"saved is withdrawn", "", func(w *world) { w.doctorCatalog(30*sec, 31*sec, unsave) }, 2, "keeper 1 called frame 1/s000/5 saved"},
	{"a keeper lags a little", "", func(w *world) { w.doctorCatalog(0, 9*sec, unsave) }, 0, ""},
	{"a keeper lags a lot", "", func(w *world) { w.doctorCatalog(0, 11*sec, unsave) }, 2, "a keeper at corbel called"},

	{"a hidden gap", "", func(w *world) { w.doctorRead(victim, func(r *history.Read) { r.Status = 404 }) }, 3, "a silent gap"},
	{"a frame outside the sample is believed", "", func(w *world) {
		w.doctor = func(e *history.Event) {
			if e.Audit != nil {
				e.Audit.OneIn = 1000
			} else if e.Read != nil && e.Read.Key.N == victim.N {
				*e = history.Event{}
			}
		}
	}, 0, ""},
	{"a wrong prefix", "", func(w *world) {
		w.doctorCatalog(9*sec, 10*sec, func(_ *history.Catalog, e *history.Entry) { e.SavedPrefix-- })
	}, 3, "saved_prefix"},
	{"a hidden tail", "faults: [{at: 39.5s, do: skip, target: detector}]", func(w *world) {
		w.lives[0][39], w.lives[1][39] = nowhere(0, 45*sec, "never_received"), nowhere(0, 45*sec, "never_received")
		w.doctorCatalog(40*sec, never, func(_ *history.Catalog, e *history.Entry) {
			*e = history.Entry{Known: 39, SavedPrefix: 39, SettledPrefix: 39}
		})
	}, 3, "a silent tail"},
	{"stale, and says it is fresh", "", func(w *world) {
		w.doctorCatalog(0, 5*sec, func(_ *history.Catalog, e *history.Entry) { *e = history.Entry{} })
	}, 3, "claimed to be current"},
	{"a cut-off keeper does not answer", cutCorbel, then(behind(2), func(w *world) {
		w.doctorCatalog(11*sec, 29*sec, func(c *history.Catalog, _ *history.Entry) { c.Status = 503 })
	}), 3, "gave no catalog"},
	{"listed, but not there for a moment", "", func(w *world) {
		w.extra = []history.Event{{Read: &history.Read{Source: history.Source{Site: "corbel"}, Key: victim, Spot: true, Exchange: exchange(20*sec, 404)}}}
	}, 3, "had just listed"},

	{"a double commit", "", func(w *world) { w.doctorResult(func(r *history.Result) { r.Attempt = "rival" }) }, 4, "two results"},
	{"a result listed twice", "", func(w *world) {
		w.extra = []history.Event{{Listing: &history.Listing{Source: history.Source{Site: "corbel"}, Followed: true, Twice: []history.Key{victimOutput}}}}
	}, 4, "twice"},
	{"a result is forgotten", "", func(w *world) {
		w.doctor = func(e *history.Event) {
			if e.Listing != nil {
				e.Listing.Frames["s000"] = e.Listing.Frames["s000"].Without(5)
			}
		}
	}, 4, "left it out"},
	{"no result", "", func(w *world) { w.lives[0][5].result = never }, 4, "has no result"},
	{"a late result", "", func(w *world) { w.lives[0][5].result = 22 * sec }, 4, "the deadline is 15s"},
	{"a late result, excused", "expect: {excused: [[10s, 12s]]}", func(w *world) { w.lives[0][5].result = 22 * sec }, 0, ""},
	{"a late result for a held frame", cutCorbel, then(behind(0), func(w *world) { w.lives[0][10].result = 31 * sec }), 4, "the deadline is 15s"},
	{"a held frame waits for its dark site", cutCorbel + "- {at: 14s, for: 9s, do: pause, target: ridgeway}",
		then(behind(0), func(w *world) { w.lives[0][10].result = 31 * sec }), 0, ""},
	{"a frame waits for a site that never had it", cutCorbel, then(behind(0), func(w *world) {
		w.lives[0][9].onlyHeld(30 * sec)
		w.lives[0][9].result = 31 * sec
	}), 4, "the deadline is 15s"},
	{"a loser's output", "", func(w *world) { w.doctorRead(victimOutput, func(r *history.Read) { r.Attempt++ }) }, 4, "not from the committed attempt"},
	{"another frame's output", "", func(w *world) { w.doctorRead(victimOutput, func(r *history.Read) { r.Input++ }) }, 4, "that frame's bytes"},
	{"an output is gone", "", func(w *world) { w.doctorRead(victimOutput, func(r *history.Read) { r.Status = 410 }) }, 4, "cannot serve the output"},
	{"an output is called lost", "", func(w *world) { w.doctorResult(func(r *history.Result) { r.OutputLost = true }) }, 4, "no fault could have destroyed"},
	{"poison succeeds", "faults: [{at: 6s, do: poison, target: detector, count: 1}]", then(), 4, `should be "failed"`},
	{"a sound frame fails", "", func(w *world) {
		w.doctor = func(e *history.Event) {
			if e.Result != nil && e.Result.Key == victimOutput {
				e.Result.Status = client.Failed
			}
		}
	}, 4, `should be "ok"`},
	{"a later pass never begins", "faults: [{at: 6s, do: reprocess, target: detector}]", then(), 4, "agreed to begin"},

	{"throttled, on record", cutBoth + "expect: {throttled: true, excused: [[10s, 31s]], unsaved_at_most: 25%}", throttle, 0, ""},
	{"throttled, off the record", cutBoth, then(throttle, replace(25, nowhere(503, never, ""))), 5, "refused with a loss record, but"},
	{"a refused frame is saved", cutBoth, then(throttle, func(w *world) { w.lives[0][25].saved[corbel], w.lives[0][25].lost = 33*sec, 34*sec }), 5, "was refused"},
	{"a skipped frame is saved", "faults: [{at: 6s, for: 1s, do: skip, target: detector}]", then(), 5, "never emitted"},
	{"a gap never settles", "faults: [{at: 5.5s, for: 1s, do: kill, target: readout/buffer}]", replace(5, nowhere(0, never, "")), 5, "no loss record"},
	{"a gap waits for a dead buffer", "faults: [{at: 39.5s, do: kill, target: readout/buffer}]", replace(39, nowhere(0, never, "")), 0, ""},

	{"refused with nothing wrong", "", replace(5, nowhere(503, 7*sec, "throttled")), 6, "could have taken it"},
	{"refused with one site away", cutCorbel, then(behind(2), replace(20, nowhere(503, 22*sec, "throttled"))), 6, "could have taken it"},
	{"refused beside slow disks that are quick enough", slowDisks("1GB/s"), replace(30, nowhere(503, 32*sec, "throttled")), 6, "could have taken it"},
	{"refused beside disks that are too slow", slowDisks("1kB/s"), replace(30, nowhere(503, 32*sec, "throttled")), 0, ""},
	{"refused with room to spare", cutBoth, then(throttle, replace(11, nowhere(503, 32*sec, "throttled"))), 6, "could have taken it"},

	{"too much is unsaved", cutBoth + "expect: {unsaved_at_most: 24%}", throttle, Expectation, "20 of 80"},
	{"throttled, against expectation", cutBoth + "expect: {throttled: false}", throttle, Expectation, "no frame may be refused"},
	{"not throttled, against expectation", "expect: {throttled: true}", then(), Expectation, "none was"},
	{"too many attempts", "expect: {attempts_at_most: 1.5}", then(), Expectation, "160 attempts for 80"},
	{"a crash", "", func(w *world) { w.extra = []history.Event{{Crash: &history.Crash{Node: "x"}}} }, Expectation, "ended by itself"},
}

func TestStories(t *testing.T) {
	for _, story := range slices.Concat(stories, diskStories) {
		t.Run(story.name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, story.faults)
			story.play(w)
			v := w.verdict(t)
			found := slices.ContainsFunc(v.Violations, func(v Violation) bool {
				return v.Promise == story.promise && strings.Contains(v.Detail, story.detail)
			})
			if mustPass := story.detail == ""; v.Passed != mustPass || !mustPass && !found {
				t.Errorf("want promise %d %q, got %+v", story.promise, story.detail, v.Violations)
			}
		})
	}
}

func TestWhatNobodySawIsNotJudged(t *testing.T) {
	for want, drop := range map[string]func(*history.Event) bool{
		"no detector emitted": func(e *history.Event) bool { return e.Put != nil && e.Put.Key == victim },
		"tried to read":       func(e *history.Event) bool { return e.Read != nil && e.Read.Key == victim },
		"was not audited":     func(e *history.Event) bool { return e.Audit != nil && e.Audit.Site == "corbel" },
	} {
		w := newWorld(t, "")
		w.doctor = func(e *history.Event) {
			if drop(e) {
				*e = history.Event{}
			}
		}
		if _, err := judgeText(w.text(t)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestFigures(t *testing.T) {
	w := newWorld(t, cutCorbel)
	behind(2)(w)
	w.lives[0][3].result += 4 * sec
	v := w.verdict(t)
	for name, figure := range map[string][2]float64{
		"median added wait": {v.AddedWait.P50, 1},
		"worst added wait":  {v.AddedWait.Max, 5},
		"live transit":      {v.LiveTransit.P99, 0.5},
		"catch-up":          {v.CatchUp.Took, 30 - 23.7},
		// At 4 MB/s from 23.7 s on, the 22 MB that closed from 11 s to 21 s are there at 29.2 s,
		// the 26 MB to 23 s at 30.2 s, and the 32 MB to 26 s at 31.7 s, before 27's are 5 s old.
		"what the link allows": {v.CatchUp.LinkAllows, 31.7 - 23.7},
		"MB at one site":       {float64(v.PeakBytesAtOneSite) / 1e6, 26},
	} {
		if math.Abs(figure[0]-figure[1]) > 0.03 {
			t.Errorf("%s is %v, want %v", name, figure[0], figure[1])
		}
	}
}

// FuzzJudge appends lines to a sound history. Whatever they are, the judge must not crash.
func FuzzJudge(f *testing.F) {
	sound := newWorld(f, "").text(f)
	for i, line := range slices.Collect(strings.Lines(string(sound))) {
		if i < 4 || i%97 == 0 {
			f.Add(line)
		}
	}
	f.Fuzz(func(_ *testing.T, lines string) { _, _ = judgeText(append(slices.Clip(sound), lines...)) })
}
