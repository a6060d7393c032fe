package dispatch

import "iter"

// listReady puts a worker last among those that have a free slot.
func (t *Table) listReady(w *worker) {
	w.inReady = t.ready.PushBack(w)
	if w.machine != "" {
		t.readyOn[w.machine] = append(t.readyOn[w.machine], w)
	}
}

func (t *Table) unlistReady(w *worker) {
	t.ready.Remove(w.inReady)
	w.inReady = nil
	if t.readyOn[w.machine] = without(t.readyOn[w.machine], w); len(t.readyOn[w.machine]) == 0 {
		delete(t.readyOn, w.machine)
	}
}

// nearestFirst yields the workers that have a free slot. Those on a machine that has the item's frame come first, since
// the frame then crosses no network. That is only for a first attempt, in case the machine is at fault.
func (t *Table) nearestFirst(it *item) iter.Seq[*worker] {
	var machines []string
	if len(t.readyOn) > 0 && it.series.facts.Scope == nil && len(it.tried)+len(it.attempts)+it.deaths == 0 {
		machines = t.config.Machines(it.key.InPass(""))
	}
	return func(yield func(*worker) bool) {
		for _, machine := range machines {
			for _, w := range t.readyOn[machine] {
				if !yield(w) {
					return
				}
			}
		}
		for e := t.ready.Front(); e != nil && yield(e.Value.(*worker)); {
			e = e.Next()
		}
	}
}
