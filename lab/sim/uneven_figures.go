package sim

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// UnevenFigures set the frames of slow machines apart from the rest.
type UnevenFigures struct {
	// First is the transit to whichever site had a frame first. The others are to each site that no fault then
	// hindered, for frames of a short uplink, frames whose home there is a slow store, and the rest.
	// A frame that has not arrived when the play ends counts with its age.
	First, ShortUplink, SlowHome, Rest Spread
	// Ranges counts the ranges of frames that the stores have, each of which costs every keeper memory.
	Ranges int
	// Buffers and Stores have a line for each machine.
	Buffers, Stores []MachineFigures
}

// A Spread sums up some times, in seconds.
type Spread struct {
	Count           int
	P50, P99, Worst float64
}

// MachineFigures are one buffer's or store's.
type MachineFigures struct {
	// Moved is a buffer's bytes over those that it took, or a store's over the mean store's speed.
	Moved, PeakFill float64
	Refused, Frames int
}

func spreadOf(times []time.Duration) Spread {
	return Spread{
		len(times),
		percentile(times, 50).Seconds(),
		percentile(times, 99).Seconds(),
		percentile(times, 100).Seconds(),
	}
}

func (w *world) sumUpUneven() (f UnevenFigures) {
	type place struct {
		stream string
		n      uint32
		site   int
	}
	arrived, placement := map[place]time.Duration{}, w.config.Placement()
	for _, a := range w.arrivals {
		if a.key.Pass == "" {
			arrived[place{a.key.Stream, a.key.N, a.site}] = a.at
		}
	}
	var first, short, slowHome, rest []time.Duration
	took := map[*machine]float64{}
	for _, s := range w.streams {
		s.buffer.figures.Refused += s.refused.Len()
		for n := range s.taken.All() {
			closed, at := closeOf(n), [2]time.Duration{w.now(), w.now()}
			took[s.buffer] += float64(w.size(s.raw().At(n)))
			for site := range Sites {
				if t, ok := arrived[place{s.name, n, site}]; ok {
					at[site] = t
				}
				hinders := func(fault Fault) bool {
					return fault.Location == Sites[site] && fault.At < at[site] && closed < fault.At+fault.For
				}
				home := w.byAddr[placement.Homes(Sites[site], s.raw().At(n))[0].Addr]
				switch {
				case slices.ContainsFunc(w.Faults, hinders):
				case s.buffer.slowed():
					short = append(short, at[site]-closed)
				case home.slowed():
					slowHome = append(slowHome, at[site]-closed)
				default:
					rest = append(rest, at[site]-closed)
				}
			}
			first = append(first, min(at[0], at[1])-closed)
		}
	}
	f.First, f.ShortUplink, f.SlowHome, f.Rest = spreadOf(first), spreadOf(short), spreadOf(slowHome), spreadOf(rest)
	for _, m := range w.machines[:w.Buffers] {
		m.figures.Moved /= max(took[m], 1)
		f.Buffers = append(f.Buffers, m.figures)
	}
	for _, m := range slices.Concat(w.stores[:]...) {
		m.figures.Moved /= max(w.MachineSpeed, 1) * w.rate / float64(w.Stores) * w.now().Seconds()
		for _, s := range w.streams {
			f.Ranges += len(m.disks.marked(s.raw(), frame.Primary))
		}
		f.Stores = append(f.Stores, m.figures)
	}
	return f
}

// window is a site's, in seconds of the data rate.
func (w *world) window(site int) (seconds float64) {
	if k := w.keepers[site][0]; k.running() && k.life.node != nil {
		for _, family := range value(k.life.node.Metrics.Gather()) {
			if family.GetName() == "butterfly_keeper_link_window_bytes" {
				seconds = family.GetMetric()[0].GetGauge().GetValue() * float64(w.weight()) / w.rate
			}
		}
	}
	return seconds
}
