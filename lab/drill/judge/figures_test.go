package judge

import (
	"bytes"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
)

// The victim closes at 6 s and takes 1 s of work. Here its result comes at 15 s, an added wait of 8 s.
func TestOwnWait(t *testing.T) {
	const ms = time.Millisecond
	const first, second, far = "corbel-worker-0", "corbel-worker-1", "ridgeway-worker-0"
	type attempts = map[string]moment // by worker; the one on far wins
	for name, test := range map[string]struct {
		fault    string
		struck   []string
		attempts attempts
		lost     time.Duration
	}{
		"killed at work":             {"at: 7s, do: kill, target: corbel/worker", []string{first}, attempts{first: 6400 * ms, far: 13 * sec}, 600 * ms},
		"paused at work":             {"at: 7s, do: pause, target: corbel/worker", []string{first}, attempts{first: 6400 * ms, far: 13 * sec}, 600 * ms},
		"killed before its commit":   {"at: 7.8s, do: kill, target: corbel/worker", []string{first}, attempts{first: 6400 * ms, far: 13 * sec}, sec},
		"killed long after its work": {"at: 12s, do: kill, target: corbel/worker", []string{first}, attempts{first: 6400 * ms, far: 13 * sec}, 0},
		"preempted after notice":     {"at: 6.5s, do: preempt, notice: 700ms, target: corbel/worker", []string{first}, attempts{first: 6400 * ms, far: 13 * sec}, 800 * ms},
		"another worker killed":      {"at: 7s, do: kill, target: corbel/worker", []string{second}, attempts{first: 6400 * ms, far: 13 * sec}, 0},
		"starved, not killed":        {"at: 7s, do: slow_cpu, to: 0.1, target: corbel/worker", []string{first}, attempts{first: 6400 * ms, far: 13 * sec}, 0},
		"two overlap":                {"at: 7s, do: kill, target: corbel/worker", []string{first, second}, attempts{first: 6200 * ms, second: 6700 * ms, far: 13 * sec}, 800 * ms},
		"the winner began first":     {"at: 7s, do: kill, target: corbel/worker", []string{first}, attempts{first: 6200 * ms, far: 6500 * ms}, 300 * ms},
		"its site is cut off":        {"at: 7s, do: cut, target: corbel", nil, attempts{first: 6400 * ms, far: 13 * sec}, 600 * ms},
		"begun during the cut":       {"at: 6.1s, do: cut, target: corbel", nil, attempts{first: 6400 * ms, far: 13 * sec}, 0},
		"its site keeps a majority":  {"at: 7s, do: cut, target: corbel, from: ridgeway", nil, attempts{first: 6400 * ms, far: 13 * sec}, 0},
		"the other site is cut off":  {"at: 7s, do: cut, target: ridgeway", nil, attempts{first: 6400 * ms, far: 13 * sec}, 0},
	} {
		w := newWorld(t, "faults: [{for: 2s, "+test.fault+"}]")
		w.lives[0][victim.N].result = 15 * sec
		var struck []history.Node
		for _, worker := range test.struck {
			struck = append(struck, history.Node{Name: worker, Location: "corbel", Role: cluster.Worker})
		}
		w.play(struck)
		for worker, at := range test.attempts {
			attempt := &history.Attempt{Key: victimOutput, At: epoch.Add(at), Worker: worker, Name: "loser"}
			if worker == far {
				attempt.Name = "a-5"
			}
			w.extra = append(w.extra, history.Event{Attempt: attempt})
		}
		v := w.verdict(t)
		if want := (8*sec - test.lost).Seconds(); v.AddedWait.Max != 8 || v.OwnWait.Max != want || v.OwnWait.P50 != 1 {
			t.Errorf("%s: added wait %+v, own wait %+v; want a worst own wait of %v", name, v.AddedWait, v.OwnWait, want)
		}
	}
}

// A fault excuses from its first part's beginning to its last part's end, and makes demands only while all were in force.
func TestThePartsOfAFaultAreJoined(t *testing.T) {
	c := newCase(Options{})
	c.addFault(&history.Fault{From: 1, Done: 2, Undoing: 5, To: 6, Struck: make([]history.Node, 1)})
	c.addFault(&history.Fault{From: 3, Done: 4, Undoing: 7, To: 8, Struck: make([]history.Node, 1)})
	if f := c.played[0]; f.From != 1 || f.Done != 4 || f.Undoing != 5 || f.To != 8 || len(f.Struck) != 2 {
		t.Errorf("joined, the fault is %+v", f)
	}
}

