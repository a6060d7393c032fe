package dispatch

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// A party is some owners who are all alike.
type party struct {
	owners, passesEach, weight int
	takes                      time.Duration
}

// A contest is a world in which parties have more work than there are slots.
type contest struct {
	*world
	parties []party
	partyOf map[string]int // by pass
}

// newContest lets each party fill the slots that it can get before the next begins.
func newContest(t testing.TB, slotsAKeeper int, parties ...party) contest {
	c := contest{newWorld(t, 1, 1, 0), parties, map[string]int{}}
	c.programs, c.owners, c.weights = map[string]string{}, map[string]string{}, map[string]int{}
	random := rand.New(rand.NewPCG(1, 1))
	c.program = func(_ *process, l work.Lease) (time.Duration, work.State) {
		takes := parties[c.partyOf[l.Key.Pass]].takes
		return time.Duration(float64(takes) * (0.8 + 0.4*random.Float64())), work.Finished
	}
	for _, k := range c.keepers {
		c.hire(k, slotsAKeeper)
	}
	c.emit(1e6)
	for i, p := range parties {
		for n := range p.owners * p.passesEach {
			pass, owner := fmt.Sprint("pass-", i, "-", n), fmt.Sprint("user:", i, "-", n%p.owners)
			c.programs[pass], c.partyOf[pass], c.owners[pass], c.weights[owner] = "prompt", i, owner, p.weight
		}
		c.emit(0)
		c.wait(2 * time.Second)
	}
	return c
}

// play returns each party's part of the work that was begun in some time, and how much of the slots' time that was.
func (c contest) play(d time.Duration) (parts []float64, use float64) {
	c.starts, parts = nil, make([]float64, len(c.parties))
	c.wait(d)
	for _, s := range c.starts {
		i := c.partyOf[s.Key.Pass]
		parts[i], use = parts[i]+c.parties[i].takes.Seconds(), use+c.parties[i].takes.Seconds()
	}
	for i := range parts {
		parts[i] /= use
	}
	return parts, use / d.Seconds() / float64(len(c.workers)*c.workers[0].slots)
}

func TestOwnersShareTheSlotsByTheirWeights(t *testing.T) {
	const brief, usual, long = 100 * time.Millisecond, 2 * time.Second, 10 * time.Second
	for name, test := range map[string]struct {
		slots       int
		first, late party
	}{
		"nine passes against one":         {6, party{1, 9, 1, usual}, party{1, 1, 1, usual}},
		"three times the weight":          {20, party{1, 9, 1, usual}, party{1, 1, 3, usual}},
		"only their ratio counts":         {20, party{1, 2, 100, long}, party{1, 1, 300, usual}},
		"one slot":                        {1, party{1, 9, 1, usual}, party{1, 1, 3, usual}},
		"more owners than slots":          {4, party{30, 1, 1, usual}, party{1, 1, 10, usual}},
		"brief tasks":                     {6, party{1, 9, 1, brief}, party{1, 1, 1, brief}},
		"brief tasks, and weights":        {2, party{1, 1, 1, brief}, party{1, 1, 3, brief}},
		"long tasks come after the brief": {6, party{1, 1, 1, brief}, party{1, 1, 1, long}},
		"brief tasks come after the long": {6, party{1, 3, 1, long}, party{1, 1, 1, brief}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newContest(t, test.slots, test.first, test.late)
			c.wait(long)
			parts, use := c.play(2 * time.Minute)
			want := float64(test.late.weight) / float64(test.late.weight+test.first.owners*test.first.weight)
			t.Logf("the latecomer had %.2f for %.2f, and the slots were busy for %.2f", parts[1], want, use)
			if math.Abs(parts[1]-want) > 0.06 || use < 0.8 {
				t.Fail()
			}
		})
	}
}

func TestALatecomerDoesNotWaitUntilAllOthersHaveHadATurn(t *testing.T) {
	c := newContest(t, 8, party{300, 1, 1, 2 * time.Second}, party{1, 1, 100, 2 * time.Second})
	if parts, _ := c.play(16 * time.Second); math.Abs(parts[1]-0.25) > 0.08 {
		t.Errorf("it had %.2f of the slots, and not a quarter", parts[1])
	}
}

func TestNoWeightDelaysThePromptPass(t *testing.T) {
	c := newContest(t, 10, party{3, 3, 1000, 2 * time.Second})
	c.programs[frame.Prompt] = "prompt"
	c.emit(0)
	c.wait(5 * time.Second)
	c.play(10 * time.Second)
	for _, s := range c.starts {
		if s.Key.Pass != frame.Prompt {
			t.Fatalf("%s got a slot", s.Key)
		}
	}
	if len(c.starts) == 0 {
		t.Fatal("nothing was begun")
	}
}

// Bug 1690.
func TestBriefTasksDoNotKeepTheirOwnersOtherPassWaiting(t *testing.T) {
	w := newWorld(t, 1, 1, 6)
	takes := map[string]time.Duration{"brief": 100 * time.Millisecond, "other": time.Second}
	w.program = func(_ *process, l work.Lease) (time.Duration, work.State) { return takes[l.Key.Pass], work.Finished }
	w.programs = map[string]string{"brief": "prompt"}
	w.emit(1e6)
	w.wait(5 * time.Second)
	w.programs["other"] = "prompt"
	w.emit(0)
	w.wait(30 * time.Second)
	if got, half := w.resultsOf("other"), 6*30; got < half*3/4 {
		t.Errorf("half of the slots would give it %d results, and it has %d", half, got)
	}
}

// BenchmarkOwners times one Step of a keeper whose 200 slots are all wanted.
func BenchmarkOwners(b *testing.B) {
	for _, owners := range []int{3, 900} {
		b.Run(fmt.Sprint(owners), func(b *testing.B) {
			c := newContest(b, 200, party{owners, 1, 1, 2 * time.Second}, party{1, 1, owners / 3, 2 * time.Second})
			parts, use := c.play(30 * time.Second)
			for b.Loop() {
				c.keepers[0].Step(c.now, c.keepers[0].self)
			}
			b.ReportMetric(parts[1], "of-a-quarter")
			b.ReportMetric(use, "use")
		})
	}
}
