package sim

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Bug 705.
// At each site the second store is slow to record what is saved, so the first dies with the only record.
func TestAKeeperThatIsApartWithdrawsNothingWhenAStoreFails(t *testing.T) {
	needs(t, full, "it plays twelve seeds: use -full")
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
	for s.Seed = 0; s.Seed < 12; s.Seed++ {
		play(t, s)
	}
}

// Bug 705.
// Ridgeway's stores are slow to record what is saved, so the new keeper shows what it has heard from elsewhere.
func TestAKeeperThatIsApartWithdrawsNothingWhenItsPeerStarts(t *testing.T) {
	t.Parallel()
	s := Halcyon(2.5, 20*time.Second).Part(10)
	s.Buffers, s.Streams, s.Stores, s.Keepers, s.FrameSize, s.Settle = 1, 1, 2, 2, 1e6, 10*time.Minute
	s.Poll, s.ChangesKeepers = 200*time.Millisecond, true
	absence := Fault{
		At: 8 * time.Second, For: 10 * time.Second,
		Kind: Kill, Location: Sites[0], Role: cluster.Keeper, Index: []int{0},
	}
	s.Faults = []Fault{
		{At: 8 * time.Second, For: 30 * time.Second, Kind: SlowDisk, Location: Sites[0], Role: cluster.Store},
		absence,
		{At: 2 * time.Second, For: 36 * time.Second, Kind: Estrange, Location: Sites[0], Role: cluster.Keeper},
	}
	play(t, s)
}
