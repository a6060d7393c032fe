package sim

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Corbel returns owing frames of every stream, while two of its three keepers cannot reach each other.
func TestKeepersThatAreApartLeaveNoStreamOut(t *testing.T) {
	t.Parallel()
	setup := Halcyon(2.5, 30*time.Second).Part(10)
	setup.Buffers, setup.Streams, setup.Stores, setup.Keepers, setup.Settle = 1, 6, 2, 3, 10*time.Minute
	setup.FrameSize, setup.Buffer = 1e6, 20*time.Second
	setup.Faults = []Fault{
		{At: 5 * time.Second, For: 30 * time.Second, Kind: Cut, Location: Sites[1]},
		{At: 5 * time.Second, For: 2 * time.Minute, Kind: Estrange, Location: Sites[1], Role: cluster.Keeper, Index: []int{1, 2}},
	}
	if f := measure(t, setup); f.PeakHeld == 0 || f.CatchUp == 0 || f.CatchUp > time.Minute {
		t.Errorf("with %d frames held, Corbel took %s to catch up", f.PeakHeld, f.CatchUp)
	}
}

// The only worker in reach begins with Ridgeway's first keeper, which then loses its route to the stores.
func TestWorkersLeaveAKeeperThatReachesNoStore(t *testing.T) {
	t.Parallel()
	setup := Halcyon(2.5, 20*time.Second).Part(10)
	setup.Buffers, setup.Streams, setup.Stores, setup.Keepers, setup.Workers, setup.Settle = 1, 1, 2, 2, 1, 10*time.Minute
	setup.FrameSize, setup.Work = 1e6, time.Second
	setup.Faults = []Fault{
		{At: time.Second, For: 97 * time.Second, Kind: Isolate, Location: Sites[1], Role: cluster.Worker},
		{At: 8 * time.Second, For: 90 * time.Second, Kind: Estrange, Location: Sites[0], Role: cluster.Store},
		{At: 8 * time.Second, For: 90 * time.Second, Kind: Estrange, Location: Sites[0], Role: cluster.Keeper, Index: []int{0}},
	}
	if f := measure(t, setup); f.WorstWait > 45*time.Second {
		t.Errorf("a frame waited %s for its result", f.WorstWait)
	}
}

// Bug 509.
func TestANewClusterGivesResultsWithOneMachineDown(t *testing.T) {
	t.Parallel()
	for name, down := range map[string]Fault{
		"the first keeper": {Location: Sites[0], Role: cluster.Keeper},
		"a store":          {Location: Sites[1], Role: cluster.Store},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			setup := Halcyon(2.5, 20*time.Second).Part(10)
			setup.Buffers, setup.Streams, setup.Stores, setup.Keepers, setup.Settle = 1, 2, 2, 2, 10*time.Minute
			setup.FrameSize, setup.Work = 1e6, time.Second
			down.For, down.Kind, down.Index = 90*time.Second, PowerLoss, []int{0}
			setup.Faults = []Fault{down}
			if f := measure(t, setup); f.WorstWait > 40*time.Second {
				t.Errorf("a frame waited %s for its result", f.WorstWait)
			}
		})
	}
}

// Bug 893. The first proposal finds no quorum, since a store that has been heard is away just then.
func TestANewClusterGivesResultsThoughAStoreMissedTheFirstProposal(t *testing.T) {
	t.Parallel()
	setup := Halcyon(2.5, 40*time.Second).Part(10)
	setup.Buffers, setup.Streams, setup.Stores, setup.Keepers, setup.Settle = 2, 2, 2, 1, 10*time.Minute
	setup.FrameSize, setup.Work = 1e6, time.Second
	setup.Faults = []Fault{
		{For: 100 * time.Second, Kind: PowerLoss, Location: cluster.Readout, Role: cluster.Buffer, Index: []int{1}},
		{For: 15 * time.Second, Kind: PowerLoss, Location: Sites[0], Role: cluster.Store},
		{At: 10 * time.Second, For: 20 * time.Second, Kind: PowerLoss, Location: Sites[1], Role: cluster.Store, Index: []int{0}},
	}
	if f := measure(t, setup); f.WorstWait > 70*time.Second {
		t.Errorf("a frame waited %s for its result", f.WorstWait)
	}
}

// waitsBesideBlindKeepers is the worst wait with one worker, and with one for each keeper. The first frames are saved
// before any worker starts. Then Corbel is dark, and each of Ridgeway's keepers misses another of its three stores.
func waitsBesideBlindKeepers(t *testing.T, run time.Duration) (withOne, withTwo time.Duration) {
	s := Halcyon(2.5, run).Part(10)
	s.Buffers, s.Streams, s.Stores, s.Keepers, s.Slots, s.Settle = 1, 3, 3, 2, 6, 10*time.Minute
	s.FrameSize, s.Work = 1e6, time.Second
	s.Faults = []Fault{
		{For: 25 * time.Second, Kind: Kill, Role: cluster.Worker},
		{At: 15 * time.Second, For: 70 * time.Second, Kind: Cut, Location: Sites[1]},
	}
	for i := range 2 {
		for _, role := range []cluster.Role{cluster.Keeper, cluster.Store} {
			s.Faults = append(s.Faults, Fault{
				At: 15 * time.Second, For: 70 * time.Second, Kind: Estrange, Circle: i,
				Location: Sites[0], Role: role, Index: []int{i},
			})
		}
	}
	s.Workers = 2
	withTwo = play(t, s).WorstWait
	s.Workers = 1
	return play(t, s).WorstWait, withTwo
}

// Bug 832.
func TestAWorkerGetsTheFramesThatOnlyAnotherKeeperReaches(t *testing.T) {
	t.Parallel()
	if withOne, withTwo := waitsBesideBlindKeepers(t, 5*time.Second); withOne > withTwo+30*time.Second {
		t.Errorf("a frame waited %s with one worker, and %s with one for each keeper", withOne, withTwo)
	}
}
