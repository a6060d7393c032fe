package catalog

import (
	"slices"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// A buffer lets go of a saved frame only once both sites have acknowledged it, and a store may fall silent before it
// has listed that frame. So the status goes by the buffer's word, until the stores have spoken. Repair does not.

// notePassedOn remembers the saved frames that a buffer has just released, and forgets those that both sites list.
func (v *View) notePassedOn(s *series, released frame.Set) {
	frames := v.passedOn[s.name].Union(released.Intersect(s.record.Saved))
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
		delete(v.passedOn, s.name)
		return
	}
	if v.passedOn == nil {
		v.passedOn = map[frame.Series]frame.Set{}
	}
	v.passedOn[s.name] = frames
}

// credited is the frames that the status takes a site's silent stores to have, beyond what those have listed.
func (v *View) credited(name frame.Series, site string) frame.Set {
	frames := v.Presumed(name, site)
	silent := func(s *Source) bool { return s.Location == site && !s.Up && !s.Gone }
	if passed := v.passedOn[name]; !passed.Empty() && slices.ContainsFunc(v.stores(), silent) {
		return frames.Union(passed)
	}
	return frames
}
