package dispatch

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// maxAttempts bounds a frame's attempts at one time: the first, and speculative ones.
const maxAttempts = 3

type claimState uint8

const (
	unclaimed claimState = iota
	claiming             // asked for
	won                  // the ledger said so
	claimed              // and the facts have shown it, so their silence now means that it lapsed
)

// An item is a frame that this keeper is seeing to, in one pass.
type item struct {
	key     frame.Key
	series  *series
	pass    *pass
	created time.Time
	// exists says that this site has been seen to hold the frame. A worker's word
	// that it processed one is not enough to commit on.
	exists bool

	claim       claimState
	pausedUntil time.Time // it is not claimed again before this
	needySince  time.Time // since when it has been claimed and without a worker
	starved     time.Time // since when it has wanted one, claimed or not; see evict.go

	attempts []*attempt // those that may yet give a result
	tried    []*worker  // those that failed on it or returned it
	offered  bool       // other keepers have had a turn since the last of those
	evidence
	referral

	longestTransfer time.Duration // of those that were given up

	waiting, closed bool
}

// item finds or makes a frame's item.
func (t *Table) item(s *series, n uint32) *item {
	it := s.items[n]
	if it == nil {
		p := t.pass(s)
		it = &item{key: s.id.At(n), series: s, pass: p, created: t.now, exists: s.facts.Due.Has(n)}
		if s.items[n] = it; !s.taken.Has(n) {
			s.taken = s.taken.With(n)
			t.relist(s)
		}
		p.items++
		it.wake()
	}
	return it
}

func (t *Table) findItem(key frame.Key) *item {
	if s := t.series[key.Series()]; s != nil {
		return s.items[key.N]
	}
	return nil
}

func (it *item) attempt(name string) *attempt {
	if i := slices.IndexFunc(it.attempts, func(a *attempt) bool { return a.Attempt == name }); i >= 0 {
		return it.attempts[i]
	}
	return nil
}

// wake has the next Step look at the item.
func (it *item) wake() {
	if !it.waiting && !it.closed {
		it.waiting, it.pass.waiting = true, append(it.pass.waiting, it)
	}
}

// review applies new facts to an item.
func (t *Table) review(it *item) {
	facts, n := &it.series.facts, it.key.N
	it.exists = it.exists || facts.Due.Has(n)
	switch {
	case !facts.active() || facts.Done.Has(n):
		it.succeeded = facts.Done.Has(n) && !facts.Failed.Has(n)
		t.noteFluke(it)
		t.close(it)
		return
	case it.claim == won && facts.Mine.Has(n):
		it.claim = claimed
	case it.claim == won && facts.Others.Has(n), it.claim == claimed && !facts.Mine.Has(n):
		it.claim = unclaimed
		it.wake()
	}
}

// close forgets an item, and stops whatever is still being done for it.
func (t *Table) close(it *item) {
	for _, a := range slices.Clone(it.attempts) {
		t.revoke(a)
	}
	it.closed = true
	it.pass.items--
	delete(it.series.items, it.key.N)
	it.series.taken = it.series.taken.Without(it.key.N)
}

// abandon closes an item whose frame has no result, and returns the frame to the backlog.
func (t *Table) abandon(it *item) {
	t.close(it)
	t.relist(it.series)
	t.release(it.series)
}

// serveWaiting gives each of a pass's waiting items what it needs, oldest first.
func (t *Table) serveWaiting(p *pass, slots *budget) {
	waiting := p.waiting
	p.waiting = nil
	slices.SortFunc(waiting, func(a, b *item) int { return a.key.Compare(b.key) })
	for _, it := range waiting {
		it.waiting = false
		if !it.closed && !t.serve(it, slots) {
			it.wake()
		}
	}
}

// serve takes an item's next step: it asks for a claim, a worker or a commit. It reports
// whether the item can now be left alone until something happens to it.
func (t *Table) serve(it *item, slots *budget) (settled bool) {
	committing := t.commit(it)
	needy := it.needsAttempt()
	switch {
	case it.claim == claiming:
		if needy {
			slots.own++
		}
		return false
	case t.leftToOtherSite(it):
		t.leave(it)
		return false
	case it.claim == unclaimed:
		t.reclaim(it, needy, slots)
		return false
	case t.othersShouldTry(it):
		t.giveBack(it)
		return false
	case needy && !it.hasInputs():
		t.awaitFrame(it, slots)
		return false
	case needy:
		t.place(it, slots)
		return false
	}
	it.needySince = time.Time{}
	return !committing && !it.awaitsProgram()
}

// hasInputs reports whether an attempt can be given its inputs. Which those are is known only while the task is due.
func (it *item) hasInputs() bool {
	return it.exists && (it.series.facts.Scope == nil || it.series.facts.Due.Has(it.key.N))
}

// needsAttempt reports whether the frame may be tried, and has no attempt that is still counted on.
func (it *item) needsAttempt() bool {
	return !slices.ContainsFunc(it.attempts, (*attempt).promising) && it.mayBeTried()
}

// counted is the number of the frame's attempts that are not extra.
func (it *item) counted() (count int) {
	for _, a := range it.attempts {
		if !a.extra {
			count++
		}
	}
	return count
}

// othersShouldTry reports whether a frame has just failed on the last of this keeper's workers.
func (t *Table) othersShouldTry(it *item) bool {
	justFailed := it.failures() > it.borrowed && !it.offered && it.counted() == 0
	referred := it.failures() == strikesToFail-1 && it.owedToOtherSite() && !it.programSound // it goes with its strikes
	return justFailed && it.failures() < strikesToFail && !referred && !t.hasNewWorker(it)
}

