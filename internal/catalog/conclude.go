package catalog

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
)

const (
	// lossPatience is how long a gap must last before it is a loss. Frames may
	// arrive out of order, and a run's end may overtake its last frames.
	lossPatience = 5 * time.Second

	// arrivalPatience takes its place for a frame that nobody has seen, while its run is open. The detector
	// may still be sending it: after four lost packets in a row, TCP's next try comes at 15 s.
	arrivalPatience = 20 * time.Second

	// savedPatience is how long Conclude waits for both sites to repeat that they
	// have a frame, before it starts over with whoever answers now.
	savedPatience = 3 * time.Second

	// recordCopies is how many of a site's stores keep a series' record. A run's
	// own record is small and seldom changes, so every buffer and store keeps it.
	recordCopies = 3
)

// Inventories are heard at different moments, so together they can show what was
// never so: a frame at both sites when one had already lost it, or at neither
// while it moved. A doubt is such an appearance, and the time it was first seen.
// It becomes a fact only if it stands after the machines are asked again.
type doubt struct {
	saved, lost           frame.Set
	savedSince, lostSince time.Time
	before                Record // what was known when the doubt of lost began
}

func (d *doubt) lose(now time.Time, gaps frame.Set, record Record) {
	d.lost, d.before, d.lostSince = gaps, record, now
}

// Conclude turns what has stood long enough into records: frames that are at both
// sites become saved, and frames that are nowhere become lost. It measures time by
// now, and only stamps loss records with the wall clock.
func (v *View) Conclude(now, wall time.Time) {
	v.review()
	v.doubtful = slices.DeleteFunc(v.doubtful, func(s *series) bool {
		if s.doubt == nil {
			s.doubt = &doubt{}
		}
		v.concludeSaved(now, s)
		v.concludeLost(now, wall, s)
		if s.doubt.saved.Empty() && s.doubt.lost.Empty() {
			s.doubt, s.doubtful = nil, false
		}
		return !s.doubtful
	})
}

func (v *View) concludeSaved(now time.Time, s *series) {
	name, d := s.name, s.doubt
	if d.saved = d.saved.Minus(s.record.Saved); !d.saved.Empty() {
		if saved := d.saved.Intersect(v.atBoth(s, d.savedSince)); !saved.Empty() {
			v.merge(name, Record{Saved: saved})
			d.saved = d.saved.Minus(saved)
		}
	}
	if d.saved.Empty() || now.Sub(d.savedSince) > savedPatience {
		d.saved, d.savedSince = v.atBoth(s, time.Time{}).Minus(s.record.Saved), now
	}
	// With no store to record it, what is saved is still saved.
	if !s.shown.Equal(s.record.Saved) && !slices.ContainsFunc(v.sources, func(s *Source) bool { return s.Location == v.site && s.Up }) {
		v.touch(name).shown = s.record.Saved
	}
}

// atBoth is what stores of both sites have, by answers to questions sent after a time.
func (v *View) atBoth(s *series, askedAfter time.Time) frame.Set {
	var here, there frame.Set
	for _, h := range s.holders {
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

func (v *View) concludeLost(now, wall time.Time, s *series) {
	name, d, gaps := s.name, s.doubt, v.summary(s.name, s).unexplained
	if gaps.Empty() {
		d.lost = nil
		return
	}
	buffer := v.buffers[name.Stream]
	if buffer != nil {
		for _, key := range buffer.Gauges.Arriving {
			if key.Series() == name && d.lost.Has(key.N) {
				d.lostSince = now
			}
		}
	}
	// A frame that has turned up since is on its way somewhere, and earlier answers say nothing of it.
	turnedUp := s.record.Seen.Minus(d.before.Seen).Union(s.record.Saved.Minus(d.before.Saved))
	if d.lost = d.lost.Intersect(gaps).Minus(turnedUp); d.lost.Empty() {
		d.lose(now, gaps, s.record)
		return
	}

	seen, patience := s.record.Seen, lossPatience
	if run, _ := v.Run(name.Run); !run.Ended && !d.lost.Minus(seen).Empty() {
		patience = arrivalPatience
	}
	all, allButGone := v.answered(name, d.lostSince.Add(patience))
	// A buffer that has just woken may answer before it has read the frames that waited for it.
	if !allButGone || buffer != nil && name.Raw() && buffer.Asked.Sub(buffer.back) < lossPatience {
		return
	}
	// A frame that existed may be on a store that is gone, so it waits for all of
	// them. One that nobody ever saw should not keep a run open for a dead machine.
	losses := Losses(d.lost.Minus(seen), NeverReceived, wall)
	if all {
		gone := d.lost.Intersect(seen)
		losses = slices.Concat(losses, Losses(gone.Minus(s.record.Saved), Destroyed, wall), Losses(gone.Intersect(s.record.Saved), destroyedSaved, wall))
	}
	if len(losses) > 0 {
		v.merge(name, Record{Losses: losses})
	}
	d.lose(now, v.Summary(name).unexplained, s.record)
}

// answered reports whether all that could have a series have answered a question sent after a time.
func (v *View) answered(name frame.Series, askedAfter time.Time) (all, allButGone bool) {
	all, allButGone = true, true
	for _, s := range v.sources {
		if matters := s.Role == cluster.Store || name.Raw() && s == v.buffers[name.Stream]; matters && !(s.Up && s.Asked.After(askedAfter)) {
			all, allButGone = false, allButGone && s.Gone
		} else if matters && s.Gauges.Unread {
			all = false // the frame may be on a disk that comes back
		}
	}
	return all, allButGone
}

// Lacking is those that should keep a series' record and do not have it: some of the
// given stores, and the stream's buffer.
//
// A buffer does not see a frame become saved that it let go as held, and may forget
// others when it restarts. Yet it is all that an emptied site can ask while the other is dark.
func (v *View) Lacking(name frame.Series, stores []*cluster.Node) (lacking []*cluster.Node) {
	s := v.series(name)
	for i := range min(recordCopies, len(stores)) {
		store := stores[(name.Run+uint64(i))%uint64(len(stores))]
		if !s.recordAt(v.byNode[store]).Equal(s.record) {
			lacking = append(lacking, store)
		}
	}
	if b := v.buffers[name.Stream]; name.Raw() && b != nil && b.Up && !s.record.Saved.Minus(s.recordAt(b).Saved).Empty() {
		lacking = append(lacking, b.Node)
	}
	return lacking
}

func (s *series) recordAt(source *Source) Record {
	if at := s.holder(source); at >= 0 {
		return *s.holders[at].record
	}
	return Record{}
}
