package catalog

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// A buffer that says that it is fenced takes no frame of another's stream, in this life or a later one, before some
// other buffer or store has had notice of that. So if it then falls silent, all the others can answer for it, as long
// as none has had a notice from it since, or has restarted and so may have forgotten one.

// notices is when a keeper knew of a source's present life, and of the last notice that it has had from each buffer.
// Those happened no later. A time is zero until Conclude has set it.
type notices struct {
	life time.Time
	last map[string]time.Time
}

// hearFence is for a source's whole answer, before its map and its gauges are taken in.
func (s *Source) hearFence(u inventory.Update) {
	s.fenced = u.Gauges.Fenced && u.Map == s.Map // its gauges may be older than a map that it has just taken
	for buffer, count := range u.Gauges.Notices {
		if _, known := s.notices.last[buffer]; !known || count != s.Gauges.Notices[buffer] {
			s.notices.last[buffer] = time.Time{}
		}
	}
}

func (v *View) dateNotices(now time.Time) {
	for _, s := range v.sources {
		if s.boot != 0 && s.notices.life.IsZero() {
			s.notices.life = now
		}
		for buffer, at := range s.notices.last {
			if at.IsZero() {
				s.notices.last[buffer] = now
			}
		}
	}
}

// spokenFor reports whether a silent buffer has taken nothing of a series since its last answer, as far as the others'
// last answers go.
func (v *View) spokenFor(b *Source, name frame.Series) bool {
	takers, serial := v.Takers(name.Stream), v.config.Origin().Serial
	arriving := func(key frame.Key) bool { return key.Series() == name }
	switch {
	case b.Up, !b.fenced, b.paging, b.Gauges.Unread, slices.ContainsFunc(b.Gauges.Arriving, arriving):
		return false
	case serial == 0, b.Map.Serial != serial, b.Map.MayStray: // other machines may take its notice
		return false
	case len(takers) > 0 && takers[0] == b, !v.config.FencesStandbys():
		return false
	}
	before := func(t time.Time) bool { return !t.IsZero() && t.Before(b.Asked) }
	return !slices.ContainsFunc(v.sources, func(s *Source) bool {
		last, some := s.notices.last[b.Name]
		return s != b && (!s.Up || !before(s.notices.life) || some && !before(last))
	})
}

// SpokenFor is the silent standby of a series for which all the other buffers and stores answer, or nil.
func (v *View) SpokenFor(name frame.Series) *Source {
	for _, b := range v.MayHaveTaken(name) {
		if v.spokenFor(b, name) {
			return b
		}
	}
	return nil
}

// allBut lists the other buffers and stores.
func (v *View) allBut(b *Source) []*Source {
	return slices.DeleteFunc(slices.Clone(v.sources), func(s *Source) bool { return s == b })
}

// LackedUpTo is the time up to which a silent standby has surely lacked a frame. It is zero if there is none.
func (v *View) LackedUpTo(now time.Time, b *Source, key frame.Key) time.Time {
	had := func(h Holder) bool { return h.Source == b && (h.Good().Has(key.N) || h.Offline.Has(key.N)) }
	if !v.spokenFor(b, key.Series()) || slices.ContainsFunc(v.Holders(key.Series()), had) {
		return time.Time{}
	}
	return answeredBy(now, v.allBut(b))
}