func TestLinkUse(t *testing.T) {
	// owes keeps some frames of both streams from a site until a moment.
	owes := func(site, from, to int, until moment) func(*world) {
		return func(w *world) {
			for stream := range w.lives {
				for n := from; n < to; n++ {
					w.lives[stream][n].here[site] = until
				}
			}
		}
	}
	// Corbel makes every output, and they are a tenth of their frames in this test.
	const cutRidgeway = "faults: [{at: 10.7s, for: 13s, do: cut, target: ridgeway}]"
	for name, test := range map[string]struct {
		faults          string
		play            func(*world)
		goodput         float64
		frames, outputs float64 // in MB
		seconds         float64
	}{
		// From 23.7 s to 30 s: 13 owed frames of each stream, and the 6 that close from 24 s to 29 s.
		"a debt is repaid": {cutCorbel, owes(corbel, 10, 23, 30*sec), 8e6, 38, 0, 6.3},
		// The same, with the outputs of the 13, and of the 5 whose results come from 26 s to 30 s.
		"outputs come too": {cutRidgeway, owes(ridgeway, 10, 23, 30*sec), 8e6, 38, 3.6, 6.3},
		// Until 40 s only the 16 live frames come.
		"the detector stops first": {cutCorbel, owes(corbel, 10, 23, 50*sec), 8e6, 32, 0, 16.3},
		// Corbel as above. Ridgeway takes until 36 s for 13 owed and 12 live frames, and 13 and 11 outputs.
		"two sites owe": {cutCorbel, then(owes(corbel, 10, 23, 30*sec), owes(ridgeway, 10, 23, 36*sec)), 8e6, 38 + 50, 4.8, 6.3 + 12.3},
		// A later change of route does not move the start of the catch-up.
		"rerouted meanwhile": {cutCorbel + "- {at: 20s, for: 6s, do: reroute, target: corbel, to: 100ms}",
			owes(corbel, 10, 23, 30*sec), 8e6, 38, 0, 6.3},
		// The 10 frames from before the wipe come again.
		"after a wipe": {"faults: [{at: 10.7s, for: 13s, do: wipe, target: corbel}]", owes(corbel, 10, 23, 30*sec), 8e6, 58, 0, 6.3},
		"after a kill": {"faults: [{at: 10.7s, for: 13s, do: kill, target: corbel}]", owes(corbel, 10, 23, 30*sec), 8e6, 38, 0, 6.3},
		"no cap":       {cutCorbel, owes(corbel, 10, 23, 30*sec), 0, 0, 0, 1},
		"no debt":      {cutCorbel, then(), 8e6, 0, 0, 1},
	} {
		w := newWorld(t, test.faults)
		w.plan.Scenario.Source = strings.Replace(w.plan.Scenario.Source, "output: 0%", "output: 10%", 1)
		w.play(nil, nil)
		test.play(w)
		w.extra = append(w.extra, history.Event{Cost: &history.Cost{Goodput: test.goodput}})
		got, possible := w.verdict(t).CatchUp, 8*test.seconds
		if math.Abs(got.LinkUse-(test.frames+test.outputs)/possible) > 0.001 || math.Abs(got.LinkUseByFrames-test.frames/possible) > 0.001 {
			t.Errorf("%s: got %+v, want %v and %v of %v MB", name, got, test.frames, test.outputs, possible)
		}
	}

	// A deployed cluster's history has neither the faults as played nor a goodput.
	w := newWorld(t, cutCorbel)
	owes(corbel, 10, 23, 30*sec)(w)
	c := newCase(Options{Slack: 3 * sec, Goodput: 8e6})
	if err := history.Decode(bytes.NewReader(w.text(t)), c.Add); err != nil {
		t.Fatal(err)
	}
	if v, err := c.Judge(); err != nil || math.Abs(v.CatchUp.LinkUseByFrames-38/(8*6.3)) > 0.001 {
		t.Errorf("with a given goodput: %+v, %v", v, err)
	}
}
