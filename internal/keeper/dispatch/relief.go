package dispatch

import (
	"cmp"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// Each keeper keeps headroom for the live run among its own workers. A later pass whose tasks take nearly all of one
// keeper's slots, memory or devices could then never start, however idle the other keepers' workers are. So a keeper
// may leave the live run to another keeper that has enough idle slots for it, and give a whole worker to that pass.
//
// Two keepers must not rely on each other. So one relies only on a keeper that comes before it in the cluster file, or
// that has no worker for the wide pass.

func isWideAndLater(p *pass) bool { return p.priority == background && !p.fitsAnySlot() }

// takesKeptAmounts reports whether one of a later pass's tasks, on whichever worker, would leave too little memory or
// too few devices for the headroom.
func (t *Table) takesKeptAmounts(p *pass) bool {
	first := t.order[0]
	if first.headroom == 0 || len(p.needs) == 0 {
		return false
	}
	fit := func(w *worker, inUse work.Amounts) int {
		if !w.suits(first) {
			return 0
		}
		return w.has.Fit(first.needs, inUse, w.slots/first.width)
	}
	spare := -first.headroom
	for _, w := range t.roster {
		spare += fit(w, nil)
	}
	leavesEnough := func(w *worker) bool { return w.suits(p) && fit(w, nil)-fit(w, p.needs) <= spare }
	return !slices.ContainsFunc(t.roster, leavesEnough)
}

// idleForUrgent is for this keeper's Report: the slots beyond its headroom that any more urgent pass could have now.
// It is 0 unless a wide pass may have a use for it.
func (t *Table) idleForUrgent() int {
	if !slices.ContainsFunc(t.passes, isWideAndLater) {
		return 0
	}
	idle := t.counts.Slots - t.counts.Busy
	for _, p := range t.passes {
		if p.priority < background {
			idle = min(idle, t.freeFor(p, idle)*p.width)
		}
	}
	return max(idle-t.reserve(), 0)
}

// isRelieved reports whether another keeper can take over the urgent passes from this one, for a wide pass's sake.
// It cannot if their frames have been left waiting, as when only this site has them.
func (t *Table) isRelieved(wide *pass) bool {
	if !t.evicted.IsZero() && t.now.Sub(t.evicted) < t.config.Deadline {
		return false
	}
	for _, p := range t.passes {
		if p.priority < background && !p.starved.IsZero() && t.since(p.starved) >= giveBackAfter {
			return false
		}
	}
	wanted := t.counts.Slots - t.leftToLaterPasses()
	return slices.ContainsFunc(t.self.Reports, func(r Report) bool {
		comesFirst := cmp.Or(cmp.Compare(r.Site, t.self.Site), cmp.Compare(r.Keeper, t.self.Keeper)) < 0
		return r.Idle >= max(wanted, 1) && (comesFirst || slices.Contains(r.Unfit, wide.id))
	})
}
