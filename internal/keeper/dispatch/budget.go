package dispatch

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/work"
)

// A retry budget: a frame fails at its third failed attempt or death. A worker that keeps failing is rested.
// While the program has not got past a frame, its failure is held for half of the deadline, and is then suspect.
const (
	strikesToFail      = 3
	failuresASlot      = 3
	signalsExcused     = 3
	retryDeferredEvery = time.Second
)

// evidence is what one keeper has against a frame.
type evidence struct {
	strikes, borrowed, signals int
	failedAt                   time.Time
	provenFailure              *attempt // the third strike
	held, refunded, sentenced  bool
}

// A rest keeps a worker from a pass in which it keeps failing.
type rest struct {
	failures int // in a row
	until    time.Time
}

func (w *worker) rested(p *pass) bool { return w.rests[p].failures >= failuresASlot*max(w.slots, 1) }

func signalled(r work.Report) bool { return r.State == work.Returned && r.Cause == work.Signalled }

func (a *attempt) outOfExcuses() bool { return a.Canary || a.item.signals >= signalsExcused }

func (it *item) mayBeTried() bool { return it.provenFailure == nil }

func (t *Table) accepted(p *pass) bool { return t.config.Facts(p.series(p.streams[0])).AcceptFailures }

func (t *Table) recordFailure(a *attempt) {
	if a.Canary {
		return
	}
	w, r := a.worker, a.worker.rests[a.pass]
	if r.failures++; r.failures >= failuresASlot*w.slots {
		r.until = t.now.Add(backoff(r.failures - failuresASlot*w.slots + 1))
	}
	w.rests[a.pass] = r
	t.strike(a)
}

func (t *Table) recordDeath(attempts []*attempt) {
	for _, a := range attempts {
		a.State, a.Error = work.Failed, "workers died of it"
		t.strike(a)
	}
}

func (t *Table) strike(a *attempt) {
	it := a.item
	it.avoid(a.worker)
	it.strikes, it.failedAt, it.leftFor, it.pass.lastFailure = it.strikes+1, t.now, 0, a.Error
	if it.strikes == strikesToFail {
		it.provenFailure, a.suspect = a, a.outOfTurn && it.owedToOtherSite()
	}
	it.wake()
}

func (t *Table) condemned(it *item) bool { return it.sentenced }

// reviewFailures is the circuit breaker. A frame that was held gets its budget back once, when the program works.
func (t *Table) reviewFailures(p *pass) {
	p.tripped = false
	if !slices.ContainsFunc(p.waiting, func(it *item) bool { return it.provenFailure != nil }) {
		return
	}
	v, vouched := t.survey(p), t.voucher(p)
	for _, it := range p.waiting {
		switch sound := v.vouchesFor(it.key.N) || vouched(it.key.N); {
		case it.provenFailure == nil || it.sentenced:
		case sound && it.held && !it.refunded && !v.accepted:
			it.evidence = evidence{refunded: true}
		case sound:
			it.sentenced = true
		case t.since(it.created) > t.config.Deadline/2:
			it.sentenced, it.provenFailure.suspect = true, true
		default:
			it.held, p.tripped = true, true
		}
	}
}
