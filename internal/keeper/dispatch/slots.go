package dispatch

import (
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// Any number of processes may run under one worker node's name, and each says
// for itself how many slots it has. The cluster file bounds their sum, and that of each job's. First come
// is first served, and a process that finds none left asks again with each heartbeat.

// room returns how many slots the other processes of its node, and of its job, leave for a process.
func (t *Table) room(w *worker) int {
	free := t.config.MaxSlots(w.id.Node) - t.allotted[w.id.Node]
	if w.id.Job != "" {
		free = min(free, t.config.JobSlots(w.id.Node)-t.allotted[w.id.Name()])
	}
	return max(0, free+w.allotted)
}

// charge sets how many of its node's and its job's slots a process uses up.
func (t *Table) charge(w *worker, slots int) {
	for _, name := range slices.Compact([]string{w.id.Node, w.id.Name()}) {
		if t.allotted[name] += slots - w.allotted; t.allotted[name] == 0 {
			delete(t.allotted, name) // jobs come and go without end
		}
	}
	w.allotted = slots
}

// stopExcess stops the youngest attempts of a process until the rest fit its room, and names them. Otherwise one key could
// gather any number of leases, by bringing them from other keepers, or by falling silent until its slots are given away.
func (t *Table) stopExcess(w *worker) (stopped []string) {
	for _, a := range slices.Backward(slices.Clone(w.attempts)) {
		if a.occupying() && w.busy > t.room(w) {
			t.stop(a, work.Returned, "the worker holds more leases than the cluster file allows")
			stopped = append(stopped, a.Attempt)
		}
	}
	return stopped
}

// saveUp gives each background pass that waits for more than a slot the worker that has the most free.
// Slots come free one at a time, so a pass that takes them singly would otherwise get them all.
// Nothing is saved for a task that could not start even if all later passes stood back, unless the keeper is relieved.
func (t *Table) saveUp() {
	t.savers = t.savers[:0]
	for _, p := range t.passes {
		p.relieved = false
		if p.fitsAnySlot() || p.priority != background || p.restrained() ||
			len(p.backlog) == 0 && !slices.ContainsFunc(p.waiting, (*item).needsAttempt) {
			continue
		}
		if p.saving = nil; p.width > t.leftToLaterPasses() || t.takesKeptAmounts(p) {
			if p.relieved = isWideAndLater(p) && t.isRelieved(p); !p.relieved {
				continue
			}
		}
		for e := t.ready.Front(); e != nil; e = e.Next() {
			w := e.Value.(*worker)
			fits := t.available(w) && w.suits(p) && w.couldSaveUp(p)
			if fits && (p.saving == nil || w.slots-w.busy > p.saving.slots-p.saving.busy) {
				p.saving = w
			}
		}
		t.savers = append(t.savers, p)
	}
}

// leftToLaterPasses is the slots that more urgent passes neither fill nor keep free.
func (t *Table) leftToLaterPasses() int {
	left, reserve := t.counts.Slots, 0
	for _, p := range t.passes {
		if p.priority < background {
			left, reserve = left-p.slots, t.reserve()
		}
	}
	return left - reserve
}

// couldSaveUp reports whether one more of a pass's tasks would fit a worker once the later passes' attempts had ended.
// If its own attempts have all the memory or the devices, it would keep slots empty for nothing.
func (w *worker) couldSaveUp(p *pass) bool {
	return w.fitWithout(p, func(a *attempt) bool {
		return (a.pass.priority == background || p.relieved) && (a.pass != p || len(p.needs) == 0)
	}) > 0
}

// reserve is the slots of the headroom.
func (t *Table) reserve() int { return (t.counts.Slots + headroom/2) / headroom }

// savedFrom reports whether a worker is being saved up by a pass whose turn comes before this one's.
func (t *Table) savedFrom(w *worker, p *pass) bool {
	return slices.ContainsFunc(t.savers, func(saver *pass) bool {
		if p.priority < background {
			return saver.saving == w && saver.relieved
		}
		return saver.saving == w && compareGrants(saver, p) < 0
	})
}

// keepFor keeps free, for the rest of this Step, the slots into which a prompt pass's waiting tasks fit. The budget only counts slots,
// which is enough for tasks of one. A wider task needs them on one worker, where a single attempt of a later pass would spoil the fit.
// It keeps their memory and devices likewise, and those of the headroom if the pass is the first.
func (t *Table) keepFor(p *pass) {
	if p.fitsAnySlot() || !t.self.Ledger {
		return
	}
	tasks := 0
	if p == t.order[0] {
		tasks = p.headroom
	}
	for _, s := range p.backlog {
		tasks += s.wanted.Len()
	}
	for _, it := range p.waiting {
		if it.series.open.Has(it.key.N) && it.needsAttempt() {
			tasks++
		}
	}
	for e := t.ready.Front(); e != nil && tasks > 0; e = e.Next() {
		if w := e.Value.(*worker); t.readyFor(w, p) {
			fit := min(w.fit(p, t.free(w)), tasks)
			t.kept[w], tasks = t.kept[w]+fit*p.width, tasks-fit
			w.kept.Add(p.needs, fit)
			w.inUse.Add(p.needs, fit)
		}
	}
}

// releaseKept ends a Step.
func (t *Table) releaseKept() {
	for w := range t.kept {
		w.inUse.Add(w.kept, -1)
		clear(w.kept)
	}
	clear(t.kept)
}

// reviewHeadroom counts a tenth of the tasks that the workers' memory and devices allow a prompt pass.
func (t *Table) reviewHeadroom(p *pass) {
	if p.headroom = 0; len(p.needs) == 0 || p.priority == background {
		return
	}
	for _, w := range t.roster {
		if w.suits(p) {
			p.headroom += w.has.Fit(p.needs, nil, w.slots/p.width)
		}
	}
	p.headroom = (p.headroom + headroom/2) / headroom
}

// free is those of a worker's slots that are neither busy nor kept for an earlier pass.
func (t *Table) free(w *worker) int { return w.slots - w.busy - t.kept[w] }

// Holds returns the lease of an attempt, if the worker is running it.
func (t *Table) Holds(id WorkerID, attempt string) (work.Lease, bool) {
	if w := t.workers[id]; w != nil {
		if a := w.byName[attempt]; a != nil && a.running() {
			return a.Lease, true
		}
	}
	return work.Lease{}, false
}
