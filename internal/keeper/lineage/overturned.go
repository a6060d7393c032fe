package lineage

import (
	"context"
	"fmt"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// An overturning is the tasks of a series whose incomplete output a failure has replaced. They count as failures.
type overturning struct {
	tasks frame.Set
	basis string // what was known when they were judged
}

// Overturned is those tasks of a series, as FindOverturned last found them.
func (j *Judge) Overturned(outputs frame.Series) frame.Set { return j.overturningOf(outputs).tasks }

func (j *Judge) overturningOf(outputs frame.Series) overturning {
	stored, _ := j.overturned.Load(outputs)
	o, _ := stored.(overturning)
	return o
}

// FindOverturned judges a pass's outputs on whose tasks a redo has failed, unless nothing has changed since last time.
func (j *Judge) FindOverturned(ctx context.Context, run uint64, pass string) error {
	q := j.Inquire(run)
	family := q.family(pass)
	if len(family) < 2 {
		return nil
	}
	for _, group := range q.planNow(pass).GroupNames(j.watch.StreamsOf(run)) {
		outputs := frame.Series{Run: run, Pass: pass, Stream: group}
		var tasks frame.Set
		results := 0
		for _, p := range family {
			done, failed := j.db.Done(outputs.InPass(p.Name))
			tasks, results = tasks.Union(failed.Minus(j.db.Suspects(outputs.InPass(p.Name)).Open)), results+done.Len()
		}
		done, failed := j.db.Done(outputs)
		if tasks = tasks.Intersect(done).Minus(failed); tasks.Empty() {
			continue
		}
		now := overturning{basis: fmt.Sprint(tasks.Len(), results, q.record().Frames, len(j.db.Distrusts(run, pass)))}
		if j.overturningOf(outputs).basis == now.basis {
			continue
		}
		for n := range tasks.All() {
			if is, err := q.isOverturned(ctx, outputs.At(n)); err != nil {
				return err
			} else if is {
				now.tasks = now.tasks.With(n)
			}
		}
		j.overturned.Store(outputs, now)
		j.watch.ResultsChanged(outputs)
	}
	return nil
}

func (q *Inquiry) isOverturned(ctx context.Context, key frame.Key) (bool, error) {
	defer q.Forget()
	r, _, err := q.lookUp(ctx, key)
	if err != nil {
		return false, err
	}
	w, err := q.wholenessOf(ctx, r)
	_, failed := q.db.Done(key.Series().InPass(w.replacedIn))
	return failed.Has(key.N), err
}
