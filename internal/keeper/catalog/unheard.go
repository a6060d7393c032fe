package catalog

import (
	"slices"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
)

// A silent store is taken to have what it had, until it is Gone. A keeper that has never heard it has only the
// records to go by. So those say which saved frames both sites have had.

// notePaired records that of the saved frames which stores of both sites have listed.
func (v *View) notePaired(s *series) {
	unpaired := s.record.Unpaired
	if unpaired.Empty() {
		return
	}
	var at [2]frame.Set
	for _, h := range s.holders {
		if site := slices.Index(v.config.Sites[:], h.Location); site >= 0 && h.Holding != &noCopies {
			at[site] = at[site].Union(unpaired.Intersect(h.Good()))
		}
	}
	s.record.Unpaired = unpaired.Minus(at[0].Intersect(at[1]))
}

// Unheard reports whether one of a site's stores has never answered, and is neither new nor Gone.
func (v *View) Unheard(site string) bool {
	unheard := func(s *Source) bool { return s.Asked.IsZero() && !s.added && !s.Gone && s.Location == site }
	return slices.ContainsFunc(v.stores(), unheard)
}

type siteSeries struct {
	site string
	name frame.Series
}

// noteLeft remembers the primary copies that a store has lost, while its site has an Unheard one.
func (v *View) noteLeft(s *series, old Holder, kept frame.Set) {
	left := old.Marked[frame.Primary].Minus(kept)
	if left.Empty() || !v.Unheard(old.Location) {
		return
	}
	if v.left == nil {
		v.left = map[siteSeries]frame.Set{}
	}
	at := siteSeries{old.Location, s.name}
	v.left[at] = v.left[at].Union(left)
}

// Presumed is the frames that a site's Unheard stores may have. It excuses a repair, and vouches for no copy.
func (v *View) Presumed(name frame.Series, site string) frame.Set {
	if !v.Unheard(site) {
		return nil
	}
	record := v.Record(name)
	frames := record.Paired().Minus(record.Lost(inventory.DestroyedSaved)).Minus(v.left[siteSeries{site, name}])
	for _, h := range v.Holders(name) {
		switch {
		case h.Role == cluster.Buffer: // a pin lasts until both sites have the frame
			frames = frames.Minus(h.Marked[frame.Pinned])
		case h.Location == site && h.Gone: // the site's copy is known to have been on this store
			frames = frames.Minus(h.Good()).Minus(h.Offline)
		case h.Location == site:
			frames = frames.Minus(h.Offline)
		}
	}
	for _, s := range v.stores() {
		for _, e := range s.unreadable {
			if s.Location == site && e.Series == name {
				frames = frames.Minus(e.Frames)
			}
		}
	}
	return frames
}

// NotOwedThere is what the other site had when it was last heard, by this keeper or by an earlier one.
func (v *View) NotOwedThere(name frame.Series) frame.Set {
	return v.Summary(name).KeptThere().Union(v.Presumed(name, v.OtherSite()))
}
