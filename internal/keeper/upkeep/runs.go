package upkeep

import (
	"context"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// spreadRuns sends the copies of runs' records to the buffers and stores that lack them.
func (u *Service) spreadRuns(ctx context.Context) {
	for clock.Tick(ctx, watch.ChoreEvery) {
		u.watch.Change(func(*catalog.View) {
			if !u.watch.Current() || !u.watch.MindsRuns() {
				return
			}
			for _, s := range u.view.Sources() {
				if s.Up && (s.Role == cluster.Buffer || s.Location == u.Self.Location) &&
					!u.recorder.writing[noteKind{s.Node, false}] {
					if lacks := u.view.Unrecorded(s); !lacks.Empty() {
						u.note(ctx, s.Node, lacks)
					}
				}
			}
		})
	}
}

// A runChange is what the view has concluded of a run from one version of its record.
type runChange struct {
	run        uint64
	from, next inventory.RunRecord
}

// step makes the change, unless the record has changed meanwhile.
func (c runChange) step(record inventory.RunRecord) (inventory.RunRecord, error) {
	if record.Equal(c.from) {
		return c.next, nil
	}
	return record, nil
}

// decideRuns makes the changes to runs' records that nobody waits for. The ledger takes queued requests, and copies
// that it lacks after a restore or an upgrade. It begins the runs that have only frames, and settles runs.
func (u *Service) decideRuns(ctx context.Context) {
	for queue := u.watch.NewQueue(); clock.Tick(ctx, watch.ChoreEvery); {
		if u.db.Problem() != nil || u.watch.UpToDate(ctx, watch.Heard(watch.OnFrames)) != nil {
			continue
		}
		for _, change := range u.runChanges(queue, u.watch.UpToDate(ctx, watch.InTouch(watch.OnFrames)) == nil) {
			attempt, cancel := context.WithTimeout(ctx, timing.OpenConfirm)
			_ = u.watch.DecideRun(attempt, change.run, change.step) // a failure is tried again
			cancel()
		}
	}
}

// runChanges lists what is due, the highest numbers first. A keeper that is not in touch with two locations gives a run
// its first record only for a queued request, since the machines that it cannot hear may have a fuller copy.
func (u *Service) runChanges(queue *watch.Queue, inTouch bool) (changes []runChange) {
	for _, run := range slices.Backward(queue.Take()) {
		if u.watch.CheckHeardOf(run) != nil {
			continue
		}
		known, stored := u.watch.RunCopy(run), u.db.StoredRun(run)
		change, due := runChange{run, known, known}, !stored.Equal(known)
		if !due && u.watch.MindsRuns() {
			u.watch.Inspect(func(view *catalog.View) {
				change.from = view.RunCopy(run)
				change.next, due = view.NextRecord(run, u.auditor.Compared)
			})
		}
		if due || !known.Settled { // settling waits for the audit too, which changes no run
			queue.Again(run)
		}
		if due && (inTouch || stored.FromLedger() || len(known.Queued) > 0) {
			changes = append(changes, change)
		}
	}
	return changes
}
