package catalog

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/timing"
)

// Inventories are heard at different moments, so together they can show what was never so: a frame at both
// sites when one had already lost it, or at neither while it moved. One rule guards both conclusions.
// What the view shows is only tentative, until the machines say it again in answer to questions sent afterwards.
// Silence never counts as an answer, however long it lasts. witnesses.go says who must answer.

const (

	// recordCopies is how many of a site's stores keep a series' record. A run's
	// own record is small and seldom changes, so every buffer and store keeps it.
	recordCopies = 3
)

// tentative is what has still to be confirmed of a series: the frames that seem to be at both sites, and those that seem to be nowhere.
type tentative struct {
	saved      frame.Set
	savedSince time.Time
	searches   []*search // of different frames, so that a new gap does not wait for an older one
}

// A search asks every machine that could have some frames. The stores answer first.
// Their buffer has the last word, because only it can be given a frame that nobody has.
type search struct {
	frames frame.Set
	began  time.Time
	before inventory.Record // what was known when it began
	// lacked is for how long all of them have been answering, up to the time heard.
	lacked time.Duration
	heard  time.Time
	// lastAsked is when the buffer was asked for its last word. It is zero until then.
	lastAsked time.Time
	// stalled says that some machine has been silent ever since it began.
	stalled bool
}

// answers are the times up to which groups of stores have all answered.
type answers struct {
	// up is the stores that are answering. The other two are zero unless all in the group are answering:
	// present leaves out those that are gone, and all needs every disk of every store.
	up, present, all time.Time
}

func (v *View) storesAnswered(now time.Time) answers {
	a := answers{now, now, now}
	for _, s := range v.sources {
		if s.Role != cluster.Store {
			continue
		}
		if s.Up {
			a.up = earlier(a.up, s.Asked)
		}
		if !s.Gone {
			a.present = earlier(a.present, s.answered())
		}
		a.all = earlier(a.all, s.answeredForAllDisks())
	}
	if v.Outdated() != nil { // some machine is not even asked
		a.present, a.all = time.Time{}, time.Time{}
	}
	return a
}

// answered is when the question was sent that the source last answered, or zero if it has fallen silent.
func (s *Source) answered() time.Time {
	if !s.Up {
		return time.Time{}
	}
	return s.Asked
}

