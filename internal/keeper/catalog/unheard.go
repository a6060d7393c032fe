package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// A silent store is taken to have what it had, until it is Gone. A keeper that has never heard it has only the
// records to go by. So those say which saved frames both sites had when any keeper last heard them.

// notePaired records that of the saved frames which both sites have. It may be hearing `from`. What a silent store last
// told this keeper may be older than what it told another.
func (v *View) notePaired(s *series, from *Source) {
	unpaired := s.record.Unpaired
	if unpaired.Empty() {
		return
	}
	current := func(h Holder) bool { return h.said == h.boot && (h.Up || h.paging || h.Source == from) }
	s.record.Unpaired = v.lackedAt(v.site, s, unpaired, current).Union(v.lackedAt(v.OtherSite(), s, unpaired, current))
}

// lackedAt picks those of some frames that a site has not evicted, and has at no holder that counts.
func (v *View) lackedAt(site string, s *series, frames frame.Set, counts func(Holder) bool) frame.Set {
	for _, h := range s.holders {
		if h.Location == site && h.Holding != &noCopies && !frames.Empty() && counts(h) {
			frames = frames.Minus(h.Good())
		}
	}
	archived, there := v.Archived(s.name)
	if site != v.site {
		archived = there
	}
	return frames.Minus(archived.Dropped())
}

// concludeUnpaired records the paired frames that all of a site's stores have twice said they lack. No keeper need have
// seen them go.
func (v *View) concludeUnpaired(now, answered time.Time, s *series) {
	d, sum, paired := s.tentative, v.summary(s.name, s), s.record.Paired()
	lackedBy := func(site string, kept frame.Set) frame.Set {
		lacked, silent := paired.Minus(kept), func(store *Source) bool { return store.Location == site && !store.Up }
		if lacked.Empty() || slices.ContainsFunc(v.stores(), silent) {
			return nil
		}
		return v.lackedAt(site, s, lacked, func(Holder) bool { return true })
	}
	lacked := lackedBy(v.site, sum.Here).Union(lackedBy(v.OtherSite(), sum.There))
	if d.unpaired = d.unpaired.Intersect(lacked); !d.unpaired.Empty() && answered.After(d.unpairedSince) {
		v.merge(s.name, s.record.Unpairing(d.unpaired))
		d.unpaired, lacked = nil, lacked.Minus(d.unpaired)
	}
	if d.unpaired.Empty() {
		d.unpaired, d.unpairedSince = lacked, now
	}
}

// Unheard reports whether one of a site's stores has never answered, and is neither new nor Gone.
func (v *Facts) Unheard(site string) bool {
	unheard := func(s *Source) bool { return s.Asked.IsZero() && !s.added && !s.Gone && s.Location == site }
	return slices.ContainsFunc(v.stores(), unheard)
}

// noteLeft records the primary copies that a site has lost with a store's. While the site has an Unheard store, nothing
// could tell of them again, so they are remembered too.
func (v *View) noteLeft(s *series, old Holder, kept frame.Set) {
	left := old.Marked[frame.Primary].Minus(kept)
	if left.Empty() || old.Role != cluster.Store || v.purged(s.name.Run) {
		return
	}
	another := func(h Holder) bool { return h.said == h.boot || h.Source != old.Source }
	if s.record = s.record.Unpairing(v.lackedAt(old.Location, s, left, another)); !v.Unheard(old.Location) {
		return
	}
	bySite := map[string]frame.Set{} // a snapshot may have the last
	maps.Copy(bySite, s.left)
	bySite[old.Location], s.left = bySite[old.Location].Union(left), bySite
}

// Presumed is the frames that a site's Unheard stores may have. It excuses a repair, and vouches for no copy.
func (v *Facts) Presumed(name frame.Series, site string) frame.Set {
	if !v.Unheard(site) {
		return nil
	}
	record := v.Record(name)
	frames := record.Paired().Minus(record.Lost(inventory.DestroyedSaved)).Minus(v.series(name).left[site])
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
func (v *Facts) NotOwedThere(name frame.Series) frame.Set {
	return v.Summary(name).KeptThere().Union(v.credited(name, v.OtherSite()))
}
