package dispatch

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

func TestANodesProcessesShareItsSlots(t *testing.T) {
	table := New(Config{MaxSlots: func(string) int { return 5 }, Facts: func(frame.Series) Facts { return Facts{} }})
	now, seq := time.Unix(1e9, 0), uint64(0)
	offer := func(node, process string, slots, want int) {
		t.Helper()
		seq++
		id := WorkerID{Node: node, Process: process}
		table.Hear(now, id, work.Heartbeat{Seq: seq, Slots: slots})
		if got := table.workers[id].slots; got != want {
			t.Errorf("%s offered %d slots and has %d, not %d", id, slots, got, want)
		}
	}
	offer("batch", "a", 3, 3)
	offer("batch", "b", 3, 2)
	offer("batch", "c", 3, 0)
	offer("other", "d", work.MaxSlots, 5)

	offer("batch", "a", 0, 0) // it leaves
	offer("batch", "b", 3, 3)
	offer("batch", "c", 3, 2)

	// A process that was killed holds up its successor only until it has missed a beat.
	for end := now.Add(lateAfter + sweepEvery); !now.After(end); now = now.Add(Tick) {
		table.Step(now, KeeperState{Keepers: 1})
	}
	offer("batch", "e", 5, 5)
	offer("batch", "b", 3, 0)
}

// One key can pose as any number of processes, and each is remembered for some seconds.
func TestForgedReportsAreNotAllRemembered(t *testing.T) {
	table := New(Config{LeaseKey: []byte("key"), MaxSlots: func(string) int { return 1 }})
	id, beat := WorkerID{Node: "thief"}, work.Heartbeat{Seq: 1}
	for i := range 1000 {
		beat.Reports = append(beat.Reports, work.Report{Lease: work.Lease{Attempt: strconv.Itoa(i)}, State: work.Running})
	}
	table.Hear(time.Now(), id, beat)
	if orders, _ := table.Orders(id); len(orders.Drop) == 0 || len(orders.Drop) > 16 {
		t.Errorf("%d forged attempts are to be dropped", len(orders.Drop))
	}
}

func TestAnAttemptCanTakeSeveralSlots(t *testing.T) {
	w := newWorld(t, 4, 1, 0)
	for _, k := range w.keepers {
		k.config.Widths = map[string]int{"prompt": 3}
		w.hire(k, 2)
	}
	w.emit(3)
	w.wait(20 * time.Second)
	if why := w.keepers[0].Stalled()[PassID{1, frame.Prompt}]; len(w.starts) > 0 || !strings.Contains(why, "needs 3 slots") {
		t.Fatalf("with no worker large enough, %d attempts began and the pass says %q", len(w.starts), why)
	}

	w.hire(w.keepers[0], 7)
	w.settle(30 * time.Second)
	most := 0
	for i, s := range w.starts {
		running := 0
		for _, earlier := range w.starts[:i+1] {
			if s.at.Sub(earlier.at) < w.worked[earlier.Attempt] {
				running++
			}
		}
		most = max(most, running)
	}
	if most != 2 {
		t.Errorf("seven slots ran %d attempts of three slots at once", most)
	}
}

// poseAs adds processes that all have one job's credential.
func (w *world) poseAs(job string, processes, slots int) (thieves []*process) {
	for range processes {
		p := w.hire(w.keepers[0], slots)
		p.id.Node, p.id.Job = "batch", job
		thieves = append(thieves, p)
	}
	return thieves
}

func held(processes []*process) (leases int) {
	for _, p := range processes {
		leases += len(p.held)
	}
	return leases
}

func TestOneJobHoldsNoMoreThanAJobsSlots(t *testing.T) {
	const slots = 4
	begin := func() (*world, []*process) {
		w := newWorld(t, 1, 1, 0)
		w.program = func(*process, work.Lease) (time.Duration, work.State) { return time.Hour, work.Finished }
		for _, k := range w.keepers {
			k.config.JobSlots = func(string) int { return slots }
		}
		w.emit(100)
		return w, w.poseAs("thief", 5, 1000)
	}
	t.Run("it asks for more", func(t *testing.T) {
		w, thieves := begin()
		other := w.poseAs("honest", 1, slots)
		w.wait(3 * time.Second)
		if held(thieves) != slots || held(other) != slots {
			t.Errorf("it holds %d leases, and another job %d", held(thieves), held(other))
		}
	})
	t.Run("its processes fall silent, and come back before their leases expire", func(t *testing.T) {
		w, thieves := begin()
		for range 5 {
			w.wait(2 * time.Second)
			for _, p := range thieves {
				w.poll(p)
				p.silent = len(p.held) > 0
			}
			w.wait(lateAfter + 2*sweepEvery)
			for _, p := range thieves {
				w.poll(p)
			}
			w.wait(2 * patience)
			for _, p := range thieves {
				p.silent = false
				w.poll(p)
			}
		}
		if got := held(thieves); got != slots {
			t.Errorf("it holds %d leases", got)
		}
	})
	t.Run("it carries leases to another keeper", func(t *testing.T) {
		w, thieves := begin()
		for _, p := range thieves {
			w.wait(10 * time.Second)
			p.keeper = w.keepers[1]
		}
		w.wait(3 * time.Second)
		if got := held(thieves); got != slots {
			t.Errorf("it holds %d leases", got)
		}
	})
}

func TestOneJobCannotFailAFrameThatAnotherWorkerCouldTry(t *testing.T) {
	w := newWorld(t, 4, 1, 0)
	w.program = logNormal(200*time.Millisecond, 0)
	w.poseAs("thief", 8, 1)
	w.hire(w.keepers[0], 1)
	w.failWhen(work.Failed, func(p *process, key frame.Key) bool { return p.id.Job == "thief" && key.N%3 == 1 })
	w.detect(20)
	w.settle(30 * time.Second)
}

// besideOneSlot has workers of four slots, which a later pass that takes one at a time has filled. The program "wide" takes all four.
func besideOneSlot(t *testing.T, workers int) *world {
	w := newWorld(t, 1, 1, 0)
	for _, k := range w.keepers {
		k.config.Widths = map[string]int{"wide": 4}
		for range workers {
			w.hire(k, 4).programs["wide"] = "v1"
		}
	}
	w.program = logNormal(2*time.Second, 0.5)
	w.programs = map[string]string{"narrow": "prompt"}
	w.emit(100000)
	w.wait(20 * time.Second)
	return w
}

func (w *world) resultsOf(pass string) (count int) {
	for key := range w.results {
		if key.Pass == pass {
			count++
		}
	}
	return count
}

func TestAPassThatTakesSeveralSlotsGetsItsShare(t *testing.T) {
	for _, workers := range []int{1, 2, 5} {
		w := besideOneSlot(t, workers)
		before := w.resultsOf("narrow")
		w.programs["wide"] = "wide"
		w.emit(0)
		w.wait(2 * time.Minute)
		all := 2 * workers * 4 * 60 // the attempts of one slot for which there was time
		narrow, wide := w.resultsOf("narrow")-before, 4*w.resultsOf("wide")
		if narrow < all/8 || wide < all/8 {
			t.Errorf("with %d workers at each keeper and room for %d, the narrow pass had %d and the wide one %d", workers, all, narrow, wide)
		}
	}
}
