package catalog

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// A search turns a gap into a loss record, once all its Deniers have lacked the frames for a while. The stores answer
// first. The buffers have the last word, because only they can be given a frame that nobody has.
type search struct {
	gapKind
	frames frame.Set
	before inventory.Record // what was known when it began
	// lacked is for how long all of them have been answering, up to the time heard.
	lacked time.Duration
	heard  time.Time
	// lastAsked is when the buffers were asked for their last word. It is zero until then.
	lastAsked time.Time
	// stalled says that some machine has been silent ever since it began.
	stalled bool
}

// A gapKind says who must deny some frames, and for how long. Frames of different kinds do not wait for each other.
type gapKind struct{ neverCame, refused bool }

var gapKinds = []gapKind{{}, {refused: true}, {neverCame: true}, {neverCame: true, refused: true}}

// gapsOf divides a series' missing frames by their kinds.
func (v *View) gapsOf(s *series) map[gapKind]frame.Set {
	missing := v.summary(s.name, s).unexplained
	if missing.Empty() {
		return nil
	}
	neverCame, refused := v.neverCame(s, missing), s.record.Refused()
	others := missing.Minus(neverCame)
	return map[gapKind]frame.Set{
		{}:                               others.Minus(refused),
		{refused: true}:                  others.Intersect(refused),
		{neverCame: true}:                neverCame.Minus(refused),
		{neverCame: true, refused: true}: neverCame.Intersect(refused),
	}
}

// concludeLost moves on the searches for a series' missing frames, and begins others for the frames that are in none.
func (v *View) concludeLost(now, wall time.Time, s *series) {
	t, unsought := s.tentative, v.gapsOf(s)
	t.searches = slices.DeleteFunc(t.searches, func(q *search) bool {
		q.frames = q.frames.Intersect(unsought[q.gapKind])
		return v.advance(now, wall, s, q)
	})
	for _, kind := range gapKinds {
		t.seek(now, s.record, kind, unsought[kind].Intersect(v.summary(s.name, s).unexplained))
	}
}

// seek begins a search for those of some frames that are in none.
func (t *tentative) seek(now time.Time, known inventory.Record, kind gapKind, frames frame.Set) {
	for _, q := range t.searches {
		frames = frames.Minus(q.frames)
	}
	if frames.Empty() {
		return
	}
	// While a machine is silent no search gets anywhere, and one will do for all the new gaps.
	if i := slices.IndexFunc(t.searches, func(q *search) bool { return q.stalled && q.gapKind == kind }); i >= 0 {
		frames = frames.Union(t.searches[i].frames)
		t.searches = slices.Delete(t.searches, i, i+1)
	}
	t.searches = append(t.searches, &search{gapKind: kind, frames: frames, before: known, heard: now})
}

// advance moves a search on, and reports whether it is over. If it has not found its frames, their loss is recorded.
func (v *View) advance(now, wall time.Time, s *series, q *search) (over bool) {
	run, _ := v.Run(s.name.Run)
	if q.narrow(s.record, run.Ended); q.frames.Empty() {
		return true
	}
	stores, buffers := v.knownDeniers(s.name, q.neverCame)
	if standby := v.SpokenFor(s.name); standby != nil {
		buffers = v.allBut(standby)
	}
	arriving := func(key frame.Key) bool { return key.Series() == s.name && q.frames.Has(key.N) }
	if slices.ContainsFunc(buffers, func(b *Source) bool { return slices.ContainsFunc(b.Gauges.Arriving, arriving) }) {
		return true // and a new one begins
	}
	lastWord := answeredBy(now, buffers)
	heard := earlier(answeredBy(lastWord, stores), v.mapCurrentAt(now))
	if len(buffers) == 0 {
		lastWord = heard
	}
	if v.outdated {
		heard = time.Time{}
	}
	unseen, wait := q.frames.Minus(s.record.Seen), timing.Loss
	if !run.Ended && !unseen.Empty() && !q.refused {
		wait = timing.UnseenLoss
	}
	if !q.finished(now, heard, lastWord, wait) {
		return false
	}

	at := wall.Add(lastWord.Sub(now))
	closed := v.summary(s.name, s).closed
	v.merge(s.name, inventory.Record{Losses: slices.Concat(
		inventory.Losses(unseen.Intersect(closed), inventory.NeverReceived, at),
		inventory.Losses(unseen.Minus(closed), run.NeverReceivedByEnd(), at),
		s.record.Destroying(q.frames.Minus(unseen), at),
	)})
	return true
}

// narrow leaves out the frames of which the answers so far say nothing.
func (q *search) narrow(known inventory.Record, ended bool) {
	// A frame that has turned up since is on its way somewhere.
	q.frames = q.frames.Minus(known.Seen.Minus(q.before.Seen)).Minus(known.Saved.Minus(q.before.Saved))
	offered := known.Offered()
	if since := offered.Minus(q.before.Offered()); !ended && !since.Empty() {
		// A stream that is still sending lower numbers may not have closed these frames, so they get a new search.
		q.frames = q.frames.Minus(frame.Span(since[0].From, q.frames.End()).Minus(offered))
	}
}

// finished reports whether the machines have lacked the frames for the given time, and the buffers have then said so
// again. All have answered up to heard, which is zero while one is silent, and the buffers up to lastWord.
func (q *search) finished(now, heard, lastWord time.Time, wait time.Duration) bool {
	if heard.After(q.heard) {
		// A longer step is a break in the answers.
		// A buffer that was paused may not yet have read the frames that waited for it.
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
