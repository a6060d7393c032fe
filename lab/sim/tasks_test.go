package sim

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func TestChains(t *testing.T) {
	t.Parallel()
	played, _ := playSeeds(t, Chained, 60)
	var sum TaskFigures
	for _, o := range played {
		sum.Tasks, sum.Lacking, sum.Incomplete, sum.Replaced = sum.Tasks+o.Tasks, sum.Lacking+o.Lacking, sum.Incomplete+o.Incomplete, sum.Replaced+o.Replaced
	}
	t.Logf("%d tasks: %d lacked an input, %d were incomplete, and %d outputs were replaced", sum.Tasks, sum.Lacking, sum.Incomplete, sum.Replaced)
	if len(played) >= 12 && min(sum.Lacking, sum.Incomplete) == 0 {
		t.Error("too little happened to prove anything")
	}
}

func chainThrough(faults ...Fault) Setup {
	s := Random(1)
	s.Buffers, s.Streams, s.Stores, s.Keepers, s.Slots, s.Frames = 2, 4, 3, 2, 6, 24
	s.FrameSize, s.RealBytes, s.Link, s.Work, s.Buffer, s.PinShare = 1e6, false, 2.5, time.Second, 30*time.Second, 0.9
	s.StoreGrace, s.Faults = 10*time.Minute, faults
	return s.WithChain(2, "never")
}

var (
	deadBuffer = Fault{At: 10 * time.Second, For: 80 * time.Second, Kind: Isolate, Location: cluster.Readout, Role: cluster.Buffer, Index: []int{1}}
	preemption = Fault{At: 14 * time.Second, For: 10 * time.Second, Kind: Preempt, Location: Sites[0], Role: cluster.Worker, Index: []int{0}}
)

func TestAChainIsReadySoonAfterItsRun(t *testing.T) {
	t.Parallel()
	f := play(t, chainThrough()).TaskFigures
	if t.Logf("%+v", f); f.Lacking > 0 || f.SliceWait > 3*time.Second || f.ChainWait > 5*time.Second {
		t.Error("without a fault, no task should lack an input or wait")
	}
}

// The buffer goes on taking frames that nobody knows of, and is away for longer than the deadline.
func TestSlicesAreOnTimeWithADarkSiteADeadBufferAndPreemption(t *testing.T) {
	t.Parallel()
	setup := chainThrough(corbelDark, deadBuffer, preemption)
	f := play(t, setup).TaskFigures
	if t.Logf("%+v", f); f.Incomplete == 0 || f.SliceWait > setup.Deadline/2+3*time.Second {
		t.Error("slices should have gone on within half the deadline, and been called incomplete later")
	}
}

// The first passes' outputs are destroyed before the last pass, which waits for the run's end, has read them.
func TestAChainReadsTheReplacementsOfDestroyedOutputs(t *testing.T) {
	t.Parallel()
	f := play(t, chainThrough(
		Fault{At: 4 * time.Second, For: 16 * time.Second, Kind: Cut, Location: Sites[1]},
		Fault{At: 19 * time.Second, For: time.Second, Kind: Wipe, Location: Sites[0]},
	)).TaskFigures
	if t.Logf("%+v", f); f.Replaced == 0 {
		t.Error("no output was destroyed, so this proves nothing")
	}
}

// Bug 506: the last task waited for the run's end.
func TestASliceIsOnTimeIfTheDetectorStopsInItsMiddle(t *testing.T) {
	t.Parallel()
	setup := chainThrough()
	setup.Frames = 7
	setup = setup.WithChain(4, "never")
	setup.Commands[1].At += 2 * setup.Deadline // the end
	f := play(t, setup).TaskFigures
	if t.Logf("%+v", f); f.SliceWait > setup.Deadline/2 || f.Lacking != 1 || f.Incomplete > 0 {
		t.Error("the last slice alone should have done without a frame, within half the deadline, and be whole once the run has ended")
	}
}

// Bug 508: Corbel never got one buffer's frames, and cannot hear that Ridgeway has them. Ridgeway's workers are back within the deadline.
func TestASiteLeavesTheSlicesThatItLacksToTheOtherWhileTheyAreApart(t *testing.T) {
	t.Parallel()
	setup := chainThrough(
		Fault{At: 5 * time.Second, For: 10 * time.Second, Kind: Kill, Location: Sites[1], Role: cluster.Store},
		Fault{At: 5 * time.Second, For: 50 * time.Second, Kind: Kill, Location: Sites[0], Role: cluster.Worker},
		Fault{At: 14 * time.Second, For: 70 * time.Second, Kind: Cut, Location: Sites[0], Other: Sites[1]},
		Fault{At: 14 * time.Second, For: 70 * time.Second, Kind: Isolate, Location: cluster.Readout, Role: cluster.Buffer, Index: []int{1}},
	)
	setup.Frames = 8
	f := play(t, setup.WithChain(2, "never")).TaskFigures
	if t.Logf("%+v", f); f.Lacking > 0 || f.SliceWait > setup.Deadline {
		t.Error("every slice should have had all its frames, in time")
	}
}
