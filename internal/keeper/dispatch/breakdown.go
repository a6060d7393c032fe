package dispatch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A program may work on old frames and fail on all new ones, because the detector's format has changed
// or a database lacks today's constants. Until it ends, such a breakdown looks just like a burst of bad
// frames. So a frame's third attempt waits until the program has got past it:
//
//	At least half of the streams that reach the frame's number have had two successes in a row,
//	at that number or later.
//
// That takes two good frame periods, whatever the number of streams or the length of the burst.
// Those may never come, and each frame is promised its result. So none waits for more than half of the deadline,
// which is the time that a person has to mend or pause the pass. Its strikes still need successes on other frames.
// Its failure is then suspect (suspect.go).
const (
	// Nothing comes after a run's last frames. So a frame that has waited in vain is let go on,
	// if no more than fewFrames lack a success after their streams' last two in a row.
	fewFrames = 10

	// retryDeferredEvery paces the attempts that show when the program has been mended.
	retryDeferredEvery = time.Second
)

// A breakdown is the frames that have waited too long for the program to get past them. They are
// deferred: kept as mere numbers, with no claim and no evidence, since there may be millions.
type breakdown struct {
	deferred    []*series // those with deferred frames
	waitedFrom  time.Time // when the first of those frames was taken up
	outwaitedTo uint32    // the frames below it have waited for as long as they may
	foreseen    bool      // a slow program's frames have used half of their wait, and are not deferred yet
	lastFailure string
	turns       uint64
	retry       *item // the deferred frame that was last tried
	retryAt     time.Time
}

// awaitsProgram reports whether a frame's next attempt must wait for the program to get past it.
func (it *item) awaitsProgram() bool {
	return !it.programSound && it.failures() >= strikesToFail-1 || it.inBreakdown()
}

// inBreakdown reports whether a frame has failed while others are deferred. Even a second attempt would most likely be wasted.
func (it *item) inBreakdown() bool {
	return !it.programSound && it.failures() > 0 && len(it.pass.deferred) > 0
}

// A survey is how far a pass's program has got.
type survey struct {
	ends, soundTo []uint32 // for each stream, where its frames end, and where its last two successes in a row do
	beyond        int      // the frames after those that have not succeeded
	accepted      bool     // see Facts.AcceptFailures
}

func (t *Table) survey(p *pass) survey { return t.surveyIn(p, p.id.Name) }

// surveyIn surveys a pass's streams in the pass of the given name.
func (t *Table) surveyIn(p *pass, name string) (v survey) {
	for _, stream := range p.streams {
		facts := t.config.Facts(p.series(stream).InPass(name))
		all, succeeded := facts.Due.Union(facts.Done), facts.succeeded()
		rest, soundTo := all.Minus(succeeded), uint32(0)
		// A pass may leave numbers out, so "in a row" means with none of the rest between them.
		for _, between := range slices.Backward(frame.Span(0, math.MaxUint32).Minus(rest)) {
			if row := succeeded.Intersect(frame.Set{between}); row.Len() >= 2 {
				soundTo = row.End()
				break
			}
		}
		v.ends, v.soundTo = append(v.ends, all.End()), append(v.soundTo, soundTo)
		v.beyond += rest.Minus(frame.Span(0, soundTo)).Len()
		v.accepted = facts.AcceptFailures
	}
	return v
}

// gotPast reports whether the program is shown to be sound at a frame's number, or need no longer be.
func (v survey) gotPast(n uint32) bool {
	reach, sound := 0, 0
	for i := range v.ends {
		if v.ends[i] > n {
			reach++
		}
		if v.soundTo[i] > n {
			sound++
		}
	}
	return v.accepted || 2*sound >= reach
}

// vouchesFor reports whether a failure at a frame's number would be the frame's own.
func (v survey) vouchesFor(n uint32) bool { return v.beyond <= fewFrames || v.gotPast(n) }

// voucher is vouchesFor in the pass that a retry redoes. Any other pass has only itself to go by.
func (t *Table) voucher(p *pass) func(n uint32) bool {
	if p.retries == "" {
		return func(uint32) bool { return false }
	}
	return t.surveyIn(p, p.retries).vouchesFor
}

