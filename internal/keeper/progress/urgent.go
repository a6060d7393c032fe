package progress

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// FindUrgent keeps the list of urgent runs up to date.
func (tr *Tracker) FindUrgent(ctx context.Context) {
	for clock.Tick(ctx, watch.ChoreEvery) {
		tr.tasks.SetUrgent(dispatch.Urgent(tr.promptProgress, tr.Config.Now().Deadline))
	}
}

// promptProgress yields how far each run's prompt pass has got, the newest run first.
func (tr *Tracker) promptProgress(yield func(dispatch.Progress) bool) {
	ids := tr.watch.NewestFirst()
	for _, id := range ids {
		run, _ := tr.Summary(id)
		i := slices.IndexFunc(run.Passes, func(p client.Pass) bool { return p.Name == frame.Prompt })
		if i < 0 {
			continue // it has been deleted since
		}
		pass, period := run.Passes[i], cmp.Or(tr.watch.RunRecord(id).Period, time.Second)
		if pass.Over() {
			pass.Done = pass.Due
		}
		span := tr.db.Plan(id, frame.Prompt).Spans(frame.SetOf(0)).Len()
		perTask := period.Seconds() * float64(span) / float64(max(len(tr.tasks.GroupsOf(id, frame.Prompt)), 1))
		timeOf := func(tasks int) time.Duration { // clipped, so that no sum of them overflows
			longest := 2 * tr.Config.Now().Deadline
			return time.Duration(min(float64(tasks)*perTask, longest.Seconds()) * float64(time.Second))
		}
		if !yield(dispatch.Progress{
			Run: id, Ended: run.Ended, Done: timeOf(pass.Done), Backlog: timeOf(pass.Due - pass.Done),
		}) {
			return
		}
	}
}
