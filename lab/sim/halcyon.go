package sim

import (
	"math/rand/v2"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

// faultAt is when the three failures begin: the cluster is in its stride by then.
const faultAt = time.Minute

// Halcyon is the experiment at its true size, 12 GB a second, with no fault.
func Halcyon(link float64, length time.Duration) Setup {
	return Setup{
		Seed: 1, Buffers: 80, Streams: 240, Stores: 16, Keepers: 1, Workers: 100, Slots: 30,
		Frames: uint32(length / period), FrameSize: 50e6, Work: 10 * time.Second, Buffer: 90 * time.Second, Link: link,
		PinShare: 0.25, Deadline: 15 * time.Minute, StoreGrace: 10 * time.Minute, Packing: results.ProductionLimits,
		Settle: length, Poll: time.Second,
	}
}

// Part is a setup with one stream in so many, and so that part of the data, the links
// and the workers. Frames, buffers and times stay as they are.
func (s Setup) Part(n int) Setup {
	slots := s.Workers * s.Slots / n
	s.Buffers, s.Streams, s.Workers, s.Stores = s.Buffers/n, s.Streams/n, max(s.Workers/n, 2), max(s.Stores/n, 3)
	s.Slots = (slots + s.Workers - 1) / s.Workers
	return s
}

// Outage is Halcyon with Corbel's link at a share of itself for a while, or dark
// if that is 0. The run goes on until the debt can have been repaid, or for its ten hours.
func Outage(link, share float64, length time.Duration) Setup {
	const live = 1 + 0.5/outputShare
	repay := time.Duration(float64(length) * max(0, live-link*share) / (link - live))
	s := Halcyon(link, min(faultAt+length+repay*5/4+time.Minute, 10*time.Hour))
	s.Faults = []Fault{{At: faultAt, For: length, Kind: Sag, Location: Sites[1], To: share}}
	if share == 0 {
		s.Faults[0].Kind = Cut
	}
	return s
}

// Preemption adds that a share of the workers is killed each hour, without
// warning and at random moments. Each is back after a minute.
func Preemption(s Setup, share float64) Setup {
	length := time.Duration(s.Frames) * period
	rng := rand.New(rand.NewPCG(s.Seed, 0))
	for range int(share*float64(2*s.Workers)*length.Hours() + 0.5) {
		s.Faults = append(s.Faults, Fault{
			At: seconds(rng, faultAt.Seconds(), length.Seconds()), For: time.Minute,
			Kind: PowerLoss, Location: pick(rng, Sites[:]), Role: cluster.Worker, Index: []int{rng.IntN(s.Workers)},
		})
	}
	return s
}
