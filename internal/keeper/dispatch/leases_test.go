package dispatch

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// logNormal gives each frame a work time of its own, the same on every attempt.
func logNormal(mean time.Duration, sigma float64) func(*process, work.Lease) (time.Duration, work.State) {
	random, drawn := rand.New(rand.NewPCG(1, 2)), map[frame.Key]time.Duration{}
	return func(_ *process, l work.Lease) (time.Duration, work.State) {
		if drawn[l.Key] == 0 {
			drawn[l.Key] = time.Duration(float64(mean) * math.Exp(sigma*random.NormFloat64()-sigma*sigma/2))
		}
		return drawn[l.Key], work.Finished
	}
}

// drillWorld has the shape of scenarios/steady.yaml.
func drillWorld(t *testing.T) *world {
	w := newWorld(t, 12, 3, 10)
	w.program = logNormal(2*time.Second, 0.3)
	return w
}

func TestSteadyRunWastesNothingAndLeavesNothingBehind(t *testing.T) {
	w := drillWorld(t)
	w.detect(60)
	w.settle(10 * time.Second)
	w.expectWaste(0)
	w.expectWorstWait(time.Second)

	lost := 0
	for _, k := range w.keepers {
		lost += k.Counts().ClaimsLost
	}
	if t.Logf("%d claims were lost", lost); lost > len(w.results) {
		t.Errorf("more keepers than one a site race for a frame")
	}

	w.wait(2 * forgetAfter)
	for _, k := range w.keepers {
		if c := k.Counts(); len(k.series)+len(k.passes)+c.Busy+c.Uncommitted > 0 || c.Slots != 10 {
			t.Errorf("%d series and %d passes are left, and %+v", len(k.series), len(k.passes), c)
		}
	}
}

func TestWidelySpreadWorkGetsFewSpeculativeAttempts(t *testing.T) {
	w := drillWorld(t)
	w.program = logNormal(2*time.Second, 1)
	w.detect(120)
	w.settle(2 * time.Minute)
	w.expectWaste(len(w.results) / 100)
}

func TestFramesDoNotWaitForAKeeperWithoutWorkers(t *testing.T) {
	w := newWorld(t, 12, 3, 0)
	w.hire(w.keepers[4], 40)
	w.detect(10)
	w.settle(5 * time.Second)
	w.expectWorstWait(patience + 3*ledgerTrip)
}

func TestASiteGoesDarkWithLeasesInHand(t *testing.T) {
	w := drillWorld(t)
	w.detect(20)
	for _, k := range w.keepers[3:] {
		w.darken(k)
	}
	w.detect(60)
	w.settle(10 * time.Second)
	w.expectWorstWait(8 * time.Second)
	w.expectWaste(30)

	for _, k := range w.keepers[3:] {
		if c := k.Counts(); c.Uncommitted+c.Busy > 0 {
			t.Errorf("a keeper still holds outputs of frames that have results: %+v", c)
		}
	}
}

func TestFinishedOutputsOutlastALedgerOutage(t *testing.T) {
	w := drillWorld(t)
	w.detect(5)
	for _, k := range w.keepers {
		w.darken(k)
	}
	w.detect(20)
	for _, k := range w.keepers {
		k.self.Ledger = true
	}
	w.settle(30 * time.Second)
	w.expectWaste(3) // where one keeper's new claim beat another's old output to the ledger
}

func TestHalfTheWorkersPauseAndWake(t *testing.T) {
	w := drillWorld(t)
	w.detect(10)
	for _, silent := range []bool{true, false} {
		for i, p := range w.workers {
			p.silent = silent && i%2 == 0
		}
		w.detect(20)
	}
	w.settle(10 * time.Second)
	w.expectWorstWait(7 * time.Second)
	w.expectWaste(30)
}

func TestAKeeperThatWakesExpiresNobody(t *testing.T) {
	w := newWorld(t, 4, 1, 2)
	w.program = logNormal(30*time.Second, 0)
	w.emit(1)
	w.wait(time.Second)
	w.keepers[0].frozen, w.keepers[1].frozen = true, true
	w.wait(20 * time.Second)
	for _, k := range w.keepers {
		k.frozen = false
		w.carryOut(k, k.Step(w.now, k.self)) // before any worker is heard
		if expired := k.Counts().Ended[work.Expired]; expired > 0 {
			t.Errorf("%d leases expired", expired)
		}
	}
	w.settle(10 * time.Second)
	w.expectWaste(0)
}

func TestWorkersCarryTheirLeasesFromADeadKeeper(t *testing.T) {
	w := newWorld(t, 12, 2, 10)
	w.program = logNormal(10*time.Second, 0.3)
	w.detect(2)
	dead, heir := w.keepers[2], w.keepers[3] // the heir steps last, and so loses any fair race
	dead.frozen = true
	w.darken(dead)
	for _, p := range w.workers {
		if p.keeper == dead {
			p.keeper = heir
		}
	}
	w.settle(20 * time.Second)
	w.expectWaste(0)
	if heir.Counts().Adopted == 0 {
		t.Error("the story is void: no lease was carried")
	}
}

