package lineage

import (
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
)

// conflictsIn is, by stream, the frames of a run under whose names different bytes were sent.
func (j *Judge) conflictsIn(run uint64) map[string]frame.Set {
	return j.watch.Snapshot(run).Conflicts(run)
}

// readsConflict reports whether such a frame goes into any of a pass's tasks, directly or through a chain.
func (q *Inquiry) readsConflict(plan task.Plan) bool {
	for stream, frames := range q.conflicts() {
		inRun := frames.Intersect(q.owed()(stream))
		if read, _ := plan.Reads(stream, inRun); !read.Empty() {
			return true
		}
	}
	return false
}

// restsOnConflict reports whether such a frame goes into a task, directly or through a chain.
func (q *Inquiry) restsOnConflict(plan task.Plan, key frame.Key) bool {
	for stream, frames := range q.conflicts() {
		if read, group := plan.Reads(stream, frames); group == key.Stream && plan.TasksOf(read).Has(key.N) {
			return true
		}
	}
	return false
}

// calibratedByConflict reports whether such a frame has gone into a rolling file with which some frames were
// processed, in a pass or further up its chain.
func (q *Inquiry) calibratedByConflict(plan task.Plan, frames frame.Range) bool {
	if len(q.conflicts()) == 0 {
		return false
	}
	for plan.Input != "" {
		plan = plan.InputPlan()
	}
	for _, file := range q.db.Rolling(plan.Pass) {
		for stream, doubled := range q.conflicts() {
			if read, _ := file.Source.Reads(stream, doubled); file.Carries(file.Source.TasksOf(read), frames) {
				return true
			}
		}
	}
	return false
}

// touchedByConflict reports whether such a frame goes into a task, as an input or through its own run's calibration.
func (q *Inquiry) touchedByConflict(key frame.Key) bool {
	plan := q.planNow(key.Pass)
	return q.restsOnConflict(plan, key) || q.calibratedByConflict(plan, plan.Spans(frame.SetOf(key.N))[0])
}
