package dispatch

import "github.com/halcyon-daq/butterfly/internal/work"

// Any number of processes may run under one worker node's name, and each says
// for itself how many slots it has. The cluster file bounds their sum. First come
// is first served, and a process that finds none left asks again with each heartbeat.

// allot returns how many of the slots that a process offers it may have.
func (t *Table) allot(w *worker, offered int) int {
	others := t.allotted[w.id.Node] - w.allotted
	return max(0, min(offered, t.config.MaxSlots(w.id.Node)-others))
}

// charge sets how many of its node's slots a process uses up.
func (t *Table) charge(w *worker, slots int) {
	t.allotted[w.id.Node] += slots - w.allotted
	w.allotted = slots
}

// Holds returns the lease of an attempt, if the worker is running it.
func (t *Table) Holds(id WorkerID, attempt string) (work.Lease, bool) {
	if w := t.workers[id]; w != nil {
		if a := w.byName[attempt]; a != nil && a.running() {
			return a.Lease, true
		}
	}
	return work.Lease{}, false
}
