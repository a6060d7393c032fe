package dispatch

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/work"
)

// evictFor stops the youngest attempts of passes with a lower priority, once a prompt pass
// has wanted their slots for a tenth of its deadline. Headroom makes that rare: it takes a
// pass that hangs, or one with long frames that filled every slot between runs.
func (t *Table) evictFor(p *pass) {
	if p.priority == background {
		return
	}
	limit := t.config.Deadline / 10
	if !p.starved.IsZero() && t.since(p.starved) >= limit {
		p.starved = t.now
		wanted := 0
		for _, s := range p.backlog {
			wanted += s.wanted.Len()
		}
		t.evict(p, wanted, func(w *worker) bool { return w.suits(p) })
	}
	// A frame that has been tried is in no backlog, and not every worker will do for it.
	for _, it := range p.waiting {
		switch {
		case !t.self.Ledger || !it.series.open.Has(it.key.N) || !it.needsAttempt() || it.suspect() || it.counted() >= maxAttempts:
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

// evict frees slots for up to count attempts of a pass, on workers that will do.
func (t *Table) evict(p *pass, count int, willDo func(*worker) bool) {
	count *= p.width
	for _, later := range slices.Backward(t.order) {
		if later.priority <= p.priority {
			return
		}
		for _, a := range slices.Backward(slices.Concat(later.overdue, later.running)) {
			if count <= 0 {
				return
			}
			if a.running() && willDo(a.worker) {
				t.stop(a, work.Returned, "a more urgent pass needed the slot")
				if a.item != nil {
					t.giveBack(a.item)
				}
				count -= later.width
			}
		}
	}
}
