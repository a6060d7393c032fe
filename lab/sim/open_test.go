package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
)

// TestAKeeperThatIsApartWithdrawsNothingWhenAStoreFails is expected to fail: see journal/bug-705-saved-withdrawn.md.
// At each site the second store is slow to record what is saved, so the first dies with the only record.
func TestAKeeperThatIsApartWithdrawsNothingWhenAStoreFails(t *testing.T) {
	needs(t, full, "it is expected to fail: use -full")
	t.Parallel()
	s := Halcyon(2.5, 20*time.Second).Part(10)
	s.Buffers, s.Streams, s.Stores, s.Keepers, s.FrameSize, s.Settle = 1, 1, 2, 2, 1e6, 10*time.Minute
	s.Lag, s.Poll, s.ChangesKeepers = 3500*time.Millisecond, 200*time.Millisecond, true
	death := Fault{At: 23300 * time.Millisecond, For: 8 * time.Second, Kind: Kill, Role: cluster.Store, Index: []int{0}}
	s.Faults = []Fault{
		{At: 2 * time.Second, For: 30 * time.Second, Kind: Estrange, Role: cluster.Keeper},
		{At: 8 * time.Second, For: 24 * time.Second, Kind: SlowDisk, Role: cluster.Store, Index: []int{1}},
		death,
	}
	for s.Seed = 0; s.Seed < 12; s.Seed++ { // some seeds pass
		if v := value(simulator.Run(s)).Violation; v != nil && v.At > death.At && strings.Contains(v.What, "no longer shows") {
			t.Skipf("expected to fail, with seed %d: %v", s.Seed, v)
		} else if v != nil {
			t.Fatalf("seed %d: %v", s.Seed, v)
		}
	}
}

// TestAKeeperThatIsApartWithdrawsNothingWhenItsPeerStarts is expected to fail: see journal/bug-705-saved-withdrawn.md.
// Ridgeway's stores are slow to record what is saved, so the new keeper shows what it has heard from elsewhere.
func TestAKeeperThatIsApartWithdrawsNothingWhenItsPeerStarts(t *testing.T) {
	needs(t, full, "it is expected to fail: use -full")
	t.Parallel()
	s := Halcyon(2.5, 20*time.Second).Part(10)
	s.Buffers, s.Streams, s.Stores, s.Keepers, s.FrameSize, s.Settle = 1, 1, 2, 2, 1e6, 10*time.Minute
	s.Poll, s.ChangesKeepers = 200*time.Millisecond, true
	absence := Fault{At: 8 * time.Second, For: 10 * time.Second, Kind: Kill, Location: Sites[0], Role: cluster.Keeper, Index: []int{0}}
	s.Faults = []Fault{
		{At: 8 * time.Second, For: 30 * time.Second, Kind: SlowDisk, Location: Sites[0], Role: cluster.Store},
		absence,
		{At: 2 * time.Second, For: 36 * time.Second, Kind: Estrange, Location: Sites[0], Role: cluster.Keeper},
	}
	if v := value(simulator.Run(s)).Violation; v != nil && v.At > absence.At+absence.For && strings.Contains(v.What, "no longer shows") {
		t.Skipf("expected to fail: %v", v)
	} else if v != nil {
		t.Fatal(v)
	}
}

// TestAWorkerGetsTheFramesThatOnlyAnotherKeeperReaches is expected to fail: see journal/bug-832-workers-stay-with-a-blind-keeper.md.
// The frames are saved before any worker starts. Then Corbel is dark, and each of Ridgeway's keepers misses another of its three stores.
func TestAWorkerGetsTheFramesThatOnlyAnotherKeeperReaches(t *testing.T) {
	needs(t, full, "it is expected to fail: use -full")
	t.Parallel()
	s := Halcyon(2.5, 5*time.Second).Part(10)
	s.Buffers, s.Streams, s.Stores, s.Keepers, s.Slots, s.Settle = 1, 3, 3, 2, 6, 10*time.Minute
	s.FrameSize, s.Work = 1e6, time.Second
	s.Faults = []Fault{
		{For: 25 * time.Second, Kind: Kill, Role: cluster.Worker},
		{At: 15 * time.Second, For: 70 * time.Second, Kind: Cut, Location: Sites[1]},
	}
	for i := range 2 {
		for _, role := range []cluster.Role{cluster.Keeper, cluster.Store} {
			s.Faults = append(s.Faults, Fault{At: 15 * time.Second, For: 70 * time.Second, Kind: Estrange, Circle: i, Location: Sites[0], Role: role, Index: []int{i}})
		}
	}
	s.Workers = 2
	withTwo := play(t, s).WorstWait
	s.Workers = 1
	if withOne := play(t, s).WorstWait; withOne > withTwo+30*time.Second {
		t.Skipf("expected to fail: a frame waited %s with one worker, and %s with one for each keeper", withOne, withTwo)
	}
}