func TestAWorkerMovesBetweenLiveKeepers(t *testing.T) {
	w := newWorld(t, 6, 2, 0)
	w.program = logNormal(10*time.Second, 0)
	p := w.hire(w.keepers[2], 6)
	w.detect(1)
	w.hire(w.keepers[0], 6)
	w.hire(w.keepers[2], 6)

	p.keeper = w.keepers[3]
	w.poll(p)
	farewell := p.heartbeat()
	farewell.Slots, farewell.Moved = 0, true
	w.keepers[2].Hear(w.now, p.id, farewell)
	w.settle(10 * time.Second)
	w.expectWaste(0)
}

// F13 in journal/verification.md. A keeper that has restarted hears a farewell from a worker that it never had.
func TestAWorkerReturnsToItsRestartedKeeper(t *testing.T) {
	w := newWorld(t, 6, 3, 0)
	w.program = logNormal(10*time.Second, 0)
	dead, other, restarted := w.keepers[3], w.keepers[4], w.keepers[5]
	p := w.hire(dead, 6)
	w.detect(1)
	dead.frozen = true
	w.darken(dead)

	for _, move := range [][2]*keeper{{restarted, other}, {other, restarted}} {
		p.keeper = move[1]
		w.poll(p)
		farewell := p.heartbeat()
		farewell.Slots, farewell.Moved = 0, true
		move[0].Hear(w.now, p.id, farewell)
		w.wait(timing.WorkerBeat)
	}
	w.settle(20 * time.Second)
	w.expectWaste(0)
}

func TestAFinishedLeaseIsCommittedByAKeeperThatLacksTheClaim(t *testing.T) {
	w := newWorld(t, 1, 2, 0)
	p := w.hire(w.keepers[0], 1)
	w.detect(1)
	w.hire(w.keepers[0], 1)
	p.silent = true
	w.wait(3 * timing.WorkerBeat / 2)
	p.keeper, p.silent = w.keepers[1], false
	w.settle(timing.WorkerBeat)
	w.expectWaste(0)
}

func TestLeasesHandedBackAreGivenOutAtOnce(t *testing.T) {
	w := newWorld(t, 1, 1, 2)
	w.detect(1)
	leaver := w.triedBy(prompt("s000", 0))[0]
	leaver.slots = 0
	clear(leaver.held)
	w.poll(leaver)
	w.wait(2 * moment)
	if tried := w.triedBy(prompt("s000", 0)); len(tried) != 2 || tried[1] == leaver {
		t.Fatalf("the frame has had %d attempts", len(tried))
	}
}

func TestAClaimWonUnawaresIsGivenBack(t *testing.T) {
	w := newWorld(t, 1, 1, 0)
	only := w.hire(w.keepers[0], 1)
	w.deaf = true
	w.emit(1)
	w.wait(ledgerTrip + 5*moment)
	w.deaf, only.slots = false, 0
	w.poll(only)
	w.hire(w.keepers[1], 1)
	w.settle(10 * time.Second)
}

func TestOldestFirstAcrossStreamsFromABacklogOfMillions(t *testing.T) {
	w := newWorld(t, 4, 1, 0)
	w.hire(w.keepers[0], 3)
	w.emit(5_000_000)
	w.wait(time.Minute)
	for i, s := range w.starts {
		if lag := int(s.Key.N) - i/4; lag < -3 || lag > 3 {
			t.Fatalf("attempt %d was at %s", i, s.Key)
		}
	}
	if items := w.keepers[0].passes[0].items; len(w.starts) < 80 || items > 6 {
		t.Errorf("%d attempts, with %d frames taken up", len(w.starts), items)
	}
}

func TestALaterPassUsesWhatThePromptPassLeaves(t *testing.T) {
	w := drillWorld(t)
	w.detect(60)
	w.programs["again"] = "prompt"
	w.changedAll("again")
	w.detect(55)
	for n := range uint32(60) {
		if _, done := w.results[prompt("s000", n).InPass("again")]; !done {
			t.Fatalf("the later pass has not reached frame %d within a drill's deadline", n)
		}
	}
	w.settle(time.Minute)
	w.expectWorstWait(2 * time.Second)
	w.expectWaste(0)
}

func TestABrokenPassIsFoundOutBehindAnotherPassesBacklog(t *testing.T) {
	for _, workers := range []int{1, 4} {
		w := newWorld(t, 4, 1, workers)
		w.failWhen(work.Failed, func(_ *process, key frame.Key) bool { return key.Pass == "bad" })
		w.programs = map[string]string{"again": "prompt"}
		w.emit(1000)
		w.wait(10 * time.Second)
		w.programs["bad"] = "prompt"
		w.changedAll("bad")
		w.wait(20 * time.Second)
		for _, k := range w.keepers {
			if why := k.Stalled()[PassID{1, "bad"}]; !strings.Contains(why, "it broke") {
				t.Errorf("with %d workers, stalled: %q", workers, why)
			}
		}
	}
}

