package catalog

import (
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A buffer lets go of a saved frame only once both sites have acknowledged it, and a store may fall silent before it
// has listed that frame. So the status goes by the buffer's word, until the stores have spoken. Repair does not.

// passedOn is such frames of one series. They count until any store restarts, since it may have lost them.
type passedOn struct {
	frames     frame.Set
	storeBoots uint64
}

func (v *Facts) passedOn(s *series) frame.Set {
	if s.passedOn == nil || s.passedOn.storeBoots != v.storeBoots {
		return nil
	}
	return s.passedOn.frames
}

// notePassedOn remembers the saved frames that a buffer has just released, and forgets those that both sites list.
func (v *View) notePassedOn(s *series, released frame.Set) {
	frames := v.passedOn(s).Union(released.Intersect(s.record.Saved))
	if frames.Empty() {
		return
	}
	var listed [2]frame.Set
	for _, h := range s.holders {
		if site := slices.Index(v.config.Sites[:], h.Location); site >= 0 && h.Holding != &noCopies {
			listed[site] = listed[site].Union(frames.Intersect(h.Good()))
		}
	}
	if frames = frames.Minus(listed[0].Intersect(listed[1])); frames.Empty() {
		s.passedOn = nil
	} else {
		s.passedOn = &passedOn{frames, v.storeBoots}
	}
}

// credited is the frames that the status takes a site's silent stores to have, beyond what those have listed.
func (v *Facts) credited(name frame.Series, site string) frame.Set {
	frames := v.Presumed(name, site)
	silent := func(s *Source) bool { return s.Location == site && !s.Up && !s.Gone }
	if passed := v.passedOn(v.series(name)); !passed.Empty() && slices.ContainsFunc(v.stores(), silent) {
		return frames.Union(passed)
	}
	return frames
}
