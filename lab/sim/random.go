package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

// Random is a small cluster, a short run and a schedule of faults, all drawn from a seed.
func Random(seed uint64) Setup {
	rng := rand.New(rand.NewPCG(seed, 0))
	s := Setup{
		Seed: seed, Buffers: 1 + rng.IntN(2), Stores: 2 + rng.IntN(3), Keepers: 1 + rng.IntN(2), Workers: 2,
		Frames: 30 + rng.Uint32N(40), FrameSize: pick(rng, []int64{1e5, 1e6, 50e6}), Skew: rng.Float64(),
		Work: seconds(rng, 0.2, 3), Buffer: seconds(rng, 12, 30), Link: pick(rng, []float64{1.2, 1.5, 2.5}),
		PinShare: pick(rng, []float64{0, 0.1, 0.25, 0.25, 0.5}), Deadline: time.Minute,
		StoreGrace: pick(rng, []time.Duration{8 * time.Second, 10 * time.Minute}),
		Packing:    results.Limits{Pack: 32 + rng.IntN(64), Index: 2, Recent: rng.IntN(128), Idle: 10 * time.Second},
		Settle:     3 * time.Minute, Poll: pick(rng, []time.Duration{50 * time.Millisecond, 200 * time.Millisecond}),
	}
	s.RealBytes = s.FrameSize == 1e5
	s.Streams = s.Buffers + rng.IntN(2)
	s.Slots = 1 + int(float64(s.Streams)*s.Work.Seconds()*0.7) // one site alone can keep up
	for range 1 + rng.IntN(10) {
		s.Faults = append(s.Faults, s.randomFault(rng))
	}
	return s
}

// BadDisks is Random with several disks in a store, some of which hang or fail.
func BadDisks(seed uint64) Setup {
	s, rng := Random(seed), rand.New(rand.NewPCG(seed, 3))
	s.Disks, s.Faults = 1+rng.IntN(3), s.Faults[:rng.IntN(len(s.Faults))]
	for range 1 + rng.IntN(3) {
		f := Fault{
			At: seconds(rng, 1, closeOf(s.Frames).Seconds()), For: seconds(rng, 1, pick(rng, []float64{8, 20, 40})), Kind: pick(rng, []Kind{HangDisk, FailDisk}),
			Location: pick(rng, Sites[:]), Role: cluster.Store, Index: []int{rng.IntN(s.Stores)}, Disk: rng.IntN(s.Disks),
		}
		if rng.IntN(4) == 0 {
			f.Location, f.Role, f.Index, f.Disk = cluster.Readout, cluster.Buffer, []int{rng.IntN(s.Buffers)}, 0
		}
		s.Faults = append(s.Faults, f)
	}
	return s
}

// SlowDisks is BadDisks with a speed for each site's disks, from little more than the data rate to ample.
func SlowDisks(seed uint64) Setup {
	s, rng := BadDisks(seed), rand.New(rand.NewPCG(seed, 11))
	speeds := []float64{1.3, 1.6, 2, 2.5, 4}
	s.DiskSpeed = [2]float64{pick(rng, speeds), pick(rng, speeds)}
	return s
}

// SlowMachines is Random on unequal machines. Some stores are slow and some uplinks short throughout, speeds vary,
// and machines stall. A few buffers, stores or workers also have a slow link for a while, in the place of some other
// faults.
func SlowMachines(seed uint64) Setup {
	s, rng := Random(seed), rand.New(rand.NewPCG(seed, 13))
	s.Stores, s.Faults = s.Stores+1, s.Faults[:rng.IntN(min(len(s.Faults), 4)+1)]
	s.MachineSpeed = pick(rng, []float64{6, 10, 20})
	s.Uneven = Uneven{
		SlowStores: rng.IntN(2), SlowTo: pick(rng, []float64{0.1, 0.25, 0.5}), Uplink: pick(rng, []float64{0, 3, 5}),
		Noise: pick(rng, []float64{0, 0.3}), Stall: pick(rng, []time.Duration{0, time.Second}), StallEvery: time.Minute,
	}
	for range rng.IntN(s.Buffers + 1) {
		s.Uneven.ShortUplinks = append(s.Uneven.ShortUplinks, pick(rng, []float64{1.1, 1.3, 1.5, 1.9}))
	}
	for range 1 + rng.IntN(3) {
		f := Fault{Kind: SlowLink, At: seconds(rng, 1, closeOf(s.Frames).Seconds())}
		f.For = seconds(rng, 1, pick(rng, []float64{8, 20}))
		f.Location, f.Role, f.Index = pick(rng, Sites[:]), cluster.Store, []int{rng.IntN(s.Stores)}
		f.To = pick(rng, []float64{0.05, 0.3, 0.8, 1.2})
		switch rng.IntN(3) {
		case 0:
			f.Location, f.Role, f.Index = cluster.Readout, cluster.Buffer, []int{rng.IntN(s.Buffers)}
		case 1:
			f.Role, f.Index = cluster.Worker, []int{rng.IntN(s.Workers)}
		}
		s.Faults = append(s.Faults, f)
	}
	return s
}

