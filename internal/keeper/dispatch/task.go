package dispatch

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/work"
)

// maxAttempts bounds a frame's attempts at one time: the first, and backups.
const maxAttempts = 3

type claimState uint8

const (
	unclaimed claimState = iota
	claiming             // asked for
	won                  // the ledger said so
	claimed              // and the facts have shown it, so their silence now means that it lapsed
)

// A task is a frame that this keeper is seeing to, in one pass.
type task struct {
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

	attempts      []*attempt // those that may yet give a result
	tried         []*worker  // those that failed on it or returned it
	offered       bool       // other keepers have had a turn since the last of those
	strikes       []*strike
	confirmedAt   time.Time // when the last of them was
	provenFailure *attempt  // the failure that is proven
	pendingSince  time.Time // since when reviewFailure has had it waiting
	letThrough    bool      // reviewFailure has allowed it to be committed
	suspicion

	waiting, closed bool
}

// task finds or makes a frame's task.
func (t *Table) task(s *series, n uint32) *task {
	k := s.tasks[n]
	if k == nil {
		p := t.pass(s)
		k = &task{key: s.id.At(n), series: s, pass: p, created: t.now, exists: s.facts.Due.Has(n)}
		s.tasks[n], s.taken = k, s.taken.With(n)
		p.tasks++
		t.relist(s)
		k.wake()
	}
	return k
}

func (t *Table) findTask(key frame.Key) *task {
	if s := t.series[key.Series()]; s != nil {
		return s.tasks[key.N]
	}
	return nil
}

func (k *task) attempt(name string) *attempt {
	if i := slices.IndexFunc(k.attempts, func(a *attempt) bool { return a.Attempt == name }); i >= 0 {
		return k.attempts[i]
	}
	return nil
}

// wake has the next Step look at the task.
func (k *task) wake() {
	if !k.waiting && !k.closed {
		k.waiting, k.pass.waiting = true, append(k.pass.waiting, k)
	}
}

// review applies new facts to a task.
func (t *Table) review(k *task) {
	facts, n := &k.series.facts, k.key.N
	k.exists = k.exists || facts.Due.Has(n)
	switch {
	case !facts.active() || facts.Done.Has(n):
		t.close(k)
		return
	case k.claim == won && facts.Mine.Has(n):
		k.claim = claimed
	case k.claim == won && facts.Others.Has(n), k.claim == claimed && !facts.Mine.Has(n):
		k.claim = unclaimed
		k.wake()
	}
	t.dropOtherBuilds(k)
}

// dropOtherBuilds forgets what builds that the pass does not take have made of a frame.
func (t *Table) dropOtherBuilds(k *task) {
	other := func(a *attempt) bool { return a != nil && !k.pass.takes(a.ProgramID) }
	for _, a := range slices.Backward(k.attempts) {
		if other(a) {
			t.revoke(a)
		}
	}
	for _, s := range slices.Backward(k.strikes) {
		if other(s.attempt) {
			s.drop()
		}
	}
	if other(k.fatal) {
		k.suspicion = suspicion{}
		k.wake()
	}
	if other(k.provenFailure) {
		k.dropFailure()
	}
}

// close forgets a task, and stops whatever is still being done for it.
func (t *Table) close(k *task) {
	for _, a := range slices.Clone(k.attempts) {
		t.revoke(a)
	}
	for _, s := range slices.Clone(k.strikes) {
		s.drop()
	}
	k.dropFailure()
	k.closed = true
	k.pass.tasks--
	delete(k.series.tasks, k.key.N)
	k.series.taken = k.series.taken.Without(k.key.N)
}

// tend gives each of a pass's waiting tasks what it needs, oldest first.
func (t *Table) tend(p *pass, slots *budget) {
	waiting := p.waiting
	p.waiting = nil
	slices.SortFunc(waiting, func(a, b *task) int { return a.key.Compare(b.key) })
	for _, k := range waiting {
		k.waiting = false
		if !k.closed && !t.serve(k, slots) {
			k.wake()
		}
	}
}

// serve takes a task's next step: it asks for a claim, a worker or a commit. It reports
// whether the task can now be left alone until something happens to it.
func (t *Table) serve(k *task, slots *budget) (settled bool) {
	failureIsNear := t.reviewSuspect(k)
	if k.provenFailure != nil {
		t.reviewFailure(k)
	}
	if k.closed {
		return true
	}
	committing := t.commit(k) || failureIsNear
	needy := k.needsAttempt()
	switch {
	case k.claim == claiming:
		if needy {
			slots.own++
		}
		return false
	case k.claim == unclaimed:
		t.reclaim(k, needy, slots)
		return false
	case needy && !k.exists:
		t.awaitFrame(k, slots)
		return false
	case needy:
		t.place(k, slots)
		return false
	}
	k.needySince = time.Time{}
	return !committing
}

// needsAttempt reports whether the frame may be tried, and has no attempt that is still counted on.
func (k *task) needsAttempt() bool {
	promising := slices.ContainsFunc(k.attempts, func(a *attempt) bool { return !a.overdue })
	return !promising && k.mayBeTried()
}

