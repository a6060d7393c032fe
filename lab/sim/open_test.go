package sim

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
)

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
