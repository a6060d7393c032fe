package lineage

import (
	"context"
	"net/http"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A pass may have chosen just the frames of an output that its run's end cut short. If the end is moved on, that
// output is incomplete to everybody else. To this pass it stays right, and its longer replacement is wrong.

// asReadBy is the inquiry that judges an output as a pass's input. For a short one, the run ends where the choice does.
func (q *Inquiry) asReadBy(reader task.Plan, input frame.Key) *Inquiry {
	short, end, ok := reader.ShortInput()
	if !ok || input.N != short || q.owed()("").End() <= end {
		return q
	}
	q.relyOn(question{Topic: aboutEnd}) // the true one
	record, then := q.record(), q.Inquire(q.run)
	record.Ended, record.Frames = true, end
	then.record = func() inventory.RunRecord { return record }
	then.owed = func() task.Owed { return q.owed().Below(end) }
	then.passes, then.Files, then.walk, then.premises = q.passes, q.Files, q.walk, q.premises
	return then
}

// judgeInputOf is judgeInput, for a pass that may have a short input.
func (q *Inquiry) judgeInputOf(ctx context.Context, reader task.Plan, in task.Input) (bool, FrameSets, error) {
	then := q.asReadBy(reader, in.Key)
	good, next, err := then.judgeInput(ctx, in)
	if then != q && !good && err == nil { // a redo of the input goes by today's end
		_, next, err = q.judgeInput(ctx, in)
	}
	return good, next, err
}

// CheckShortInputs refuses a redo that needs a short input made again, since that would have unchosen frames.
func (q *Inquiry) CheckShortInputs(ctx context.Context, redo results.Pass) error {
	plan := q.db.PlanOf(redo)
	short, end, ok := plan.ShortInput()
	then := q.asReadBy(plan, frame.Key{N: short})
	if !ok || then == q || redo.Distrusts != "" { // which must mark its results in any case
		return nil
	}
	for _, group := range plan.GroupNames(q.watch.StreamsOf(q.run)) {
		if plan.Select(group, plan.TasksOf(frame.SetOf(end))).Empty() {
			continue
		}
		for _, source := range plan.Sources(group) {
			var w wholeness
			input, found, err := then.lookUp(ctx, source.At(short))
			if err == nil && found {
				w, err = then.wholenessOf(ctx, input)
			}
			if err != nil {
				return wire.Errorf(http.StatusServiceUnavailable, "cannot tell whether its inputs are whole: %v", err)
			}
			if len(w.next) > 0 {
				return wire.Errorf(http.StatusConflict, "the run's end has moved, so pass %s can no longer give a "+
					"whole output of %s that stops before frame %d, as pass %s chose: begin a new pass",
					plan.Input, source.Stream, end, redo.Redoes)
			}
		}
	}
	return nil
}
