package lineage

import (
	"fmt"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A redo finishes only if its run is not deleted, and if the passes above it still make the inputs that it lacks.

// stepBefore is the command that must come before a redo of some tasks, or is empty.
func (q *Inquiry) stepBefore(outputs frame.Series, tasks frame.Set) string {
	if q.record().Deletion.InGrace {
		return fmt.Sprintf("butterfly run undelete %d", q.run)
	}
	for _, input := range q.inputsToCome(outputs, tasks) {
		if control := q.db.Control(q.run, input.Pass); control.Paused && !control.Cancelled {
			return fmt.Sprintf("butterfly pass resume %d %s", q.run, input.Pass)
		}
	}
	return ""
}

// waitsForCancelled reports whether a redo of any of some tasks in the inquiry's run would wait for ever.
func (q *Inquiry) waitsForCancelled(next FrameSets) bool {
	for outputs, tasks := range next {
		if outputs.Run != q.run {
			continue
		}
		for _, input := range q.inputsToCome(outputs, tasks) {
			if q.is(cancelled, input) {
				return true
			}
		}
	}
	return false
}

// inputsToCome has the first result that some tasks would wait for, of each series further up their chain.
func (q *Inquiry) inputsToCome(outputs frame.Series, tasks frame.Set) (first []frame.Key) {
	plan := q.planNow(outputs.Pass)
	if plan.Input == "" || tasks.Empty() {
		return nil
	}
	inputs := plan.InputPlan().TasksOf(plan.Spans(tasks))
	for _, source := range plan.Sources(outputs.Stream) {
		found := q.existing(source).Intersect(inputs)
		q.relyOnSet(atHand, source, found, inputs.Minus(found))
		if done, _ := q.db.Done(source); !found.Minus(done).Empty() {
			first = append(first, source.At(found.Minus(done)[0].From))
			first = append(first, q.inputsToCome(source, found.Minus(done))...)
		}
	}
	return first
}
