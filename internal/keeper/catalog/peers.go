package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// A site's keepers show what its stores have recorded, but a slow store may tell one of them long before
// another. A client may ask either. So a keeper first adopts whatever the others show.

// Shown is the frames of one run that a keeper shows as saved.
type Shown struct {
	Run         uint64                `cbor:"1,keyasint"`
	Incarnation inventory.Incarnation `cbor:"2,keyasint,omitempty"` // the one that the keeper goes by
	Saved       map[string]frame.Set  `cbor:"3,keyasint,omitempty"` // by stream
}

// Shown is what this view shows of a run.
func (v *Facts) Shown(id uint64, own inventory.Incarnation) Shown {
	shown := Shown{Run: id, Incarnation: own, Saved: map[string]frame.Set{}}
	for _, name := range v.Series(id, "") {
		if saved := v.series(name).shown; !saved.Empty() {
			shown.Saved[name.Stream] = saved
		}
	}
	return shown
}

// Adopt shows what another keeper of the site shows. It reports false, and adopts
// nothing, if that keeper may be speaking of another run that has had the same number.
func (v *View) Adopt(other Shown, own inventory.Incarnation) bool {
	if other.Incarnation != own {
		return len(other.Saved) == 0
	}
	for _, stream := range slices.Sorted(maps.Keys(other.Saved)) {
		name, saved := frame.Series{Run: other.Run, Stream: stream}, other.Saved[stream]
		if s := v.series(name); !saved.Minus(s.shown).Empty() {
			v.merge(name, inventory.SavedSomehow(saved))
			v.notePaired(v.series(name), nil)
			v.series(name).shown = s.shown.Union(saved)
		}
	}
	return true
}

// HearsRecords reports whether each record that another keeper may have acted on by the given time is also on a store that has answered this one since.
func (v *View) HearsRecords(since time.Time) bool {
	late := slices.ContainsFunc(v.sources, func(s *Source) bool { return v.isOwnStore(s) && s.Up && s.Asked.Before(since) })
	anyUp := slices.ContainsFunc(v.sources, func(s *Source) bool { return v.isOwnStore(s) && s.Up })
	return anyUp && !late && v.coversRecords(v.site, func(s *Source) bool { return s.Up || s.Gone })
}

// TriedStoresSince reports whether each of the site's stores has answered, or failed to answer, a question sent since the given time.
func (v *View) TriedStoresSince(since time.Time) bool {
	return !slices.ContainsFunc(v.sources, func(s *Source) bool { return v.isOwnStore(s) && s.tried.Before(since) })
}
