package disk

import "github.com/halcyon-daq/butterfly/internal/model/frame"

// An overlap is the frames of a series that are on more than one of an Array's disks. Each disk flags
// different bytes under one name among its own copies, and only the Array can do so between disks.
type overlap struct {
	frames    frame.Set
	differing frame.Set // at the last comparison
	comparing bool
}

// differing is those of the frames on several disks that are known to have different bytes there.
// Checksums may have to be read, so new ones are compared in the background. The caller holds mu.
func (a *Array) differing(s frame.Series, frames frame.Set) frame.Set {
	if frames.Empty() {
		delete(a.overlaps, s)
		return nil
	}
	o := a.overlaps[s]
	if o == nil {
		o = &overlap{}
		a.overlaps[s] = o
	}
	if !o.comparing && !frames.Equal(o.frames) {
		o.frames, o.comparing = frames, true
		go a.compare(s, o, frames)
	}
	return o.differing.Intersect(frames)
}

// compare finds which of some frames have different checksums, and tells the owner.
func (a *Array) compare(s frame.Series, o *overlap, frames frame.Set) {
	copies, err := a.Select(s, frames)
	if err != nil {
		a.options.Log.Warn("cannot compare the copies that are on two disks", "series", s.String(), "error", err)
	}
	var differing frame.Set
	sums := map[uint32]frame.Sum{}
	for _, c := range copies {
		if c.Mark == frame.Pending {
			continue
		}
		if sum, seen := sums[c.Key.N]; seen && sum != c.Sum {
			differing = differing.With(c.Key.N)
		}
		sums[c.Key.N] = c.Sum
	}
	a.mu.Lock()
	o.differing, o.comparing = differing, false
	a.mu.Unlock()
	a.changed(s, frame.Holding{})
}
