package watch

import (
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A Queue has the runs that have changed since its owner last took them: in their records, frames, passes or results.
// Background work goes by a Queue, and never by the list of all runs, so that settled runs cost nothing.
//
// All runs are in it at first, and again whenever a machine comes or goes, or the map changes.
// Only one goroutine at a time may use it.
type Queue struct {
	w     *Watcher
	again []uint64

	// The view's lock guards these.
	changed map[uint64]struct{}
	all     bool
}

// NewQueue makes a Queue that lasts as long as the keeper.
func (w *Watcher) NewQueue() *Queue {
	w.mu.Lock()
	defer w.mu.Unlock()
	q := &Queue{w: w, changed: map[uint64]struct{}{}, all: true}
	w.queues = append(w.queues, q)
	return q
}

// Again has the next Take give a run, whether or not it changes. That is for work which has failed, or waits for a
// time.
func (q *Queue) Again(run uint64) { q.again = append(q.again, run) }

// Take empties the queue, and gives its runs in rising order. The view may not have heard of them all.
func (q *Queue) Take() []uint64 {
	return slices.DeleteFunc(q.TakeWithFiles(), func(run uint64) bool { return run == frame.FileRun })
}

// TakeWithFiles is Take, with frame.FileRun too if the files have changed.
func (q *Queue) TakeWithFiles() []uint64 {
	runs := append(q.takeChanged(), q.again...)
	q.again = nil
	slices.Sort(runs)
	return slices.Compact(runs)
}

// takeChanged also hands the view's changes to all other queues, so a change costs the view nothing for each queue.
func (q *Queue) takeChanged() (runs []uint64) {
	q.w.mu.Lock()
	defer q.w.mu.Unlock()
	q.w.hearResults()
	touched, all := q.w.view.Touched()
	for _, each := range q.w.queues {
		each.all = each.all || all
		for _, run := range touched {
			each.changed[run] = struct{}{}
		}
	}
	if q.all {
		runs = q.w.view.Debtors()
	}
	runs = slices.AppendSeq(runs, maps.Keys(q.changed))
	q.changed, q.all = map[uint64]struct{}{}, false
	return runs
}
