package lineage

import (
	"context"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// awaitsRedo reports whether a task of a first pass has a result, and is the next to be redone for that result's sake.
func (q *Inquiry) awaitsRedo(ctx context.Context, key frame.Key) (bool, error) {
	r, found, err := q.lookUp(ctx, key)
	if err != nil || !found {
		return false, err
	}
	w, err := q.wholenessOf(ctx, r)
	_, whole := w.next[frame.Series{Run: key.Run, Pass: key.Pass}]
	return err == nil && (whole || w.next[key.Series()].Has(key.N)), err
}

// OnlyMends reports whether a new redo is known to have only tasks that await one, and that no other has taken up.
func (q *Inquiry) OnlyMends(ctx context.Context, redo results.Pass) bool {
	ctx, cancel := context.WithTimeout(ctx, timing.LedgerSession) // its owner is waiting for an answer
	defer cancel()
	plan := q.db.PlanOf(redo)
	for _, group := range plan.GroupNames(q.watch.StreamsOf(q.run)) {
		outputs := frame.Series{Run: q.run, Pass: FirstOf(redo.Redoes, q.passes), Stream: group}
		tasks := plan.Tasks(group, q.owed())
		if !q.db.OwedByRedos(outputs, tasks).Empty() {
			return false
		}
		for n := range tasks.All() {
			if awaits, _ := q.awaitsRedo(ctx, outputs.At(n)); !awaits {
				return false
			}
			q.Forget()
		}
	}
	return true
}

// into is the inquiry that finds the cures for a run's tasks. Those of a file may be in another run.
func (q *Inquiry) into(run uint64) *Inquiry {
	if run == q.run {
		return q
	}
	if q.elsewhere[run] == nil {
		q.elsewhere[run] = q.Inquire(run)
	}
	return q.elsewhere[run]
}

// groupsToRedo lists the groups in which the same task awaits a redo as in the given one, which is among them. A late
// buffer or a corrected end spoils a span in hundreds of streams, and a run has no room for a redo of each.
func (q *Inquiry) groupsToRedo(ctx context.Context, key frame.Key) ([]string, error) {
	own, span := key.Stream, frame.Key{Pass: key.Pass, N: key.N}
	groups, known := q.dueGroups[span]
	if !known {
		for _, key.Stream = range q.planNow(key.Pass).GroupNames(q.watch.StreamsOf(q.run)) {
			if awaits, err := q.awaitsRedo(ctx, key); err != nil {
				return nil, err
			} else if awaits {
				groups = append(groups, key.Stream)
			}
			q.Forget()
		}
		q.dueGroups[span] = groups
	}
	return inventory.Union(groups, []string{own}), nil
}

// maxRow bounds the results that are looked up for the sake of one. Ten hours of one-second tasks are 36 such rows.
const maxRow = 1000

// rowToRedo is a task and its neighbours, as far as they all await a redo. A late buffer spoils many tasks in a row,
// and so does a rolling file. It passes over numbers with no result, such as those that a sample leaves out.
func (q *Inquiry) rowToRedo(ctx context.Context, key frame.Key) (_ frame.Set, err error) {
	outputs := key.Series()
	if row := q.dueRows[outputs]; row.Has(key.N) {
		return row, nil
	}
	first, last, start := key.N, key.N, key.N-key.N%maxRow
	goesOn := func(n uint32, end *uint32) bool {
		defer q.Forget()
		var found, awaits bool
		if _, found, err = q.lookUp(ctx, outputs.At(n)); err == nil && found {
			if awaits, err = q.awaitsRedo(ctx, outputs.At(n)); awaits {
				*end = n
			}
		}
		return err == nil && (awaits || !found)
	}
	for n := first; n > start && goesOn(n-1, &first); n-- {
	}
	done, _ := q.db.Done(outputs)
	for n := last + 1; err == nil && n%maxRow != 0 && n < done.End() && goesOn(n, &last); n++ {
	}
	if err != nil {
		return nil, err
	}
	q.dueRows[outputs] = frame.Span(first, last+1)
	return q.dueRows[outputs], nil
}
