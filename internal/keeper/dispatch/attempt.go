package dispatch

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

const (
	// maxCopyFailures is how often an output may fail to reach a second machine before a speculative attempt starts.
	maxCopyFailures = 3

	// An attempt is overdue when it has taken twice the longest of the last 256.
	// Whatever the spread of work times, fewer than one in 256 outlast even the
	// longest, so speculative attempts stay well under 1% without a model of the program.
	timesKept     = 256
	timesTrusted  = 32
	overdueFactor = 2
	minOverdue    = 5 * time.Second
	// An attempt has failed when it has outlasted both the deadline and this many times the longest.
	hungFactor = 20
)

// An attempt is a lease and what has become of it.
type attempt struct {
	work.Report
	worker  *worker
	pass    *pass
	item    *item // nil for a canary
	started time.Time
	needs   work.Amounts  // its pass's, when it began
	ran     time.Duration // until its last report
	moving  time.Duration // the part of that which it spent on transfers
	adopted bool          // it started under another keeper, so its time here says nothing
	beat    uint64        // the last heartbeat that reported it
	overdue bool          // it is no longer counted on
	extra   bool          // it never was, and nothing but its output matters; see adopt
	ended   bool
	vacated time.Time // when it freed its slots

	third     bool // it began after two strikes
	outOfTurn bool // it began while the other site was owed an attempt
	trial     bool // it began while its frame was deadly
	check     bool // it is a canary on a suspect failure, so to fail says nothing of its worker
	suspect   bool // see Commit

	committing   bool
	retryAt      time.Time
	copyFailures int
}

func (a *attempt) running() bool { return !a.ended && a.State <= work.Running }

// occupying reports whether to stop the attempt would free slots.
func (a *attempt) occupying() bool { return a.running() && !a.Held }

// promising reports whether its frame may wait for the attempt.
func (a *attempt) promising() bool { return !a.overdue && !a.extra }

func (a *attempt) stopped() bool { return !a.running() }

func (a *attempt) onTrial() bool { return a.running() && a.trial }

// grant leases a frame to a worker that has a free slot.
func (t *Table) grant(w *worker, it *item) {
	a := t.offer(w, it.pass, it.series.facts.lease(it.key))
	a.item, it.attempts = it, append(it.attempts, a)
	it.starved = time.Time{}
	a.third, a.trial = it.strikes == strikesToFail-1, it.deadly()
	a.outOfTurn = it.owedToOtherSite()
	t.counts.Attempts++
	if len(it.attempts) > 1 {
		t.counts.Speculative++
	}
}

// offer names and signs a lease, begins its attempt, and has the worker woken to hear of it.
func (t *Table) offer(w *worker, p *pass, lease work.Lease) *attempt {
	t.serial++
	lease.Attempt = w.id.Process + "-" + t.config.Name + "-" + strconv.FormatUint(t.serial, 10)
	lease.Serial = SerialOf(w.connection)
	lease.MAC = macOf(lease, t.config.LeaseKey, w.id)
	a := t.begin(w, p, work.Report{Lease: lease, State: work.Granted})
	if w.inReady != nil {
		t.unlistReady(w)
		t.listReady(w)
	}
	t.actions.Wake = append(t.actions.Wake, w.id)
	return a
}

// begin records a new attempt, which takes up some of its worker's slots.
func (t *Table) begin(w *worker, p *pass, r work.Report) *attempt {
	r.ProgramID = w.programs[p.program] // until the worker says which build it ran
	a := &attempt{Report: r, worker: w, pass: p, started: t.now, needs: p.needs}
	w.inUse.Add(a.needs, 1)
	w.attempts, w.byName[a.Attempt] = append(w.attempts, a), a
	p.running = append(p.running, a)
	p.slots, p.granted = p.slots+p.width, t.now
	if p.priority == background {
		t.granted, p.owner.slots = t.granted+p.width, p.owner.slots+p.width
	}
	t.resize(w, w.slots, w.busy+p.width)
	return a
}

