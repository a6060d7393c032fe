package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// withParity has enough stores for parity, and the second site dark from the start until the frames have ended.
func withParity(seed uint64, hold cluster.Hold, frames uint32) Setup {
	s := Random(seed)
	s.Hold, s.Frames, s.Stores, s.Keepers, s.Buffers, s.Streams = hold, frames, 7, 1, 1, 2
	s.FrameSize, s.RealBytes, s.Link, s.Poll = 4e6, false, 2.5, 500*time.Millisecond
	s.Slots, s.Buffer = 6, 20*time.Second
	s.Faults = []Fault{{At: 3 * time.Second, For: closeOf(frames) + 5*time.Second, Kind: Cut, Location: Sites[1]}}
	return s
}

func wipeStores(at, lasts time.Duration, index ...int) Fault {
	return Fault{At: at, For: lasts, Kind: Wipe, Location: Sites[0], Role: cluster.Store, Index: index}
}

// Each wipe is played only if the last one has been mended, so this also bounds the time that that takes.
func TestStoresAreDestroyedInTurnDuringAnOutage(t *testing.T) {
	t.Parallel()
	s := withParity(1+*from, cluster.HoldByParity, 55)
	for i := range 3 {
		s.Faults = append(s.Faults, wipeStores(time.Duration(22+16*i)*time.Second, 5*time.Second, i))
	}
	if f := play(t, s).Figures; f.Damages != 3 || f.Rebuilt < 10 || f.Destroyed+f.Refused > 0 {
		t.Errorf("%d stores destroyed; %d frames rebuilt, %d lost, %d refused",
			f.Damages, f.Rebuilt, f.Destroyed, f.Refused)
	}
}

// With one parity, that is outside the fault model. Frames are then lost, and must have their records.
func TestTwoStoresAreDestroyedAtOnceDuringAnOutage(t *testing.T) {
	t.Parallel()
	for hold, loses := range map[cluster.Hold]bool{cluster.HoldByTwoParities: false, cluster.HoldByParity: true} {
		t.Run(string(hold), func(t *testing.T) {
			t.Parallel()
			s := withParity(1+*from, hold, 35)
			s.Faults = append(s.Faults, wipeStores(30*time.Second, 5*time.Second, 0, 1))
			if f := play(t, s).Figures; f.Destroyed > 0 != loses || !loses && f.Rebuilt < 5 {
				t.Errorf("%d frames were rebuilt, and %d lost", f.Rebuilt, f.Destroyed)
			}
		})
	}
}

// parityFaults harms the stores of a site that is alone, beside random faults of any kind.
func parityFaults(seed uint64) Setup {
	rng := rand.New(rand.NewPCG(seed, 13))
	hold := pick(rng, []cluster.Hold{cluster.HoldByParity, cluster.HoldByParity, cluster.HoldByTwoParities})
	s := withParity(seed, hold, 40)
	s.Stores, s.Disks = 7+rng.IntN(2), 1+rng.IntN(2)
	if seed%4 == 3 { // copies and parities take turns
		s.Hold, s.DiskSpeed = cluster.HoldAuto, [2]float64{2.2, 2.2}
	}
	s.Faults[0].For = seconds(rng, 25, 60)
	for range 1 + rng.IntN(4) {
		f := wipeStores(seconds(rng, 15, 55), seconds(rng, 0.5, 25), rng.IntN(s.Stores))
		f.Kind = pick(rng, []Kind{
			Wipe, Wipe, Wipe, Wipe, Rollback, Corrupt, PowerLoss, Pause, FailDisk, HangDisk, FillDisk,
		})
		f.Age, f.Disk = seconds(rng, 1, 30), rng.IntN(s.Disks)
		s.Faults = append(s.Faults, f)
	}
	for range rng.IntN(4) {
		s.Faults = append(s.Faults, s.randomFault(rng))
	}
	return s
}

func TestParity(t *testing.T) {
	t.Parallel()
	played, _ := playSeeds(t, parityFaults, 40)
	grouped, rebuilt := 0, 0
	for _, o := range played {
		grouped, rebuilt = grouped+o.Grouped, rebuilt+o.Rebuilt
	}
	t.Logf("%d frames had parities, and %d that had no copy left were rebuilt", grouped, rebuilt)
	if len(played) >= 40 && rebuilt < len(played) {
		t.Error("too little happened to prove anything")
	}
}

// These are the other tests' schedules, with their commands and changes of the map, on sites that make parities.
func TestParityBesideAnySchedule(t *testing.T) {
	t.Parallel()
	playSeeds(t, func(seed uint64) Setup {
		kinds := []func(uint64) Setup{Operated, Reshaped, Failover, Operated, BadDisks, Random}
		s := kinds[seed%uint64(len(kinds))](seed)
		s.Stores, s.Hold, s.FrameSize, s.RealBytes, s.Link = 7, cluster.HoldByParity, 1e6, false, 2.5
		s.PinShare, s.Poll = min(s.PinShare, 0.1), 500*time.Millisecond
		dark := Fault{At: 4 * time.Second, For: 30 * time.Second, Kind: Cut, Location: Sites[seed/6%2]}
		s.Faults = append(s.Faults, dark)
		return s
	}, 24)
}

// Second copies would need disks of 2.1 times the data rate. Once the other site is back, parities must stop too.
func TestThinDisksOutlastAnOutage(t *testing.T) {
	needs(t, full, takesAMinute)
	t.Parallel()
	s := point("story=dark,stores=10,disk=1.5,link=2,skew=0.5,buffer=20,outage=80,recovers=30,after=65").setup()
	s.Seed += *from
	if f := play(t, s).Figures; f.Refused > 0 || f.ParityShare > 0.25 {
		t.Errorf("%d frames are refused, and parities are %.2f of their frames", f.Refused, f.ParityShare)
	}
}

// Eight large frames of one stream come one after another, and each waits only five seconds for its group.
// lab/e2e must send them all at once, since a busy machine can take longer than that for two.
func TestLargeFramesThatComeInTurnShareAParity(t *testing.T) {
	t.Parallel()
	played, _ := playSeeds(t, func(seed uint64) Setup {
		s := Halcyon(2.5, 8*period).Part(80)
		s.Seed, s.Streams, s.Stores, s.Hold, s.PinShare, s.Settle = seed, 1, 6, cluster.HoldByParity, 0, 3*time.Minute
		s.Faults = []Fault{
			{For: time.Minute, Kind: Kill, Location: Sites[1], Role: cluster.Store},
			wipeStores(30*time.Second, 5*time.Second, int(seed%6)),
		}
		return s
	}, 6)
	rebuilt := 0
	for i, f := range played {
		rebuilt += f.Rebuilt
		used := 2 - float64(f.Grouped)/float64(f.Taken)*(1-f.ParityShare) // a frame with no parity has a second copy
		if f.Taken != 8 || f.Destroyed > 0 || used > 1.8 {
			t.Errorf("play %d took %d frames, lost %d, and stored %.2f times their bytes",
				i, f.Taken, f.Destroyed, used)
		}
	}
	if rebuilt == 0 {
		t.Error("no frame was rebuilt")
	}
}
