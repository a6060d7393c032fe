package catalog

import (
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// reviewSize is about how many series one review announces. Summing them up and
// planning their repair takes a keeper a few milliseconds.
const reviewSize = 256

// fewMovements is how many machines may come or go between two reviews, and have every series announced at once.
const fewMovements = 8

// Changed lists, in order, the series of which something may have changed since the last call.
func (v *View) Changed() []frame.Series {
	changed := slices.Grow([]frame.Series(nil), len(v.changed))
	for _, s := range v.changed {
		changed, s.changed = append(changed, s.name), false
	}
	slices.SortFunc(changed, frame.Series.Compare)
	clear(v.changed)
	v.changed = v.changed[:0]
	return changed
}

// Corrected lists the runs whose end has been changed or withdrawn since the last call.
func (v *View) Corrected() (runs []uint64) {
	runs, v.corrected = v.corrected, nil
	return runs
}

// ChangeAll has Changed list every series: those of runs that are being taken at once,
// and a year of settled ones bit by bit, so that live frames and readers do not wait
// behind them. Only the work on those is put off. Answers about them are never stale.
func (v *View) ChangeAll() {
	v.touchedAll = true
	for _, id := range slices.Backward(v.ids) {
		if r := v.runs[id]; r.record.Settled {
			v.enqueue(r)
		} else {
			v.announceRun(r)
		}
	}
}

// enqueue keeps a run's place if it has one, so a node that comes and goes starves none.
func (v *View) enqueue(r *run) {
	if !r.queued {
		r.queued, v.queue = true, append(v.queue, r)
	}
}

// review announces what setState has put off, and the next few settled runs.
func (v *View) review() {
	if v.movements > fewMovements {
		v.ChangeAll()
	}
	v.movements = 0
	for announced := 0; announced < reviewSize && len(v.queue) > 0; v.queue = v.queue[1:] {
		r := v.queue[0]
		r.queued = false
		v.announceRun(r)
		announced += len(r.series.list)
	}
}

func (v *View) announceRun(r *run) {
	for _, s := range r.series.list {
		v.announce(s)
	}
}

func (v *View) announce(s *series) {
	if !s.changed {
		s.changed, v.changed = true, append(v.changed, s)
	}
	if !s.toConfirm {
		s.toConfirm, v.toConfirm = true, append(v.toConfirm, s)
	}
}
