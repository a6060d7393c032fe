package tasks

import (
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// A task does not wait for ever for a frame of which nobody can say whether it exists. It goes on without, the view
// records the frame as overdue, and package passes has the task redone if the frame comes.

// waitName is the name under which something waits for a raw series' frames. No pass has a slash in its name.
func waitName(raw frame.Series, waiter string) frame.Series { return raw.InPass("/" + waiter) }

// giveUpOn records frames as overdue, and returns them. It gives up on none just after the ledger was out of reach: a
// keeper that was cut off may find the ledger again before it hears of the frames that came meanwhile. The caller holds
// the view's lock.
func (b *Board) giveUpOn(raw frame.Series, frames frame.Set) frame.Set {
	if !frames.Empty() && time.Since(b.ledgerMissed) < timing.PeerSilence {
		b.changedRuns[raw.Run] = struct{}{} // to look again
		return nil
	}
	b.view.RecordOverdue(raw, frames, clock.Now())
	return frames
}

// awaitBuffers times the frames of an ended run that wait for a silent buffer. The caller holds the view's lock.
func (b *Board) awaitBuffers(run uint64) {
	overdue, wait := 0, b.unknownWait()
	for _, raw := range b.view.Series(run, "") {
		awaited := b.view.AwaitsBuffer(raw).Minus(b.view.Overdue(raw))
		b.giveUpOn(raw, b.waitFor(waitName(raw, ""), awaited, wait))
		overdue += b.view.Overdue(raw).Len()
	}
	if overdue != b.overdueIn[run] { // as when the buffer answers again, which changes no version of the view's
		b.overdueIn[run] = overdue
		b.view.TouchRun(run)
	}
}

// overdueForLater is the frames that a later pass does without. Of those that it awaits, it always waits for the ones
// that are known to be safe somewhere. The caller holds the view's lock.
func (b *Board) overdueForLater(pass string, raw frame.Series, awaited frame.Set, wait time.Duration) frame.Set {
	if run, _ := b.view.Run(raw.Run); run.Ended {
		delete(b.unknown, waitName(raw, pass))
		return b.view.Overdue(raw)
	}
	return b.giveUpOn(raw, b.waitFor(waitName(raw, pass), b.view.Unaccounted(raw, awaited), wait))
}

// absences is the inputs from one of a plan's sources that will not come, and those that wait for overdue frames.
func (b *Board) absences(
	view *catalog.Facts,
	plan task.Plan,
	source frame.Series,
	overdue func(raw frame.Series) frame.Set,
) task.Supply {
	_, failed := b.db.Done(source)
	supply := task.Supply{Missing: b.lineage.LostForGood(view, source).Union(failed)}
	if source.Raw() {
		supply.Unknown = overdue(source)
	} else {
		supply.Unknown = b.stranded(view, plan.InputPlan(), source.Stream, overdue)
	}
	return supply
}

// stranded is a group's tasks that have no result, and nothing to read until an overdue frame comes.
func (b *Board) stranded(
	view *catalog.Facts,
	plan task.Plan,
	group string,
	overdue func(raw frame.Series) frame.Set,
) frame.Set {
	done, _ := b.db.Done(frame.Series{Run: plan.Run, Pass: plan.Name, Stream: group})
	return plan.Stranded(group, view.Owed(plan.Run), func(source frame.Series) task.Supply {
		return b.absences(view, plan, source, overdue)
	}).Minus(done)
}

// Stranded counts the tasks of an ended run's pass that cannot run before a silent buffer answers.
func (b *Board) Stranded(view *catalog.Facts, plan task.Plan) (tasks int) {
	for _, group := range plan.GroupNames(view.Streams(plan.Run)) {
		tasks += b.stranded(view, plan, group, view.Overdue).Len()
	}
	return tasks
}