// adopt takes over a lease that another keeper granted, or that this one had
// expired. It returns nil if no keeper did, or the frame has no use for it.
//
// Nothing says how old such a lease is, and a worker can end it and bring it back as often as it likes. So only a frame's
// first adoption puts off other attempts. A later one is extra: it may give the result, but the frame goes on as if it were not there.
func (t *Table) adopt(w *worker, r work.Report) *attempt {
	if r.Canary || r.State > work.Finished || w.revoked[r.Attempt] || r.MAC != macOf(r.Lease, t.config.LeaseKey, w.id) {
		return nil
	}
	if s := t.series[r.Key.Series()]; s != nil && s.facts.Done.Has(r.Key.N) {
		return nil // as for every output, which is reported once more after its commit
	}
	s := t.refresh(r.Key.Series())
	defer t.release(s)
	if !s.facts.active() || s.facts.Done.Has(r.Key.N) {
		return nil
	}
	it := t.item(s, r.Key.N)
	if a := it.attempt(r.Attempt); a != nil {
		// The attempt was kept when its worker fell silent, because it had finished. Give it back to the worker.
		a.worker, w.attempts, w.byName[a.Attempt] = w, append(w.attempts, a), a
		return a
	}
	a := t.begin(w, it.pass, work.Report{Lease: r.Lease, State: work.Running})
	a.item, a.adopted, it.attempts = it, true, append(it.attempts, a)
	it.pass.adopted = append(it.pass.adopted, a)
	if a.extra = t.now.Before(t.adoptions[r.Key]); !a.extra {
		it.pausedUntil = time.Time{}
	}
	t.adoptions[r.Key] = t.now.Add(t.overdueAfter(it.pass) + t.config.Deadline)
	it.acquit() // this may be the worker that was thought dead
	it.wake()
	t.counts.Adopted++
	return a
}

// progress applies a worker's report to a running attempt.
func (t *Table) progress(a *attempt, r work.Report) {
	if r.Cause == work.Transferring || a.Cause == work.Transferring {
		a.moving += t.since(a.started) - a.ran
	}
	r.Lease, a.ran = a.Lease, t.since(a.started)
	if signalled(r) && a.outOfExcuses() {
		r.State = work.Failed
	}
	over := r.State == work.Finished || r.State == work.Failed
	if over && a.pass.build == "" {
		return // it was adopted by a keeper that has yet to count the builds, and the worker will report it again
	}
	if over && !a.pass.takes(r.ProgramID) {
		r = work.Report{Lease: a.Lease, State: work.Returned, Error: "the pass keeps to another build than " + r.ProgramID}
	}
	switch {
	case r.State == work.Running:
		t.keepRunning(a, r)
	case r.State == work.Finished:
		t.finish(a, r)
	case a.extra:
		t.end(a, r)
	case r.State == work.Failed:
		t.end(a, r)
		t.recordFailure(a)
	case r.State == work.Returned:
		t.end(a, r)
		t.recordReturn(a)
	}
}

// keepRunning frees the slots of an attempt that is held. One that stays so is stopped, or a worker could hoard leases.
func (t *Table) keepRunning(a *attempt, r work.Report) {
	a.State, a.Cause = work.Running, r.Cause
	if a.Held && t.since(a.vacated) > timing.StopNotice+timing.LeaseExpiry {
		t.stop(a, work.Returned, "the worker held its output back for too long")
		t.recordReturn(a)
	} else if r.Held {
		t.vacate(a)
		a.Held = true
	}
}

// finish records that an attempt has succeeded. It frees its slot, but stays with its item until the commit.
func (t *Table) finish(a *attempt, r work.Report) {
	if !a.adopted {
		a.pass.took.add(t.since(a.started))
		a.pass.turnover.add(t.now, t.now.Sub(a.started))
		if shape, differs := a.shape(); differs && a.Scope.Without == "" && a.Scope.Outside == "" {
			a.pass.longestOf[shape] = max(a.pass.longestOf[shape], t.since(a.started))
		}
		a.worker.succeededIn, a.worker.succeededAt = a.pass, a.started
	}
	t.notePace(a)
	t.timeWorker(a)
	a.worker.returns, a.worker.overdue = 0, 0
	if a.pass.priority == background {
		delete(a.worker.later, a.pass.owner)
	}
	a.pass.outbreak = outbreak{clearedAt: t.now}
	if a.Canary {
		t.end(a, r)
	} else {
		a.Report, a.overdue = r, false
		a.pass.noteOutput(t.now, a.worker)
		t.vacate(a)
		t.counts.Uncommitted++
		a.pass.uncommitted++
		a.item.wake()
	}
	t.recordSuccess(a)
}

