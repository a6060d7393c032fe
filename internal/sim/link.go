package sim

import (
	"slices"
	"time"
)

const (
	// wanSpeed is one connection's most, in bytes a second: a window of 4 MB each round trip.
	wanSpeed   = 80e6
	lanSpeed   = 1e9
	stallLimit = 5 * time.Second
)

// A flow is the bytes of one copy on their way. Links are fluid: each direction of
// each site's link is shared equally by the flows that cross it, whatever their class.
type flow struct {
	from, to  *process
	remaining int64
	moved     time.Duration // when it last made progress
	share     int64         // of this step
	arrived   func(bytes int64)
	done      func(ok bool)
}

// capacity is a site's link now, in bytes a second each way.
func (w *world) capacity(site int) float64 {
	capacity := w.Link * w.rate
	if len(w.sags[site]) > 0 {
		capacity *= slices.Min(w.sags[site])
	}
	return capacity
}

func (w *world) moveBytes() {
	if len(w.flows) == 0 {
		return
	}
	var out, in [3][]*flow
	for _, f := range w.flows {
		from, to := f.from.location, f.to.location
		switch {
		case !f.from.alive() || !f.to.alive() || f.from.paused+f.to.paused > 0 || !w.connected(f.from.machine, f.to.machine):
			f.share = 0
		case from == to:
			f.share = min(f.remaining, int64(lanSpeed*w.Step.Seconds()))
		default:
			f.share = min(f.remaining, int64(wanSpeed*w.Step.Seconds()))
			out[from], in[to] = append(out[from], f), append(in[to], f)
		}
	}
	for _, direction := range [][3][]*flow{out, in} {
		for site := range Sites {
			share(direction[site], int64(w.capacity(site)*w.Step.Seconds()))
		}
	}
	w.flows = slices.DeleteFunc(w.flows, w.advance)
}

// share cuts the flows' shares down to fit. What one cannot use goes to the others.
func share(flows []*flow, room int64) {
	for len(flows) > 0 {
		fair, before := room/int64(len(flows)), len(flows)
		flows = slices.DeleteFunc(flows, func(f *flow) bool {
			if f.share <= fair {
				room -= f.share
			}
			return f.share <= fair
		})
		if len(flows) == before {
			for _, f := range flows {
				f.share = fair
			}
			return
		}
	}
}

func (w *world) advance(f *flow) (over bool) {
	if f.share > 0 {
		f.remaining, f.moved = f.remaining-f.share, w.t
		f.arrived(f.share)
		if f.from.location != f.to.location {
			w.figures.wanBytes += f.share
		}
	}
	reset := !f.from.alive() && f.from.dark == 0 && w.connected(f.from.machine, f.to.machine)
	if over = f.remaining == 0 || reset || w.t-f.moved > stallLimit; over {
		f.to.after(0, func() { f.done(f.remaining == 0) })
	}
	return over
}