func TestLaterPassesShareTheSlotsHoweverLongTheirFramesTake(t *testing.T) {
	w := newWorld(t, 4, 1, 6)
	takes := map[string]time.Duration{"a": 20 * time.Second, "b": 2 * time.Second, "c": 5 * time.Second}
	w.program = func(_ *process, l work.Lease) (time.Duration, work.State) { return takes[l.Key.Pass], work.Finished }
	w.programs = map[string]string{"a": "prompt"}
	w.emit(1000)
	w.wait(time.Second)
	w.programs["b"], w.programs["c"] = "prompt", "prompt"
	w.emit(0)
	w.wait(5 * time.Minute)
	used := map[string]time.Duration{}
	for key := range w.results {
		used[key.Pass] += takes[key.Pass]
	}
	for pass := range takes {
		if share := used[pass].Minutes() / 5 / float64(len(w.workers)); share < 0.25 {
			t.Errorf("pass %s had %.2f of the slots", pass, share)
		}
	}
}

func TestThePromptPassEvictsALaterPassWithLongFrames(t *testing.T) {
	w := newWorld(t, 4, 1, 2)
	w.program = func(_ *process, l work.Lease) (time.Duration, work.State) {
		if l.Key.Pass != frame.Prompt {
			return 10 * time.Minute, work.Finished
		}
		return time.Second, work.Finished
	}
	w.detect(1)
	w.programs["slow"] = "prompt"
	w.changedAll("slow")
	w.wait(10 * time.Second)
	w.emit(1)
	w.wait(10 * time.Second)
	if len(w.results) != 8 {
		t.Errorf("%d of 8 prompt frames have a result", len(w.results))
	}
}

func TestAWorkerIsOfferedOnlyProgramsThatItHas(t *testing.T) {
	w := newWorld(t, 3, 1, 3)
	w.programs["special"] = "rare"
	w.detect(10)
	if why := w.keepers[0].Stalled()[PassID{1, "special"}]; why != `no worker has program "rare"` {
		t.Errorf("stalled: %q", why)
	}
	w.workers[0].programs = map[string]string{"rare": "v1"}
	w.settle(2 * time.Minute)
	for _, s := range w.starts {
		if s.Key.Pass == "special" && s.by != w.workers[0] {
			t.Fatalf("%s was given to %s", s.Key, s.by.id)
		}
	}
}

func TestAWorkerCannotSpeakForAnother(t *testing.T) {
	w := newWorld(t, 1, 1, 2)
	w.detect(1)
	s := w.starts[0]
	thief := w.hire(s.by.keeper, 1)
	thief.id.Node = s.by.id.Node // the same certificate
	thief.held[s.Attempt] = &work.Report{Lease: s.Lease, State: work.Finished, Sum: frame.Sum{1}}
	future := work.Lease{Attempt: thief.id.Process + "-k0-1", Key: prompt("s000", 99)}
	thief.held[future.Attempt] = &work.Report{Lease: future, State: work.Finished, Sum: frame.Sum{1}}
	w.settle(5 * time.Second)
	if len(w.results) != 1 || w.results[s.Key].Worker != s.by.id {
		t.Errorf("results: %+v", w.results)
	}
}

func TestAWorkerCannotReportWhatItWasNeverLeased(t *testing.T) {
	for name, forge := range map[string]func(own *work.Lease, other frame.Key){
		"a lease that it made up":      func(l *work.Lease, other frame.Key) { *l = work.Lease{Attempt: l.Attempt + "0", Key: other} },
		"its lease, for another frame": func(l *work.Lease, other frame.Key) { l.Key = other },
	} {
		w := newWorld(t, 2, 2, 0)
		w.program = logNormal(10*time.Second, 0)
		rogue := w.hire(w.keepers[0], 1)
		w.detect(1)
		w.hire(w.keepers[0], 1)
		w.wait(2 * time.Second)
		lease, honest := w.starts[0].Lease, w.starts[1]
		forge(&lease, honest.Key)
		rogue.keeper, rogue.slots = w.keepers[1], 0
		rogue.held = map[string]*work.Report{lease.Attempt: {Lease: lease, State: work.Finished, Sum: frame.Sum{1}}}
		w.settle(time.Minute)
		if r := w.results[honest.Key]; r.Worker != honest.by.id {
			t.Errorf("%s won with %s", r.Worker, name)
		}
	}
}

func TestAnOvertakenHeartbeatIsIgnored(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	old := []work.Heartbeat{w.workers[0].heartbeat(), w.workers[1].heartbeat()}
	w.detect(1)
	for i, p := range w.workers {
		if p.keeper.Hear(w.now, p.id, old[i]) {
			t.Error("it was taken as current")
		}
	}
	w.settle(5 * time.Second)
	w.expectWaste(0)
}

func TestDeletingARunStopsItsAttempts(t *testing.T) {
	w := newWorld(t, 4, 1, 2)
	w.detect(1)
	delete(w.programs, frame.Prompt)
	w.changedAll(frame.Prompt)
	w.wait(2 * moment)
	if len(w.starts) != 4 || slices.ContainsFunc(w.workers, func(p *process) bool { return len(p.held) > 0 }) {
		t.Errorf("of %d attempts, some go on", len(w.starts))
	}
}