// recordReturn handles an attempt that could not fetch its frame or store its output. The cause may lie with the
// worker or with this site's copy, so neither gets a strike. Whichever of them does it again is paused.
func (t *Table) recordReturn(a *attempt) {
	w := a.worker
	a.pass.returned.note(a, t.now)
	// A later pass may lack room where others do not, so it pauses the worker only for its owner's later passes.
	returns, pausedUntil := &w.returns, &w.pausedUntil
	if a.pass.priority == background {
		a.pass.owner.returned.note(a, t.now)
		later := cmp.Or(w.later[a.pass.owner], &pause{})
		w.later[a.pass.owner], returns, pausedUntil = later, &later.returns, &later.until
	}
	if *returns++; *returns > 1 {
		*pausedUntil = t.now.Add(backoff(*returns - 1))
	}
	if it := a.item; it != nil {
		if signalled(a.Report) {
			it.signals++
		} else if len(it.tried) > 0 {
			t.giveBack(it) // the other site has another copy
		}
		it.avoid(w)
	}
}

// vacate frees an attempt's slots, unless it has done so before.
func (t *Table) vacate(a *attempt) {
	if !a.vacated.IsZero() {
		return
	}
	a.vacated = t.now
	a.pass.slots -= a.pass.width
	a.worker.inUse.Add(a.needs, -1)
	t.resize(a.worker, a.worker.slots, a.worker.busy-a.pass.width)
}

// end removes an attempt from its worker and its item. The worker hears of it in its next Orders.
func (t *Table) end(a *attempt, last work.Report) {
	w := a.worker
	if a.State == work.Finished {
		t.counts.Uncommitted--
		a.pass.uncommitted--
	} else {
		t.vacate(a)
	}
	a.Report, a.ended = last, true
	w.attempts = without(w.attempts, a)
	delete(w.byName, a.Attempt)
	t.counts.Ended[a.State]++
	if it := a.item; it != nil {
		it.attempts = without(it.attempts, a)
		it.wake()
		t.history = append(t.history[max(len(t.history)+1-historyKept, 0):], pastAttempt{a.Key, a.public()})
	}
}

// endAs ends an attempt without its worker's word.
func (t *Table) endAs(a *attempt, state work.State, why string) {
	t.end(a, work.Report{Lease: a.Lease, State: state, Error: why, ProgramID: a.ProgramID})
}

// revoke ends an attempt whose frame no longer needs it.
func (t *Table) revoke(a *attempt) {
	if a.State == work.Finished {
		t.end(a, a.Report)
		return
	}
	// A worker that may be sitting on its leases keeps getting some until it can be named for that.
	if overdue := a.worker.overdue; a.overdue && a.State == work.Running && (overdue == 0 || overdue >= sittingAfter) {
		t.timeWorker(a)
	}
	t.stop(a, work.Returned, "no longer needed")
}

// stop ends an attempt, and has its worker kill or forget it.
func (t *Table) stop(a *attempt, state work.State, why string) {
	t.endAs(a, state, why)
	a.worker.revoked[a.Attempt] = true
	t.actions.Wake = append(t.actions.Wake, a.worker.id)
}

// overdueAfter is how long an attempt of the pass may run before a speculative one starts beside it.
func (t *Table) overdueAfter(p *pass) time.Duration {
	least := minOverdue
	if p.took.count < timesTrusted {
		least = max(least, t.config.Deadline/4)
	}
	return max(least, overdueFactor*p.took.longest())
}

