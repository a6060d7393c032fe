package watch

import (
	"context"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

const (
	// ComplainEvery spaces out log lines about trouble that goes on.
	ComplainEvery = 30 * time.Second
	// Tick is how often the keeper draws conclusions and writes records.
	Tick = 100 * time.Millisecond
	// ChoreEvery is how often it does the work that nobody waits for.
	ChoreEvery = 500 * time.Millisecond
	// asleepAfter is the silence of the keeper's own loop that means it was paused.
	asleepAfter = 3 * time.Second
	// CatchUpWait is how long a request waits for a keeper that is catching up.
	CatchUpWait = 3 * time.Second
)

// Change changes the view, and tells all who work from it. The rules of Inspect hold for apply.
func (w *Watcher) Change(apply func(*catalog.View)) { w.change(func() { apply(w.view) }) }

func (w *Watcher) change(apply func()) {
	w.mu.Lock()
	w.noteAwake()
	apply()
	w.outputLosses.Store(new(w.view.OutputLosses()))
	afterwards := w.listeners.Changed(w.view.Changed())
	w.mu.Unlock()
	afterwards()
}

// ResultsChanged notes that a series' results, claims or pass have changed. It does not wait for the view's lock.
func (w *Watcher) ResultsChanged(name frame.Series) {
	w.hearCommands(name)
	w.news.postResults(name)
}

// hearResults tells the view of runs' records, and which outputs to expect. The caller holds the view's lock.
func (w *Watcher) hearResults() {
	for name := range w.news.takeResults() {
		w.listeners.ResultsHeard(name.Run)
		if name == (frame.Series{Run: name.Run}) {
			w.view.MergeRun(name.Run, w.db.StoredRun(name.Run).RunRecord)
		}
		if name.Stream != "" && !w.db.Purged(name.Run) {
			done, failed := w.db.Done(name)
			w.view.Expect(name, done.Minus(failed))
		}
		w.view.TouchRun(name.Run)
	}
}

// conclude draws the view's conclusions, and has them recorded.
func (w *Watcher) conclude(ctx context.Context) {
	// When sets are scattered this is long work under the lock, so it takes a fifth of the time at most.
	for took := time.Duration(0); clock.Sleep(ctx, max(clock.UntilTick(Tick), min(4*took, 5*Tick))); {
		w.change(func() {
			began := time.Now()
			w.hearResults()
			if w.Current() {
				w.view.Conclude(time.Now(), clock.Now())
				w.listeners.Concluded()
			}
			took = time.Since(began)
		})
	}
}

// OutputLost reports whether every copy of an output is gone, or was discarded.
func (w *Watcher) OutputLost(key frame.Key) bool {
	if w.db.IsDiscarded(key.Series()) {
		return true
	}
	if !slices.Contains(*w.outputLosses.Load(), key.Run) {
		return false
	}
	return w.Snapshot(key.Run).Summary(key.Series()).Lost.Has(key.N)
}
