package sim

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Uneven makes machines unequal, and changes their speeds with time.
// Each machine draws from a generator of its own, so two builds meet the same speeds and stalls under one seed.
type Uneven struct {
	// The first SlowStores of each site's stores have SlowTo of Setup.MachineSpeed, or with SlowDisks of
	// Setup.DiskSpeed.
	SlowStores int
	SlowTo     float64
	SlowDisks  bool
	// Uplink is what a buffer can send, as a multiple of its own streams' rate. With 0 there is no limit.
	// The first buffers have ShortUplinks instead, which Noise leaves alone.
	Uplink       float64
	ShortUplinks []float64
	// Nearby, unless it is 0, is the most that one connection within a site carries, in bytes a second.
	Nearby float64
	// Noise is the sigma of a log-normal factor on each speed, with a mean of 1. It is drawn anew about every
	// noiseLasts.
	Noise float64
	// Each buffer, store and keeper stands still for about Stall, once in StallEvery on average.
	Stall, StallEvery time.Duration
}

const noiseLasts = 8 * time.Second

// slowed reports whether the machine is one of those that Uneven picks out.
func (m *machine) slowed() bool {
	u := m.world.Uneven
	return m.Role == cluster.Store && m.index < u.SlowStores ||
		m.Role == cluster.Buffer && m.index < len(u.ShortUplinks)
}

// share is the machine's own part of the data rate, in bytes a second.
func (m *machine) share() float64 {
	switch w := m.world; m.Role {
	case cluster.Buffer:
		return float64(m.Capacity) * float64(w.weight()) / w.Buffer.Seconds()
	case cluster.Worker:
		return w.rate / float64(len(Sites)*w.Workers)
	default:
		return w.rate / float64(w.Stores)
	}
}

// speed is the bytes a second that a machine now moves. It is infinite if it has no limit.
func (m *machine) speed() float64 {
	w, u, times := m.world, m.world.Uneven, math.Inf(1)
	switch {
	case m.stalled:
		return 0
	case m.Role == cluster.Store && w.MachineSpeed > 0:
		if times = w.MachineSpeed * math.Exp(m.noise); m.slowed() && !u.SlowDisks {
			times *= u.SlowTo
		}
	case m.Role == cluster.Buffer && m.slowed():
		times = u.ShortUplinks[m.index]
	case m.Role == cluster.Buffer && u.Uplink > 0:
		times = u.Uplink * math.Exp(m.noise)
	}
	for _, to := range m.slowLinks {
		times = min(times, to)
	}
	return times * m.share()
}

// vary changes the machines' speeds, and stalls them, for as long as the detector runs.
func (w *world) vary() {
	u := w.Uneven
	slowsALink := slices.ContainsFunc(w.Faults, func(f Fault) bool { return f.Kind == SlowLink })
	w.limitsMachines = w.MachineSpeed > 0 || u.Uplink > 0 || len(u.ShortUplinks) > 0 || slowsALink
	if u.Noise == 0 && u.Stall == 0 {
		return
	}
	for i, m := range w.machines {
		if m.Role == cluster.Worker {
			continue
		}
		noise, stalls := rand.New(rand.NewPCG(w.Seed, uint64(2*i))), rand.New(rand.NewPCG(w.Seed, uint64(2*i+1)))
		go func() {
			for u.Noise > 0 {
				m.noise = u.Noise*noise.NormFloat64() - u.Noise*u.Noise/2
				time.Sleep(time.Duration(float64(noiseLasts) * (0.5 + noise.Float64())))
			}
		}()
		go func() {
			time.Sleep(firstClose)
			for u.Stall > 0 {
				time.Sleep(time.Duration(float64(u.StallEvery) * stalls.ExpFloat64()))
				if w.now() > closeOf(w.Frames) {
					return
				}
				m.stalled = true
				m.apply(Fault{Kind: Pause}, 1)
				time.Sleep(time.Duration(float64(u.Stall) * (0.5 + stalls.Float64())))
				m.stalled = false
				m.apply(Fault{Kind: Pause}, -1)
			}
		}()
	}
}
