package lineage

import (
	"context"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// suspect reports whether a result is a failure that is still in doubt.
func (q *Inquiry) suspect(r results.Result) bool {
	return r.Suspect && q.is(stillSuspect, r.Key)
}

// belowRecovered is the tasks of a series that have, anywhere up their chain, a suspect failure that was recovered,
// or a frame that came after it was overdue.
func (q *Inquiry) belowRecovered(outputs frame.Series) (tasks frame.Set) {
	plan := q.planNow(outputs.Pass)
	for _, source := range plan.Sources(outputs.Stream) {
		if source.Raw() {
			tasks = tasks.Union(plan.TasksOf(q.watch.Snapshot(source.Run).CameLate(source)))
			continue
		}
		inputs := q.db.Suspects(source).Recovered.Union(q.belowRecovered(source))
		tasks = tasks.Union(plan.TasksOf(plan.InputPlan().Spans(inputs)))
	}
	return tasks
}

// Exposed is the tasks of a series whose results may have done without such an input.
func (q *Inquiry) Exposed(outputs frame.Series) frame.Set {
	done, _ := q.db.Done(outputs)
	return q.belowRecovered(outputs).Intersect(done)
}

// DidWithout is the Exposed tasks whose results lack what has since come or been made, and that a redo would now make
// whole. It leaves out those that a redo has taken up.
func (q *Inquiry) DidWithout(ctx context.Context, outputs frame.Series) (due frame.Set, _ error) {
	tasks := q.Exposed(outputs)
	if tasks.Empty() {
		return nil, nil
	}
	if files, err := q.SoundnessOfFiles(ctx, q.planNow(outputs.Pass).Pass); err != nil || !files.Sound {
		return nil, err // only a person gives a redo other files
	}
	for n := range tasks.Minus(q.db.OwedByRedos(outputs, tasks)).All() {
		r, _, err := q.lookUp(ctx, outputs.At(n))
		if err != nil {
			return nil, err
		}
		w, err := q.wholenessOf(ctx, r)
		if err != nil {
			return nil, err
		}
		if w.next[outputs].Has(n) {
			due = due.With(n)
		}
	}
	return due, nil
}
