package watch

import (
	"context"
	"errors"
	"fmt"
	"reflect"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// ErrUndecided says that the ledger has not confirmed a change of a run. It may have been made all the same.
var ErrUndecided = errors.New("this needs the ledger's majority")

// A RunStep makes a run's next record from the ledger's present one, or refuses. It may be called several times.
// It may take the view's lock, and must not change the maps and slices that it is given.
type RunStep func(inventory.RunRecord) (inventory.RunRecord, error)

// DecideRun is the only way in which a run's record changes. It has the ledger take up the view's copy with its queued
// requests, and then take a step, by compare-and-swap. It returns the step's refusal, or ErrUndecided.
func (w *Watcher) DecideRun(ctx context.Context, run uint64, step RunStep) error {
	for {
		refusal, err := w.tryToDecide(ctx, run, step)
		if err == nil {
			return refusal
		}
		if outage := w.db.Loaded() && w.db.Problem() != nil; outage || !clock.Sleep(ctx, Tick/5) {
			return fmt.Errorf("%w: %w", ErrUndecided, err)
		}
	}
}

func (w *Watcher) tryToDecide(ctx context.Context, run uint64, step RunStep) (refusal, _ error) {
	if err := w.db.Problem(); err != nil {
		return nil, err
	}
	// Even a refusal must rest on the newest record. And a write that finds no majority may be made once that is back.
	if err := w.db.CatchUp(ctx); err != nil {
		return nil, err
	}
	stored, err := w.takeUp(ctx, run)
	if err != nil {
		return nil, err
	}
	next, refusal := step(stored.RunRecord)
	if refusal != nil || reflect.DeepEqual(next, stored.RunRecord) {
		return refusal, nil
	}
	err = w.db.SwapRun(ctx, run, stored, next)
	w.hearLedger(run)
	if err == nil && stored.Ended && next.EndTag != stored.EndTag {
		w.Log.Warn("withdrew the end of a run", "run", run, "from", stored.Frames, "to", next.Frames,
			"ended", next.Ended)
	}
	return nil, err
}

// takeUp returns the ledger's record of a run, once that has all that the view's copy does.
func (w *Watcher) takeUp(ctx context.Context, run uint64) (results.StoredRun, error) {
	// In this order, so that the copy is not the later only because the mirror has moved on meanwhile.
	known, stored := w.RunCopy(run), w.hearLedger(run)
	if stored.Equal(known) || stored.FromLedger() && stored.Equal(stored.Merge(known)) {
		return stored, nil
	}
	next := stored.TakeUp(known)
	if known.Opened == 0 && stored.Opened == 0 && next.Opened != 0 {
		w.change(func() {
			w.hearResults()
			next.Sequence = w.view.PlaceQueued(next, known.Sequence)
		})
		for _, q := range known.Queued {
			var err error
			if next, err = w.UnderLedgersMap(stored.RunRecord, next, q); err != nil {
				return stored, err
			}
		}
	}
	err := w.db.SwapRun(ctx, run, stored, next)
	if err == nil && !known.FromLedger() && known.Sequence != 0 {
		w.Log.Info("migrated a run's record to the ledger", "run", run)
	}
	return w.hearLedger(run), err
}

// hearLedger gives the view a run's record from the mirror now. hearResults would do so within a Tick.
func (w *Watcher) hearLedger(run uint64) results.StoredRun {
	stored := w.db.StoredRun(run)
	if stored.FromLedger() && !stored.Equal(w.RunCopy(run)) {
		w.change(func() { w.view.MergeRun(run, stored.RunRecord) })
	}
	return stored
}

// RunCopy is the latest copy of a run's record. Unlike RunRecord, it takes no queued request for granted.
func (w *Watcher) RunCopy(run uint64) inventory.RunRecord {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.view.RunCopy(run)
}