// LostLedger is Random with the ledger lost once, half the time in a power cut. No store loses
// its disk as well, since the restore could then be refused until the operator accepts a loss.
func LostLedger(seed uint64) Setup {
	s, rng := Random(seed), rand.New(rand.NewPCG(seed, 5))
	s.Faults = slices.DeleteFunc(s.Faults, func(f Fault) bool { return f.Kind == Wipe || f.Kind == Rollback })
	at := seconds(rng, 10, closeOf(s.Frames).Seconds())
	s.Faults = append(s.Faults, Fault{At: at, For: seconds(rng, 1, 8), Kind: LoseLedger})
	if rng.IntN(2) == 0 {
		s.Faults = append(s.Faults, Fault{At: at, For: time.Second, Kind: PowerLoss})
	}
	return s
}

// Restarts is Random with other faults: a site is emptied as everything else restarts, and must withdraw nothing.
// Frames come late or twice, and inventories are held up. Half the time, held frames have been destroyed earlier.
func Restarts(seed uint64) Setup {
	s, rng := Random(seed), rand.New(rand.NewPCG(seed, 2))
	s.Frames, s.Buffer, s.Link, s.StoreGrace, s.Faults = 80, 30*time.Second, 2.5, 10*time.Minute, nil
	s.Strays, s.Repeats, s.Lag, s.Relearns = 0.05, 0.5, pick(rng, []time.Duration{0, 600 * time.Millisecond}), true
	if first := rng.IntN(4); first < 2 {
		s.Faults = []Fault{
			{At: 3 * time.Second, For: 20 * time.Second, Kind: Cut, Location: Sites[first]},
			{At: seconds(rng, 18, 22), For: time.Second, Kind: Wipe, Location: Sites[1-first]},
		}
	}
	at, emptied := seconds(rng, 60, 90), rng.IntN(2)
	s.Faults = append(s.Faults, Fault{At: at, For: 3 * time.Second, Kind: pick(rng, []Kind{Wipe, Rollback}), Location: Sites[emptied], Age: seconds(rng, 1, 30)})
	restart := func(location string, role cluster.Role, count int) {
		for i := range count {
			s.Faults = append(s.Faults, Fault{At: at, For: seconds(rng, 2, 5), Kind: Kill, Location: location, Role: role, Index: []int{i}})
		}
	}
	restart(cluster.Readout, cluster.Buffer, s.Buffers)
	restart(Sites[1-emptied], cluster.Keeper, s.Keepers)
	restart(Sites[1-emptied], cluster.Store, s.Stores)
	if rng.IntN(3) == 0 { // only the buffers can tell it
		s.Faults = append(s.Faults, Fault{At: at, For: 15 * time.Second, Kind: Cut, Location: Sites[1-emptied]})
	}
	return s
}

// Any is a schedule of any of these kinds, which the seed picks. One in four has a limit on the stores' machines.
func Any(seed uint64) Setup {
	kinds := []func(uint64) Setup{Random, Operated, BadDisks, Operated, Restarts, Random, Operated, LostLedger}
	s := kinds[seed%uint64(len(kinds))](seed)
	if seed/uint64(len(kinds))%4 == 0 {
		s.MachineSpeed = pick(rand.New(rand.NewPCG(seed, 12)), []float64{3, 4, 6, 10})
	}
	return s
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

func seconds(rng *rand.Rand, from, to float64) time.Duration {
	return time.Duration((from + (to-from)*rng.Float64()) * float64(time.Second)).Round(time.Millisecond)
}

func (s *Setup) randomFault(rng *rand.Rand) Fault {
	f := Fault{
		At: seconds(rng, 1, closeOf(s.Frames).Seconds()+5), For: seconds(rng, 0.05, pick(rng, []float64{1, 8, 20, 40})),
		Location: pick(rng, Sites[:]),
		Kind: pick(rng, []Kind{
			Kill, Kill, PowerLoss, Pause, Pause, Isolate, FillDisk, SlowDisk, Preempt,
			Cut, Cut, Cut, Sag, Sag, Lossy, NoLedger, Wipe, Wipe, Wipe, Rollback, Rollback, Corrupt,
		}),
	}
	// aim picks one machine with one of the roles or, one time in so many, all that have it.
	aim := func(all int, roles ...cluster.Role) {
		f.Role = pick(rng, roles)
		count := map[cluster.Role]int{cluster.Buffer: s.Buffers, cluster.Store: s.Stores, cluster.Keeper: s.Keepers, cluster.Worker: s.Workers}
		if f.Role == cluster.Buffer {
			f.Location = cluster.Readout
		}
		if rng.IntN(all) > 0 {
			f.Index = []int{rng.IntN(count[f.Role])}
		}
	}
	switch f.Kind {
	case Kill, PowerLoss, Pause, Isolate:
		aim(6, cluster.Buffer, cluster.Store, cluster.Store, cluster.Keeper, cluster.Keeper, cluster.Worker)
		if f.Kind == PowerLoss && f.Index == nil {
			f.Role, f.Location = "", pick(rng, []string{f.Location, ""})
		}
	case FillDisk, SlowDisk, Corrupt, Rollback:
		aim(10, cluster.Buffer, cluster.Store, cluster.Store, cluster.Store)
		f.Age = seconds(rng, 1, 30)
	case Wipe:
		if aim(3, cluster.Buffer, cluster.Store, cluster.Store, cluster.Store); f.Index == nil {
			f.Role = "" // the location is destroyed
		}
	case Preempt:
		aim(3, cluster.Worker)
	case Cut:
		at := rng.IntN(3)
		f.Location, f.Other = locationName(at), pick(rng, []string{"", "", locationName((at + 1) % 3)})
	case Sag:
		f.To = pick(rng, []float64{0.1, 0.4, 0.4, 0.7})
	}
	return f
}