// answeredForAllDisks is zero too while the source has a disk whose contents it cannot list, since that disk may come back.
func (s *Source) answeredForAllDisks() time.Time {
	if s.Gauges.Unread {
		return time.Time{}
	}
	return s.answered()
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
	v.review()
	v.passTime(now)
	stores := v.storesAnswered(now)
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
		v.concludeSaved(now, wall, stores, s)
		v.concludeLost(now, wall, stores, s)
		if catchingUp && !v.storesRecall(s) {
			v.recorded = false
		} else if s.tentative.saved.Empty() && len(s.tentative.searches) == 0 {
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
func (v *View) concludeSaved(now, wall time.Time, stores answers, s *series) {
	d := s.tentative
	d.saved = d.saved.Minus(s.record.Saved.Minus(s.record.Forfeited()))
	if !d.saved.Empty() {
		if saved := v.sameBytes(s, d.saved.Intersect(v.newlySaved(s, d.savedSince))); !saved.Empty() {
			v.merge(s.name, s.record.Saving(saved, wall))
			d.saved = d.saved.Minus(saved)
		}
	}
	// What is still unconfirmed when every store has answered again was not so.
	if d.saved.Empty() || stores.up.After(d.savedSince) {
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

// concludeLost moves on the searches for a series' missing frames, and begins one for the frames that are in none.
func (v *View) concludeLost(now, wall time.Time, stores answers, s *series) {
	t := s.tentative
	t.searches = slices.DeleteFunc(t.searches, func(q *search) bool { return v.advance(now, wall, stores, s, q) })
	unsought := v.summary(s.name, s).unexplained
	for _, q := range t.searches {
		unsought = unsought.Minus(q.frames)
	}
	if unsought.Empty() {
		return
	}
	// While a machine is silent no search gets anywhere, and one will do for all the new gaps.
	if last := len(t.searches) - 1; last >= 0 && t.searches[last].stalled {
		unsought, t.searches = unsought.Union(t.searches[last].frames), t.searches[:last]
	}
	t.searches = append(t.searches, &search{frames: unsought, began: now, before: s.record, heard: now})
}

// advance moves a search on, and reports whether it is over. If it has finished without finding its frames, their loss is recorded.
func (v *View) advance(now, wall time.Time, stores answers, s *series, q *search) (over bool) {
	// A frame that has turned up since is on its way somewhere, and earlier answers say nothing of it.
	turnedUp := s.record.Seen.Minus(q.before.Seen).Union(s.record.Saved.Minus(q.before.Saved))
	q.frames = q.frames.Intersect(v.summary(s.name, s).unexplained).Minus(turnedUp)
	run, _ := v.Run(s.name.Run)
	offered := s.record.Offered()
	if since := offered.Minus(q.before.Offered()); !run.Ended && !since.Empty() {
		// A stream that is still sending lower numbers may not have closed these frames, so they get a new search.
		q.frames = q.frames.Minus(frame.Span(since[0].From, q.frames.End()).Minus(offered))
	}
	if q.frames.Empty() {
		return true
	}

	heard, lastWord := stores, stores.present
	buffers := v.MayHaveTaken(s.name)
	if len(buffers) > 0 {
		lastWord = buffers[0].answered()
	}
	for _, buffer := range buffers {
		// A disk that its buffer could not open may have frames that nobody else has heard of.
		lastWord = earlier(lastWord, buffer.answeredForAllDisks())
		heard.present, heard.all = earlier(heard.present, lastWord), earlier(heard.all, buffer.answeredForAllDisks())
		if slices.ContainsFunc(buffer.Gauges.Arriving, func(key frame.Key) bool { return key.Series() == s.name && q.frames.Has(key.N) }) {
			return true // and a new one begins
		}
	}
	unseen, wait := q.frames.Minus(s.record.Seen), timing.Loss
	if !run.Ended && !unseen.Empty() {
		wait = timing.UnseenLoss
	}
	if !q.finished(now, heard.present, lastWord, wait) {
		return false
	}

	// A frame that existed may be on a store that is gone, so it waits for all of
	// them. One that nobody ever saw should not keep a run open for a dead machine.
	at := wall.Add(lastWord.Sub(now))
	overtaken := frame.Span(0, v.summary(s.name, s).overtaken)
	losses := inventory.Losses(unseen.Intersect(overtaken), inventory.NeverReceived, at)
	losses = append(losses, inventory.Losses(unseen.Minus(overtaken), run.NeverReceivedByEnd(), at)...)
	if heard.all.After(q.began) {
		losses = append(losses, s.record.Destroying(q.frames.Minus(unseen), at)...)
	}
	if len(losses) > 0 {
		v.merge(s.name, inventory.Record{Losses: losses})
	}
	return true
}

// finished reports whether the machines have lacked the frames for the given time, and the buffer has then said so
// again. All have answered up to heard, which is zero while one is silent. The buffer has answered up to lastWord.
func (q *search) finished(now, heard, lastWord time.Time, wait time.Duration) bool {
	if heard.After(q.heard) {
		// A longer step is a break in the answers. A buffer that was paused may not yet have read the frames that waited for it.
		q.lacked += min(heard.Sub(q.heard), timing.Heartbeat)
		q.heard = heard
	}
	q.stalled = heard.IsZero() && q.lacked == 0
	switch {
	case heard.IsZero() || q.lacked < wait:
		q.lastAsked = time.Time{}
	case q.lastAsked.IsZero():
		q.lastAsked = now
	}
	return !q.lastAsked.IsZero() && lastWord.After(q.lastAsked)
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
		if g := v.byNode[store].Gauges; g.Used < g.Capacity { // a full one may be unable to write it
			withRoom++
		}
		if !s.recordAt(v.byNode[store]).Equal(s.record) {
			lacking = append(lacking, store)
		}
	}
	if b := v.buffers[name.Stream]; name.Raw() && b != nil && b.Up && !s.record.Saved.Minus(s.recordAt(b).Saved).Empty() {
		lacking = append(lacking, b.Node)
	}
	return lacking
}

func (s *series) recordAt(source *Source) inventory.Record {
	if at := s.holder(source); at >= 0 {
		return *s.holders[at].record
	}
	return inventory.Record{}
}
