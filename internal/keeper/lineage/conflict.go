package lineage

import (
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/task"
)

// conflictsIn is, by stream, the frames of a run under whose names different bytes were sent.
func (j *Judge) conflictsIn(run uint64) map[string]frame.Set {
	j.watch.Lock()
	defer j.watch.Unlock()
	conflicts := map[string]frame.Set{}
	for _, name := range j.watch.View.Series(run, "") {
		if frames := j.watch.View.Summary(name).Conflicts; !frames.Empty() {
			conflicts[name.Stream] = frames
		}
	}
	return conflicts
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
