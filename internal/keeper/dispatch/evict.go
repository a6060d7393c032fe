package dispatch

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// evictFor stops the youngest attempts of passes with a lower priority, once a prompt pass
// has wanted their slots for a tenth of its deadline. Headroom makes that rare: it takes a
// pass that hangs, or one with long frames that filled every slot between runs.
func (t *Table) evictFor(p *pass) {
	if p.priority == background {
		return
	}
	limit := t.config.Deadline / 10
	works := !p.contained && t.hasWorkerFor(p)
	if works || !p.busy() {
		p.canaryWanted = t.now
	} else if t.since(p.canaryWanted) >= limit {
		t.evictForCanary(p)
	}
	if !works {
		return
	}
	if !p.starved.IsZero() && t.since(p.starved) >= limit {
		p.starved = t.now
		wanted := 0
		for _, s := range p.backlog {
			wanted += s.wanted.Len()
		}
		t.evict(p, wanted, func(w *worker) bool { return w.suits(p) || t.awaitsCanary(w, p) })
	}
	// A frame that has been tried is in no backlog, and not every worker will do for it.
	for _, it := range p.waiting {
		switch {
		case !t.self.Ledger || !it.series.open.Has(it.key.N) || !it.needsAttempt() || it.deadly() ||
			t.leftToOtherSite(it) ||
			it.counted() >= maxAttempts:
			it.starved = time.Time{}
		case it.starved.IsZero():
			it.starved = t.now
		case t.since(it.starved) >= limit:
			it.starved = t.now
			anyWillDo := !t.hasNewWorker(it)
			t.evict(p, 1, func(w *worker) bool { return w.suits(p) && (anyWillDo || !it.knows(w)) })
		}
	}
}

// evictForCanary makes room for one canary of a pass that no worker will do for. Nothing else can show that its program has been mended.
// The canary is sent in the same Step, before any later pass has its turn.
func (t *Table) evictForCanary(p *pass) {
	awaits := func(w *worker) bool { return t.awaitsCanary(w, p) }
	fits := func(w *worker) bool { return awaits(w) && w.hasRoomFor(p) }
	if slices.ContainsFunc(t.roster, awaits) && !slices.ContainsFunc(t.roster, fits) {
		p.canaryWanted = t.now
		t.evict(p, 1, awaits)
		t.reviewOutbreak(p) // which chooses the worker
	}
}

// awaitsCanary reports whether a worker is kept from a pass's frames, and may now have a canary.
func (t *Table) awaitsCanary(w *worker, p *pass) bool {
	d := w.probations[p]
	due := d != nil && d.quarantined()
	if p.contained {
		due = t.probeIsDue(p)
	}
	return due && w.runs(p) && (d == nil || !d.hasCanary() && !t.now.Before(d.canaryAt))
}

// evict frees slots for up to count attempts of a pass, on workers that will do.
// An attempt needs all its slots on one worker, so nothing is stopped on a worker where that would make no room.
func (t *Table) evict(p *pass, count int, willDo func(*worker) bool) {
	for _, later := range slices.Backward(t.order) {
		if later.priority <= p.priority {
			return
		}
		for _, a := range slices.Backward(slices.Concat(later.overdue, later.running)) {
			if count <= 0 {
				return
			}
			if a.occupying() && willDo(a.worker) {
				count -= t.makeRoom(p, a)
			}
		}
	}
}

// makeRoom stops an attempt, and as many of the youngest beside it as it takes for one more of a pass's to fit
// their worker. If there are too few that it may stop, it stops none. It returns how many more fit.
func (t *Table) makeRoom(p *pass, first *attempt) int {
	w, victims := first.worker, []*attempt{first}
	gain := func() int {
		return w.fitWithout(p, func(a *attempt) bool { return slices.Contains(victims, a) }) - w.fit(p, w.slots-w.busy)
	}
	for _, a := range slices.Backward(w.attempts) {
		if gain() == 0 && a != first && a.occupying() && a.pass.priority > p.priority {
			victims = append(victims, a)
		}
	}
	gained := gain()
	if gained == 0 {
		return 0
	}
	for i := len(victims) - 1; i >= 0 && len(p.needs) > 0; i-- { // some may have none of what it lacks
		all := victims
		if victims = slices.Delete(slices.Clone(all), i, i+1); gain() < gained {
			victims = all
		}
	}
	t.evicted = t.now
	for _, a := range victims {
		t.stop(a, work.Returned, "a more urgent pass needed the slot")
		if a.item != nil {
			t.giveBack(a.item)
		}
	}
	return gained
}