// reviewBreakdown lets the frames go on that the program has got past, and defers those that it is slow to.
func (t *Table) reviewBreakdown(p *pass) {
	p.foreseen = false
	if len(p.deferred) == 0 && !slices.ContainsFunc(p.waiting, (*item).awaitsProgram) {
		return
	}
	if t.now.Sub(p.waitedFrom) > t.longestDeferral() {
		for _, s := range p.deferred {
			p.outwaitedTo = max(p.outwaitedTo, s.deferred.End())
		}
	}
	v := t.survey(p)
	few, vouched := v.beyond <= fewFrames, t.voucher(p)
	for _, s := range slices.Clone(p.deferred) {
		if n := s.deferred[0].From; v.vouchesFor(n) || vouched(n) || n < p.outwaitedTo {
			t.setDeferred(p, s, nil)
		}
	}
	patience := max(stallAfter, overdueFactor*p.took.longest()) // long enough for the next frames to be processed
	for _, it := range p.waiting {
		if it.closed || !it.awaitsProgram() {
			continue
		}
		tooLong := len(p.deferred) > 0 || t.since(it.failedAt) > patience
		sound := v.gotPast(it.key.N) || vouched(it.key.N) || few && tooLong
		it.outwaited = !sound && (it.key.N < p.outwaitedTo || tooLong && t.outwaited(it))
		it.programSound = sound || it.outwaited
		deferrable := !it.programSound && it.counted() == 0
		// Patience with a slow program can outlast the whole wait, and a person must be told before that is over.
		if deferrable && !few && patience > stallAfter && t.since(it.created) > t.longestDeferral()/2 {
			p.foreseen, p.lastFailure = true, cmp.Or(it.lastErr, p.lastFailure)
		}
		if deferrable && tooLong {
			if len(p.deferred) == 0 {
				p.waitedFrom = it.created
			}
			p.lastFailure = cmp.Or(it.lastErr, p.lastFailure)
			t.giveBack(it)
			t.close(it)
			t.setDeferred(p, it.series, it.series.deferred.With(it.key.N))
		}
	}
	t.retryDeferred(p)
}

func (t *Table) longestDeferral() time.Duration { return t.config.Deadline / 2 }

// outwaited reports whether a frame that cannot be deferred, because it has an attempt, has waited for as long as it may.
// With an output that cannot be committed, the wait counts from when the frame was taken up, as a deferred frame's does.
// While its attempts only run, it counts from the last failure, since a long task may have spent all that time on its work.
func (t *Table) outwaited(it *item) bool {
	from := it.failedAt
	if slices.ContainsFunc(it.attempts, func(a *attempt) bool { return !a.extra && a.stopped() }) {
		from = it.created
	}
	return it.counted() > 0 && t.since(from) > t.longestDeferral()
}

// retryDeferred has one deferred frame tried at a time, unless new frames are waiting, which show as much.
func (t *Table) retryDeferred(p *pass) {
	if len(p.deferred) == 0 || len(p.backlog) > 0 || t.now.Before(p.retryAt) || p.retry != nil && !p.retry.closed {
		return
	}
	p.turns, p.retryAt = p.turns+1, t.now.Add(retryDeferredEvery)
	s := p.deferred[p.turns%uint64(len(p.deferred))]
	if n := scatter(s.deferred, p.turns); t.self.Ledger && s.open.Has(n) && s.items[n] == nil {
		p.retry = t.item(s, n)
		t.askClaim(p.retry)
	}
}

// updateDeferred applies a series' new facts. If one deferred frame has succeeded, all are tried again.
func (t *Table) updateDeferred(p *pass, s *series) {
	if s.deferred.Empty() {
		return
	}
	if s.deferred.Intersect(s.facts.succeeded()).Empty() {
		t.setDeferred(p, s, s.deferred.Minus(s.facts.Done))
	} else {
		t.endBreakdown(p)
	}
}

func (t *Table) endBreakdown(p *pass) {
	for _, s := range slices.Clone(p.deferred) {
		t.setDeferred(p, s, nil)
	}
}

func (t *Table) setDeferred(p *pass, s *series, frames frame.Set) {
	if frames.Empty() {
		p.deferred = without(p.deferred, s)
	} else if s.deferred.Empty() {
		p.deferred = append(p.deferred, s)
	}
	s.deferred = frames
	t.relist(s)
}