// awaitFrame keeps a slot free for a frame that was claimed in transit, or lets other keepers have one that
// is too slow to come. If the other site gets it first, this site's copy is mostly nearer than a new claim would be.
func (t *Table) awaitFrame(it *item, slots *budget) {
	limit := giveBackAfter
	if it.series.facts.Coming.Has(it.key.N) {
		limit = maxTransit
	}
	if t.since(it.created) < limit {
		slots.own++
	} else {
		t.giveBack(it)
	}
}

// place finds a worker for a claimed item, or else lets other keepers have it.
func (t *Table) place(it *item, slots *budget) {
	// The headroom has done its part when the frame was claimed.
	if w := t.workerFor(it); w != nil && slots.spare(t)+slots.reserve > 0 && !t.hasHadItsTurn(it.pass) {
		t.grant(w, it)
		it.needySince = time.Time{}
		return
	}
	if slots.queued++; it.needySince.IsZero() {
		it.needySince = t.now
	} else if t.since(it.needySince) >= giveBackAfter && !t.triesHere(it) {
		t.giveBack(it)
	}
}

// reclaim sees to an item that has no claim: one that was given back, lost in a
// race, brought here by a worker, or whose claim lapsed.
func (t *Table) reclaim(it *item, needy bool, slots *budget) {
	if t.now.Before(it.pausedUntil) {
		return // other keepers are having their turn
	}
	facts, n := &it.series.facts, it.key.N
	if wonUnawares := t.self.Ledger && facts.Mine.Has(n); wonUnawares {
		it.claim = claimed
		return
	}
	worthKeeping := len(it.attempts) > 0 || it.failures() > 0 || it.deaths+it.signals > 0 && facts.Due.Has(n)
	if !worthKeeping {
		t.abandon(it)
		return
	}
	claimable := t.self.Ledger && it.series.open.Has(n)
	if !claimable {
		return
	}
	if !needy {
		t.askClaim(it)
		return
	}
	it.offered = true // any keeper could have claimed it, also if an attempt ended here after it was given back
	if hasWorker := slots.spare(t) > 0 && t.workerFor(it) != nil; hasWorker {
		t.askClaim(it)
		slots.own++
	}
}

func (t *Table) askClaim(it *item) {
	it.claim = claiming
	t.actions.Claim = append(t.actions.Claim, it.key)
}

// Claimed answers an Actions.Claim. If the ledger did not answer, nothing was won.
func (t *Table) Claimed(now time.Time, asked, wonKeys []frame.Key) {
	t.now = now
	for _, key := range wonKeys {
		if it := t.findItem(key); it != nil && it.claim == claiming {
			it.claim = won
			if it.series.facts.Mine.Has(key.N) {
				it.claim = claimed
			}
		}
	}
	for _, key := range asked {
		if it := t.findItem(key); it != nil && it.claim == claiming {
			// It takes a moment for the facts to show who won.
			it.claim, it.pausedUntil = unclaimed, now.Add(patience)
			t.counts.ClaimsLost++
		}
	}
	t.counts.ClaimsWon += len(wonKeys)
}

// giveBack gives up an item's claim, and leaves the frame to other keepers for a while.
func (t *Table) giveBack(it *item) {
	if it.claim != unclaimed {
		t.actions.Unclaim = append(t.actions.Unclaim, it.key)
	}
	it.claim, it.pausedUntil, it.needySince, it.offered = unclaimed, t.now.Add(giveBackPause), time.Time{}, true
	it.wake()
}

// commit asks for the commits that are due, and reports whether any is still to be decided.
func (t *Table) commit(it *item) (pending bool) {
	if t.condemned(it) {
		t.askCommit(it.provenFailure)
	}
	pending = it.provenFailure != nil
	for _, a := range it.attempts {
		if a.State == work.Finished {
			t.askCommit(a)
			pending = true
		}
	}
	return pending
}

func (t *Table) askCommit(a *attempt) {
	if a.committing || !a.item.exists || !t.self.Ledger || t.now.Before(a.retryAt) {
		return
	}
	a.committing = true
	t.actions.Commit = append(t.actions.Commit, Commit{a.Report, a.worker.id, a.ran, a.worker.connection, a.suspect})
}

// Committed answers an Actions.Commit.
func (t *Table) Committed(now time.Time, c Commit, outcome Outcome) {
	t.now = now
	it := t.findItem(c.Key)
	if it == nil {
		return
	}
	a := it.provenFailure // its name is also an attempt's, if a worker that was thought dead has turned up
	if c.State == work.Finished {
		a = it.attempt(c.Attempt)
	}
	if a == nil || a.Attempt != c.Attempt {
		return
	}
	// Even a decided item stays until the facts show its result. Until then they
	// would offer the frame again.
	a.committing, a.retryAt = outcome == Decided, now.Add(retryAfter)
	if outcome == ShutOut {
		t.stop(a, work.Returned, "its worker was revoked")
		return
	}
	if outcome != NotCopied {
		a.copyFailures, a.overdue, a.worker.uncopied = 0, false, false
		return
	}
	a.copyFailures++
	if c.State == work.Failed {
		if a.copyFailures >= maxCopyFailures {
			// The store with its log may be gone for good, so the third attempt is made again.
			it.provenFailure, it.strikes, it.sentenced = nil, strikesToFail-1, false
			it.wake()
		}
		return
	}
	if a.copyFailures >= maxCopyFailures {
		// Its store may be gone for good. Keep trying, but count on it no longer.
		a.overdue, a.retryAt = true, now.Add(backoff(a.copyFailures-maxCopyFailures+1))
		a.worker.uncopied = true
		if it.counted() >= maxAttempts && it.needsAttempt() && t.since(a.started) > t.config.Deadline/4 {
			// The other attempts' stores may be gone too, and no other keeper has taken the frame. Make room for one more.
			t.stop(a, work.Returned, "its output could not be copied to a second machine")
		}
	}
}
