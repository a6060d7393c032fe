package dispatch

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/work"
)

// A program may work on the frames that it has done and fail on all the new ones, because the
// detector's format has changed or a database lacks today's constants. Each of those failures
// then passes for the frame's own fault (blame.go), and would be committed for good.
//
// So, apart from a pass's first few, a failure is committed only if at least half of the frames around
// it have succeeded. Otherwise the frame is held: it gets no result, and is not tried again until its
// neighbours succeed, a held frame succeeds, the pass gets another build, or someone accepts its failures.
// The rule goes by frame numbers, not by the order of commits, since failures take longer and come last.
const (
	// freeFailures is how many failures a pass may commit without regard to its other frames.
	freeFailures = 10
	// The frames around a failure are those of every stream with a number close to its own. Most
	// lie after it, so that the successes before a breakdown excuse few of its failures.
	neighboursBefore, neighboursAfter = freeFailures, 128
	minNumbersAfter                   = 4

	// maxPending bounds the proven failures that wait, at one keeper, for their neighbours to be tried.
	maxPending = 16

	// retryHeldEvery paces the retries that show when the program has been mended.
	retryHeldEvery = time.Second
	// reviewsASweep bounds the held frames whose neighbours are counted again in one sweep.
	reviewsASweep = 32
)

// failures is the part of a pass that decides whether its failures are committed.
type failures struct {
	accepted   bool             // see Facts.AcceptFailures
	facts      map[string]Facts // every stream's latest, from the first failure on
	pending    int              // failures that are proven, and wait for their neighbours
	committing int              // failures that were let through, and have no result yet

	held        []*series // those with held frames
	lastFailure string
	turn        uint64    // see pickHeld
	retry       frame.Key // the one held frame that may be tried
	retryAt     time.Time
}

// updateFailures applies a series' new facts to its pass's held frames.
func (t *Table) updateFailures(p *pass, s *series) {
	if p.facts != nil {
		p.facts[s.id.Stream] = s.facts
	}
	p.accepted = s.facts.AcceptFailures
	mended := !s.held.Intersect(s.facts.Done).Minus(s.facts.Failed).Empty()
	if p.accepted || mended {
		t.releaseAll(p)
	} else if !s.held.Empty() {
		t.setHeld(p, s, s.held.Minus(s.facts.Done))
	}
}

// mayFail reports whether a failure of a frame with this number may be committed.
func (t *Table) mayFail(p *pass, n uint32) bool {
	if p.facts == nil {
		p.facts = map[string]Facts{}
		for _, stream := range p.streams {
			p.facts[stream] = t.config.Facts(frame.Series{Run: p.id.Run, Pass: p.id.Name, Stream: stream})
		}
	}
	failed := p.committing * 2 * max(t.self.Keepers, 1) // every keeper may have as many on their way
	streams := 0
	for _, facts := range p.facts {
		failed += facts.Failed.Len()
		if !facts.Due.Empty() {
			streams++
		}
	}
	if p.accepted || failed < freeFailures {
		return true
	}

	before := uint32(neighboursBefore / max(streams, 1))
	after := uint32(max(neighboursAfter/max(streams, 1), minNumbersAfter))
	around := frame.Span(n-min(before, n), n+min(after, frame.MaxN+1-n))
	all, succeeded := 0, 0
	for _, facts := range p.facts {
		done := around.Intersect(facts.Done)
		all += around.Intersect(facts.Due).Union(done).Len()
		succeeded += done.Minus(facts.Failed).Len()
	}
	return 2*succeeded >= all
}

// reviewFailure lets a proven failure through to its commit, holds its frame, or has it wait.
//
// Until the frames after it have been tried, a burst of bad frames looks like a breakdown. Holding a
// frame gives up its claim and its proof, which every keeper then makes again. So a few may wait with both.
func (t *Table) reviewFailure(it *item) {
	p := it.pass
	if it.letThrough {
		return
	}
	if it.pendingSince.IsZero() {
		it.pendingSince = t.now
		p.pending++
	}
	if t.mayFail(p, it.key.N) {
		it.letThrough = true
		p.pending--
		p.committing++
		return
	}
	nothingToWaitFor := len(p.backlog) == 0 && t.quiet(p)
	if len(p.held) > 0 || p.pending > maxPending || nothingToWaitFor || t.since(it.pendingSince) > t.config.Deadline/2 {
		t.hold(it, it.provenFailure)
	}
}

// dropFailure forgets an item's failure, however far it had got.
func (it *item) dropFailure() {
	if it.letThrough {
		it.pass.committing--
	} else if !it.pendingSince.IsZero() {
		it.pass.pending--
	}
	it.provenFailure, it.pendingSince, it.letThrough = nil, time.Time{}, false
}

// hold closes the item of a frame that has failed, unless it has an output after all.
func (t *Table) hold(it *item, failure *attempt) {
	if slices.ContainsFunc(it.attempts, func(a *attempt) bool { return a.State == work.Finished }) {
		return
	}
	p, s := it.pass, it.series
	t.giveBack(it)
	t.close(it)
	if p.retry == it.key {
		p.retry = frame.Key{}
	}
	p.lastFailure = failure.Error
	t.setHeld(p, s, s.held.With(it.key.N))
}

func (t *Table) setHeld(p *pass, s *series, held frame.Set) {
	if s.held.Empty() && !held.Empty() {
		p.held = append(p.held, s)
	} else if held.Empty() {
		p.held = without(p.held, s)
	}
	s.held = held
	t.relist(s)
}

func (t *Table) releaseAll(p *pass) {
	for _, s := range slices.Clone(p.held) {
		t.setHeld(p, s, nil)
	}
}

// reviewHeld releases held frames whose neighbours have since succeeded, and now and then has another one tried.
func (t *Table) reviewHeld(p *pass) {
	for i := 0; i < reviewsASweep && len(p.held) > 0; i++ {
		if s, n := p.pickHeld(); t.mayFail(p, n) {
			t.setHeld(p, s, s.held.Without(n))
		}
	}
	// Frames that have not been tried go first: they may be the neighbours that the held ones wait for.
	if len(p.held) == 0 || len(p.backlog) > 0 || t.now.Before(p.retryAt) || t.findItem(p.retry) != nil {
		return
	}
	s, n := p.pickHeld()
	p.retry, p.retryAt = s.id.At(n), t.now.Add(retryHeldEvery)
	for _, s := range p.held {
		t.relist(s)
	}
}

// pickHeld picks another held frame each time.
func (p *pass) pickHeld() (*series, uint32) {
	p.turn++
	s := p.held[scatter(frame.Span(0, uint32(len(p.held))), p.turn*p.turn)]
	return s, scatter(s.held, p.turn)
}

// failsOnMost reports whether the held frames need a person. A few may only be waiting for their neighbours.
func (t *Table) failsOnMost(p *pass) bool {
	held := 0
	for _, s := range p.held {
		held += s.held.Len()
	}
	return held >= freeFailures || held > 0 && t.quiet(p)
}

// quiet reports whether a pass has gone without a result for longer than its frames take.
func (t *Table) quiet(p *pass) bool {
	return t.since(p.moved) > max(stallAfter, overdueFactor*p.took.longest())
}