// findHung marks the attempts that are overdue, notes whether the whole pass hangs, and stops attempts that have run
// far too long. It looks only at the oldest attempts, so its cost does not grow with the number of slots.
func (t *Table) findHung(p *pass) {
	limit := t.overdueAfter(p)
	for len(p.running) > 0 && (!p.running[0].running() || t.since(p.running[0].started) > limit) {
		if a := p.running[0]; a.running() {
			a.overdue, p.overdue = true, append(p.overdue, a)
			if p.prompt() && p.took.count >= timesTrusted {
				a.worker.overdue++
				t.notePace(a) // it takes at least so long, and a quick worker may never let it finish
			}
			if a.item != nil {
				a.item.wake()
			}
		}
		p.running[0], p.running = nil, p.running[1:]
	}
	p.overdue = slices.DeleteFunc(p.overdue, (*attempt).stopped)
	if !t.self.Ledger {
		p.moved = t.now // the lack of results is not the program's doing
	}
	if len(p.overdue) > 0 && min(t.since(p.moved), t.since(p.produced)) > t.hungAfter(p) {
		p.hung = true
	}
	if p.took.count == 0 {
		t.cutShort(p)
		return
	}
	for _, a := range p.overdue {
		if limit, known := t.timeLimit(a); known && a.running() {
			t.enforce(a, limit)
		}
	}
}

// enforce stops an attempt that has outlasted a limit. Only the program's time counts against the frame.
// Transfers may just be slow, so the frame's next get twice as long.
func (t *Table) enforce(a *attempt, limit time.Duration) {
	patience := limit
	if a.item != nil {
		patience = max(limit, 2*a.item.longestTransfer)
	}
	switch {
	case a.Cause != work.Transferring && t.since(a.started)-a.moving > limit:
		t.stop(a, work.Failed, "the program was stopped after "+limit.Round(time.Second).String()+" without an answer")
		t.recordFailure(a)
	case a.Cause == work.Transferring && a.moving > patience:
		if a.item != nil {
			a.item.longestTransfer = a.moving
		}
		t.stop(a, work.Returned, "its transfers to and from the stores took over "+patience.Round(time.Second).String())
		t.recordReturn(a)
	}
}

// timeLimit is how long an attempt may run before it has failed. It goes by the tasks that are like its own, and with none
// there is no telling. If the program has a timeout, this only backs that up: it leaves a deadline's time to spare.
func (t *Table) timeLimit(a *attempt) (limit time.Duration, known bool) {
	p := a.pass
	timeout, longest, known := t.config.Timeouts[p.program], p.took.longest(), true
	if shape, differs := a.shape(); differs && timeout == 0 && !t.accepted(p) {
		longest, known = p.longestOf[shape]
	}
	return max(timeout+t.config.Deadline, hungFactor*longest), known
}

// A shape is what makes tasks alike, in a pass whose tasks may differ.
type shape struct {
	group  string
	length uint32
}

// shape also reports whether the pass's tasks may differ. Those of a prompt pass have one deadline, whatever their size.
func (a *attempt) shape() (_ shape, differs bool) {
	return shape{a.Key.Stream, a.Scope.Length}, !a.pass.prompt() && !a.Scope.OneFrame()
}

// hungAfter is how long a pass with overdue attempts may go without a result before it counts as hung.
func (t *Table) hungAfter(p *pass) time.Duration { return max(t.overdueAfter(p), t.config.Deadline/4) }

// cutShort starts over the attempts of a prompt pass that has never finished one, in case whatever
// they wait for has been mended. For all we know the program is just slow, so this counts against
// no frame and the limit doubles each time. A later pass has no deadline, and may take hours.
func (t *Table) cutShort(p *pass) {
	limit := t.config.Deadline << p.cutShort
	if !p.prompt() || len(p.overdue) == 0 || t.since(p.overdue[0].started) <= limit {
		return
	}
	p.cutShort++
	for _, a := range p.overdue {
		t.stop(a, work.Returned, "the program has finished no frame in "+limit.String())
	}
	p.overdue = nil
}

// workTimes remembers how long a pass's last successful attempts took.
type workTimes struct {
	times [timesKept]time.Duration
	count int
}

func (w *workTimes) add(d time.Duration) {
	w.times[w.count%timesKept] = d
	w.count++
}

func (w *workTimes) longest() time.Duration { return slices.Max(w.times[:]) }

// backoff is 1, 2, 4 and then 8 seconds.
func backoff(times int) time.Duration { return time.Second << min(times-1, 3) }

func without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(other T) bool { return other == item })
}
