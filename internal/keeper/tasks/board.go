// Package tasks tells the dispatcher what can be processed: which frames the site can read, which tasks have
// their inputs, and which passes must not go on.
package tasks

import (
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/keeper/leasing"
	"github.com/halcyon-daq/butterfly/internal/keeper/lineage"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// A Board keeps the ready tasks in step with the view.
type Board struct {
	*node.Node
	watch   *watch.Watcher
	db      *resultdb.DB
	lineage *lineage.Judge

	// Dispatcher leases the tasks to workers.
	Dispatcher *leasing.Dispatcher

	mailbox *mailbox
	urgent  atomic.Pointer[[]uint64]                 // runs; see dispatch.Urgent
	votes   atomic.Pointer[map[string]dispatch.Vote] // by program
	reports atomic.Pointer[[]dispatch.Report]
	atQuota atomic.Pointer[map[string]bool]    // by owner
	parts   atomic.Pointer[map[string]float32] // by owner

	// These change in the same step as the view, so the view's lock guards them.
	view         *catalog.View
	unposted     map[frame.Series]struct{} // see post
	postAfter    time.Time
	changedRuns  map[uint64]struct{}        // see PostTasks
	unknown      map[frame.Series]task.Wait // see waitFor
	overdueIn    map[uint64]int             // see awaitBuffers
	deciding     map[frame.Series]bool      // see decide
	ledgerMissed time.Time                  // when the ledger was last seen to be out of reach

	welcomes   welcomes
	nearCopies protocol.Speeds // of outputs
}

// New makes a keeper's Board.
func New(watcher *watch.Watcher, db *resultdb.DB, judge *lineage.Judge) (*Board, error) {
	b := &Board{
		Node: watcher.Node, watch: watcher, db: db,
		lineage: judge, view: watcher.ViewForListeners(),
		mailbox: newMailbox(), unposted: map[frame.Series]struct{}{}, deciding: map[frame.Series]bool{},
		changedRuns: map[uint64]struct{}{}, unknown: map[frame.Series]task.Wait{}, overdueIn: map[uint64]int{},
	}
	b.SetUrgent(nil)
	b.SetReports(nil)
	b.atQuota.Store(new(map[string]bool))
	b.parts.Store(new(map[string]float32))
	b.SetVotes(map[string]dispatch.Vote{})
	var err error
	if b.Dispatcher, err = leasing.New(b.Node, site{b}, unpurged{db}); err != nil {
		return nil, err
	}
	b.Dispatcher.Heeds = func(heard int64) bool {
		current, _ := b.Maps.Current()
		return current.Heeds(heard)
	}
	return b, nil
}

// SetUrgent names the runs whose prompt passes go first.
func (b *Board) SetUrgent(runs []uint64) { b.urgent.Store(&runs) }

// SetVotes gives the workers' vote on the build of each program.
func (b *Board) SetVotes(votes map[string]dispatch.Vote) { b.votes.Store(&votes) }

// SetReports gives what the other keepers have said of failures.
func (b *Board) SetReports(reports []dispatch.Report) { b.reports.Store(&reports) }

// Reports is what SetReports was last given.
func (b *Board) Reports() []dispatch.Report { return *b.reports.Load() }

// RunChanged has a run's tasks worked out again. The caller holds the view's lock.
func (b *Board) RunChanged(run uint64) { b.changedRuns[run] = struct{}{} }

// ViewChanged takes in a change of some series. The caller holds the view's lock, and calls announce without it.
func (b *Board) ViewChanged(names []frame.Series) (announce func()) {
	for _, name := range names {
		b.RunChanged(name.Run)
		if name.Raw() || name.File() {
			b.unposted[name] = struct{}{}
		}
	}
	// Tasks that were ready to do without frames must not outlast those frames' loss records, even by a tick.
	corrected := b.view.Corrected()
	for _, run := range corrected {
		b.RunChanged(run)
	}
	if len(corrected) > 0 && b.watch.Current() {
		b.PostTasks()
	}
	news := b.post()
	return func() {
		for _, name := range news {
			b.Dispatcher.Changed(name)
		}
	}
}
