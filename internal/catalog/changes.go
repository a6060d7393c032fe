package catalog

import (
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// reviewSize is about how many series one review announces. Summing them up and
// planning their repair takes a keeper a few milliseconds.
const reviewSize = 256

// Changed lists, in order, the series of which something may have changed since the last call.
func (v *View) Changed() []frame.Series {
	if len(v.changed) == 0 {
		return nil
	}
	changed := slices.SortedFunc(maps.Keys(v.changed), frame.Series.Compare)
	v.changed = map[frame.Series]struct{}{}
	return changed
}

// ChangeAll has Changed list every series: those of runs that are being taken at once,
// and a year of settled ones bit by bit, so that live frames and readers do not wait
// behind them. Only the work on those is put off. Answers about them are never stale.
func (v *View) ChangeAll() {
	for _, id := range slices.Backward(v.Runs()) {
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

// review announces the next few settled runs.
func (v *View) review() {
	for announced := 0; announced < reviewSize && len(v.queue) > 0; v.queue = v.queue[1:] {
		r := v.queue[0]
		r.queued = false
		v.announceRun(r)
		announced += len(r.series)
	}
}

func (v *View) announceRun(r *run) {
	for name := range r.series {
		v.announce(name)
	}
}

func (v *View) announce(name frame.Series) {
	v.changed[name] = struct{}{}
	if v.doubtful[name] == nil {
		v.doubtful[name] = &doubt{}
	}
}
