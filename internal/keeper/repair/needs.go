// Package repair plans the copies that a site must make or may drop. It does no I/O and reads no clock.
//
// There is no queue of requests. The work is always what the site should have, minus what the
// catalog says that it has (needs.go). So one rule covers backfill, a wiped or rolled-back store,
// a corrupt copy, a drained store and the extra copy, and work that fails is simply found again.
//
// A Planner turns those needs into requests, within a budget for each kind (planner.go), and chooses
// each request's source and target (requests.go). rules.go has the checks that a store makes for itself
// before it changes or deletes a copy. All that goes by frames' names, and an Auditor (audit.go) sees to it that the bytes agree too.
package repair

import (
	"github.com/halcyon-daq/butterfly/internal/buffer/custody"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// needs is what one series lacks at this site, by what must be done about it.
type needs struct {
	// The site should have a primary copy of each frame that any store has.
	fetch frame.Set // only the other site has it
	// A buffer has these, and should be making the site's copy. If that takes too long, they are fetched too.
	// Those that are unplaced have not reached the other site either, and can come only by the buffer's uplink.
	undelivered, unplaced frame.Set
	restore               frame.Set // an extra copy or a draining store has it here
	// Only a silent store has these here, and the other site has them too. Those that workers wait for are fetched.
	silent frame.Set
	// A frame that the other site lacks should be on two machines here, and so should every pack of results.
	double frame.Set
	// wasPaired is no need: both sites have had these.
	wasPaired frame.Set
	// An extra copy, a second primary, or one on a draining store, is needless once both sites have a primary.
	drop frame.Set
	// An output's copies should be kept or deleted once the ledger has named the winner.
	pending frame.Set
	// A frame that no store has is rebuilt from its parity, and that goes once both sites have all its frames.
	rebuild, dropParity frame.Set
	// arrived is no need: a store that is up has the site's primary copy.
	arrived frame.Set
	// awaited is those that a buffer has, crowded or not, and that have not arrived.
	awaited frame.Set
}

func (n needs) empty() bool {
	return n.fetch.Empty() && n.awaited.Empty() && n.restore.Empty() && n.silent.Empty() &&
		n.double.Empty() && n.drop.Empty() && n.pending.Empty() && n.rebuild.Empty() && n.dropParity.Empty()
}

// siteCopies is the copies of one series at one site.
type siteCopies struct {
	// These are on stores that are up.
	up, upTwice frame.Set // any decided copy on one, or two
	primaryUp   frame.Set // on a store that stays
	spare       frame.Set // copies that may be dropped
	pending     frame.Set
	// These are on stores that are down, and in their grace period. A pending output there may never be kept.
	down, primaryDown frame.Set
}

func (t *siteCopies) add(h catalog.Holder) {
	var primary frame.Set
	if !h.Now().Draining {
		primary = h.Marked[frame.Primary]
	}
	good := h.Good()
	if !h.Up {
		t.down, t.primaryDown = t.down.Union(good), t.primaryDown.Union(primary)
		return
	}
	// Mostly all copies are primary, and one union serves for both.
	same := t.up.Equal(t.primaryUp) && good.Equal(primary)
	t.upTwice, t.up = t.upTwice.Union(t.up.Intersect(good)), t.up.Union(good)
	if same {
		t.primaryUp = t.up
	} else {
		t.primaryUp = t.primaryUp.Union(primary)
	}
	t.pending, t.spare = t.pending.Union(h.Marked[frame.Pending]), t.spare.Union(spare(h))
}

// spare is a store's copies that are not the site's for good.
func spare(h catalog.Holder) frame.Set {
	if h.Now().Draining {
		return h.Good()
	}
	return h.Marked[frame.Extra]
}

// keptOnce picks those of some frames of which a site needs only one primary copy. A name with two contents needs two.
func keptOnce(view *catalog.View, name frame.Series, frames frame.Set) frame.Set {
	if frames.Empty() || name.Stream == frame.PackStream || name.File() {
		return nil
	}
	return frames.Minus(view.Summary(name).Conflicts)
}

func needsOf(view *catalog.View, name frame.Series) needs {
	var here, there siteCopies
	// While a buffer has a frame, making its copies is first of all the buffer's job.
	var buffered, deliverable frame.Set
	for _, h := range view.Holders(name) {
		switch {
		case h.Gone:
		case h.Role == cluster.Buffer:
			if h.Up {
				buffered = buffered.Union(h.Good())
			}
			// A crowded buffer is already asking every store, and chooses which frames cross so as to refuse the fewest.
			if h.Up && !custody.Crowded(h.Gauges.Used, h.Gauges.Capacity) {
				deliverable = deliverable.Union(h.Good())
			}
		case h.Location == view.Site():
			here.add(h)
		default:
			there.add(h)
		}
	}

	// A store that this keeper has never heard has the same grace as one that fell silent later.
	there.down = there.down.Union(view.Presumed(name, view.OtherSite()))
	if name.Stream != frame.PackStream {
		here.primaryDown = here.primaryDown.Union(view.Presumed(name, view.Site()).Minus(here.up))
	}

	// A site processes nothing of a pass without its files, so it does not wait for a store that is down.
	if name.File() {
		here.primaryDown = nil
	}

	evictedThere := view.Evicted(name, view.OtherSite())
	there.down, there.primaryUp = there.down.Union(evictedThere), there.primaryUp.Union(evictedThere)
	there.up = there.up.Minus(evictedThere)

	var silent frame.Set
	if name.Raw() {
		silent = here.primaryDown.Minus(here.up).Intersect(there.up)
	}

	evicted := view.Evicted(name, view.Site())
	inHand := buffered.Union(here.pending).Union(evicted)
	lacking := here.up.Union(there.up).Minus(here.primaryUp).Minus(here.primaryDown).Minus(inHand)
	cover := view.Cover(name)
	byParity := cover.InUse().Minus(cover.Weakened)
	wantedTwice := here.up.Minus(there.up).Minus(there.down).Minus(there.pending).Minus(byParity)
	if name.Stream == frame.PackStream {
		wantedTwice = here.up.Minus(here.down)
	}
	surplus := keptOnce(view, name, here.upTwice)
	awaited := buffered.Minus(here.up).Minus(here.primaryDown).Minus(evicted)
	undelivered := awaited.Intersect(deliverable)
	return needs{
		fetch:       lacking.Minus(here.up),
		awaited:     awaited,
		undelivered: undelivered,
		unplaced:    undelivered.Minus(there.up),
		silent:      silent.Minus(evicted),
		restore:     lacking.Intersect(here.up),
		double:      wantedTwice.Minus(here.upTwice).Minus(inHand).Minus(lacking),
		wasPaired:   wasPaired(view, name),
		drop:        here.spare.Union(surplus).Intersect(here.primaryUp).Intersect(there.primaryUp),
		pending:     here.pending,
		arrived:     here.primaryUp,
		rebuild:     cover.Rebuildable,
		dropParity:  cover.Needless,
	}
}

// wasPaired is the frames that both sites have had. Until a site has lost some, those that are saved and unpaired owe
// that to a pin.
func wasPaired(view *catalog.View, name frame.Series) frame.Set {
	switch record := view.Record(name); {
	case name.Stream == frame.PackStream: // each site needs two copies, whatever the other has
		return nil
	case record.Round == 0:
		return record.Saved.Minus(record.Unpaired)
	default:
		return record.Saved
	}
}
