package watch

import (
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Live frames wait while the view's lock is held. So a question about a run goes to its Snapshot, and one about
// machines to Sources. Inspect is for the few that need both at one moment.

// Snapshot is all that the view has of a run now. It never changes, and reading it holds nobody up.
func (w *Watcher) Snapshot(run uint64) *catalog.Facts {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.view.Snapshot(run)
}

// SnapshotWithResults is Snapshot, once the view has heard all that the mirror of the ledger has, as it otherwise does
// within a Tick. The run's version then covers its passes and results too.
func (w *Watcher) SnapshotWithResults(run uint64) *catalog.Facts {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.hearResults()
	return w.view.Snapshot(run)
}

// Runs lists every run that the keeper has heard of, in order.
func (w *Watcher) Runs() []uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.view.Runs()
}

// NewestFirst is catalog.View.NewestFirst.
func (w *Watcher) NewestFirst() []uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.view.NewestFirst(time.Now())
}

// RunRecord is a run's record, or the zero record if the keeper has not heard of the run.
func (w *Watcher) RunRecord(run uint64) inventory.RunRecord {
	w.mu.Lock()
	defer w.mu.Unlock()
	record, _ := w.view.Run(run)
	return record
}

// Sources is a copy of what every store, and then every buffer, last said of itself.
func (w *Watcher) Sources() (copies []*catalog.Source) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.view.Sources() {
		copies = append(copies, new(*s))
	}
	return copies
}

// Source is one of the Sources.
func (w *Watcher) Source(n *cluster.Node) *catalog.Source {
	return Read(w, func(view *catalog.View) *catalog.Source { return new(*view.Source(n)) })
}

// Inspect calls look while the view stands still. It must be quick, must not keep the view, and must call no method
// of the Watcher that reads the view.
func (w *Watcher) Inspect(look func(*catalog.View)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	look(w.view)
}

// Read is Inspect with an answer.
func Read[T any](w *Watcher, look func(*catalog.View) T) (answer T) {
	w.Inspect(func(view *catalog.View) { answer = look(view) })
	return answer
}

// ViewForListeners is for the parts that are kept in step with the view: the ready tasks, and repair's plans.
// They may use it only inside the Listeners, Inspect and Change.
func (w *Watcher) ViewForListeners() *catalog.View { return w.view }

// RunsWithResults is Runs, once the view has heard all that the mirror of the ledger has.
func (w *Watcher) RunsWithResults() []uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.hearResults()
	return w.view.Runs()
}