// awaitFrame keeps a slot free for a frame that was claimed in transit, or lets other keepers have one that
// is too slow to come. If the other site gets it first, this site's copy is mostly nearer than a new claim would be.
func (t *Table) awaitFrame(k *task, slots *budget) {
	limit := giveBackAfter
	if k.series.facts.Coming.Has(k.key.N) {
		limit = maxTransit
	}
	if t.since(k.created) < limit {
		slots.own++
	} else {
		t.giveBack(k)
	}
}

// place finds a worker for a claimed task, or else lets other keepers have it.
func (t *Table) place(k *task, slots *budget) {
	// The headroom has done its part when the frame was claimed.
	if w := t.workerFor(k); w != nil && slots.spare(t)+slots.reserve > 0 {
		t.grant(w, k)
		k.needySince = time.Time{}
	} else if k.needySince.IsZero() {
		k.needySince = t.now
	} else if t.since(k.needySince) >= giveBackAfter {
		t.giveBack(k)
	}
}

// reclaim sees to a task that has no claim: one that was given back, lost in a
// race, brought here by a worker, or whose claim lapsed.
func (t *Table) reclaim(k *task, needy bool, slots *budget) {
	switch {
	case t.now.Before(k.pausedUntil):
	case t.self.Ledger && k.series.facts.Mine.Has(k.key.N):
		k.claim = claimed // it was won after all, though the answer was lost
	case len(k.attempts) == 0 && len(k.strikes) == 0 && (k.deaths == 0 || !k.series.facts.Due.Has(k.key.N)):
		t.close(k)
		t.relist(k.series)
		t.release(k.series)
	case !t.self.Ledger || !k.series.open.Has(k.key.N):
	case !needy:
		t.askClaim(k)
	case slots.spare(t) > 0 && t.workerFor(k) != nil:
		t.askClaim(k)
		slots.own++
	}
}

func (t *Table) askClaim(k *task) {
	k.claim = claiming
	t.actions.Claim = append(t.actions.Claim, k.key)
}

// Claimed answers an Actions.Claim. If the ledger did not answer, nothing was won.
func (t *Table) Claimed(now time.Time, asked, wonKeys []frame.Key) {
	t.now = now
	for _, key := range wonKeys {
		if k := t.findTask(key); k != nil && k.claim == claiming {
			k.claim = won
			if k.series.facts.Mine.Has(key.N) {
				k.claim = claimed
			}
		}
	}
	for _, key := range asked {
		if k := t.findTask(key); k != nil && k.claim == claiming {
			// It takes a moment for the facts to show who won.
			k.claim, k.pausedUntil = unclaimed, now.Add(patience)
			t.counts.ClaimsLost++
		}
	}
	t.counts.ClaimsWon += len(wonKeys)
}

// giveBack gives up a task's claim, and leaves the frame to other keepers for a while.
func (t *Table) giveBack(k *task) {
	if k.claim != unclaimed {
		t.actions.Unclaim = append(t.actions.Unclaim, k.key)
	}
	k.claim, k.pausedUntil, k.needySince, k.offered = unclaimed, t.now.Add(giveBackPause), time.Time{}, true
	k.wake()
}

// commit asks for the commits that are due, and reports whether any is still to be decided.
func (t *Table) commit(k *task) (pending bool) {
	if k.provenFailure != nil {
		if k.letThrough {
			t.askCommit(k.provenFailure)
		}
		pending = true
	}
	for _, a := range k.attempts {
		if a.State == work.Finished {
			t.askCommit(a)
			pending = true
		}
	}
	return pending
}

func (t *Table) askCommit(a *attempt) {
	if a.committing || !a.task.exists || !t.self.Ledger || t.now.Before(a.retryAt) {
		return
	}
	a.committing = true
	t.actions.Commit = append(t.actions.Commit, Commit{a.Report, a.worker.id})
}

// Committed answers an Actions.Commit.
func (t *Table) Committed(now time.Time, c Commit, outcome Outcome) {
	t.now = now
	k := t.findTask(c.Key)
	if k == nil {
		return
	}
	a := k.provenFailure // its name is also an attempt's, if a worker that was thought dead has turned up
	if c.State == work.Finished {
		a = k.attempt(c.Attempt)
	}
	if a == nil || a.Attempt != c.Attempt {
		return
	}
	// Even a decided task stays until the facts show its result. Until then they
	// would offer the frame again.
	a.committing, a.retryAt = outcome == Decided, now.Add(retryAfter)
	if outcome != NotCopied {
		a.copyFailures, a.overdue = 0, false
		return
	}
	a.copyFailures++
	if a.copyFailures >= maxCopyFailures {
		// Its store may be gone for good. Keep trying, but count on it no longer.
		a.overdue, a.retryAt = true, now.Add(backoff(a.copyFailures-maxCopyFailures+1))
		if len(k.attempts) >= maxAttempts && k.needsAttempt() && t.since(a.started) > t.config.Deadline/4 {
			// The other attempts' stores may be gone too, and no other keeper has taken the frame. Make room for one more.
			t.stop(a, work.Returned, "its output could not be copied to a second machine")
		}
	}
}
