package catalog

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Inventories are heard at different moments, so together they can show what was never so: a frame at both
// sites when one had already lost it, or at neither while it moved. One rule guards both conclusions.
// What the view shows is only tentative, until the machines say it again in answer to questions sent afterwards.
// Silence never counts as an answer, however long it lasts. denial.go says who must answer.

const (

	// recordCopies is how many of a site's stores keep a series' record. A run's
	// own record is small and seldom changes, so every buffer and store keeps it.
	recordCopies = 3
)

// tentative is what has still to be confirmed of a series: the frames that seem to be at both sites,
// those that seem to have left one, and those that seem to be nowhere.
type tentative struct {
	saved         frame.Set
	savedSince    time.Time
	unpaired      frame.Set
	unpairedSince time.Time
	searches      []*search // of different frames, so that a new gap does not wait for an older one
}

// upStoresAnswered is the time up to which all the stores that are answering have answered.
func (v *View) upStoresAnswered(now time.Time) time.Time {
	for _, s := range v.stores() {
		if s.Up {
			now = earlier(now, s.Asked)
		}
	}
	return now
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// Conclude makes records of the tentative conclusions that later answers have confirmed: frames that are at both
// sites become saved, and frames that are nowhere become lost. It measures time by
// now, and only stamps loss records with the wall clock.
func (v *View) Conclude(now, wall time.Time) {
	v.outdated = v.MayLackMachines()
	v.review()
	v.passTime(now)
	v.dateNotices(now)
	v.continueRollCalls(now)
	answered := v.upStoresAnswered(now)
	v.ageCommits(now, answered)
	catchingUp := slices.ContainsFunc(v.sources, func(s *Source) bool { return v.isOwnStore(s) && s.Up && !s.CaughtUp })
	v.recorded = catchingUp && len(v.queue) == 0
	v.toConfirm = slices.DeleteFunc(v.toConfirm, func(s *series) bool {
		if v.purged(s.name.Run) {
			s.tentative, s.toConfirm = nil, false
			return true
		}
		if s.tentative == nil {
			s.tentative = &tentative{}
		}
		v.RecordConflicts(s.name, v.summary(s.name, s).Doubled, wall)
		v.concludeSaved(now, wall, answered, s)
		v.concludeUnpaired(now, answered, s)
		v.concludeLost(now, wall, s)
		if catchingUp && !v.storesRecall(s) {
			v.recorded = false
		} else if s.tentative.saved.Empty() && s.tentative.unpaired.Empty() && len(s.tentative.searches) == 0 {
			s.tentative, s.toConfirm = nil, false
		}
		return !s.toConfirm
	})
}

// RecordConflicts records that different bytes have been found under some frames' names.
func (v *View) RecordConflicts(name frame.Series, frames frame.Set, wall time.Time) {
	if frames.Empty() || !name.Raw() {
		return
	}
	if frames = frames.Minus(v.series(name).record.Lost(inventory.Conflicted)); !frames.Empty() {
		v.merge(name, inventory.Record{Losses: inventory.Losses(frames, inventory.Conflicted, wall)})
	}
}

// concludeSaved records as saved the frames that two locations have listed a second time.
func (v *View) concludeSaved(now, wall, answered time.Time, s *series) {
	d := s.tentative
	d.saved = d.saved.Minus(s.record.Saved.Minus(s.record.Forfeited()))
	if !d.saved.Empty() {
		if saved := v.sameBytes(s, d.saved.Intersect(v.newlySaved(s, d.savedSince))); !saved.Empty() {
			v.merge(s.name, s.record.Saving(saved, wall))
			d.saved = d.saved.Minus(saved)
		}
	}
	// What is still unconfirmed when every store has answered again was not so.
	if d.saved.Empty() || answered.After(d.savedSince) {
		d.saved, d.savedSince = v.newlySaved(s, time.Time{}), now
	}
	// With no store to record it, what is saved is still saved.
	if !s.shown.Equal(s.record.Saved) && !slices.ContainsFunc(v.sources, func(s *Source) bool { return v.isOwnStore(s) && s.Up }) {
		v.touch(s.name).shown = s.record.Saved
	}
}

// sameBytes leaves out the frames of which the sites may have different contents: each content would then be in one location only.
func (v *View) sameBytes(s *series, frames frame.Set) frame.Set {
	if frames.Empty() || !s.name.Raw() || v.Agreed == nil {
		return frames
	}
	var here, there frame.Set // with several contents
	for _, h := range s.holders {
		switch {
		case h.Role != cluster.Store || !h.Up:
		case h.Location == v.site:
			here = here.Union(h.Doubled)
		default:
			there = there.Union(h.Doubled)
		}
	}
	byName := frames.Intersect(v.atBoth(s, time.Time{})) // the rest are pinned
	return frames.Minus(byName).Union(v.Agreed(s.name, byName).Minus(here.Minus(there)).Minus(there.Minus(here)))
}

// newlySaved is the frames that are in two locations and not recorded as saved, by answers to questions sent after a time. Of a pinned
// frame that one site has, it is the buffer that says so. But its word has no rounds, so it is not enough for one that was forfeited.
func (v *View) newlySaved(s *series, askedAfter time.Time) frame.Set {
	both, forfeited := v.atBoth(s, askedAfter), s.record.Forfeited()
	if forfeited.Empty() {
		return both.Minus(s.record.Saved)
	}
	var pinned, stored frame.Set
	for _, h := range s.holders {
		switch {
		case !h.Up || !h.Asked.After(askedAfter):
		case h.Role == cluster.Buffer:
			pinned = pinned.Union(h.Marked[frame.Pinned])
		default:
			stored = stored.Union(h.Good())
		}
	}
	return both.Minus(s.record.Saved).Union(forfeited.Intersect(both.Union(pinned.Intersect(stored))))
}

// atBoth is what stores of both sites have, by answers to questions sent after a time.
func (v *Facts) atBoth(s *series, askedAfter time.Time) frame.Set {
	var here, there frame.Set
	for _, h := range v.holders(s) {
		switch {
		case h.Holding == &noCopies || h.Role != cluster.Store || !h.Up || !h.Asked.After(askedAfter):
		case h.Location == v.site:
			here = here.Union(h.Good())
		default:
			there = there.Union(h.Good())
		}
	}
	return here.Intersect(there)
}

// Lacking is those that should keep a series' record and do not have it: some of the
// given stores, and the stream's buffer.
//
// A buffer does not see a frame become saved that it let go as held, and may forget
// others when it restarts. Yet it is all that an emptied site can ask while the other is dark.
func (v *View) Lacking(name frame.Series, stores []*cluster.Node) (lacking []*cluster.Node) {
	s := v.series(name)
	if v.purged(name.Run) {
		return nil
	}
	for i, withRoom := 0, 0; i < len(stores) && withRoom < recordCopies; i++ {
		store := stores[(name.Run+uint64(i))%uint64(len(stores))]
		if g := v.Source(store).Gauges; g.Used < g.Capacity { // a full one may be unable to write it
			withRoom++
		}
		if !s.recordAt(v.Source(store)).Equal(s.record) {
			lacking = append(lacking, store)
		}
	}
	// Standbys are told once the run has ended, so that they too turn away a detector that uses its number again.
	run, _ := v.Run(name.Run)
	for _, b := range v.Takers(name.Stream) {
		due := name.Raw() && b.Up && (run.Ended || b == v.firstTaker(name.Stream))
		if due && !s.record.Saved.Minus(s.recordAt(b).Saved).Empty() {
			lacking = append(lacking, b.Node)
		}
	}
	return lacking
}

func (s *series) recordAt(source *Source) inventory.Record {
	if at := s.holder(source); at >= 0 {
		return *s.holders[at].record
	}
	return inventory.Record{}
}
