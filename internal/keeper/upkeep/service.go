// Package upkeep brings the site's stores to what the view says they should have. It has them record the view's
// conclusions, carries out the plans and audits of package repair, and deletes discarded outputs.
package upkeep

import (
	"context"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/farm"
	"github.com/halcyon-daq/butterfly/internal/keeper/repair"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/tasks"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
)

// A Service looks after the stores of one site.
type Service struct {
	*node.Node
	watch *watch.Watcher
	db    *resultdb.DB
	tasks *tasks.Board
	farm  *farm.Counter

	replan   chan struct{}
	outcomes outcomes
	metrics  metrics

	// These read the view, and change in the same step as it, so the view's lock guards them.
	view     *catalog.View
	planner  *repair.Planner
	auditor  *repair.Auditor
	recorder recorder
}

// New makes a keeper's Service.
func New(watcher *watch.Watcher, db *resultdb.DB, board *tasks.Board, workers *farm.Counter) *Service {
	view := watcher.ViewForListeners()
	u := &Service{
		Node: watcher.Node, watch: watcher, db: db,
		tasks: board, farm: workers, view: view,
		replan: make(chan struct{}, 1), recorder: newRecorder(), auditor: repair.NewAuditor(view),
	}
	u.planner = repair.NewPlanner(view, u.Config.Now(), processing{u})
	view.Agreed = u.auditor.Agreed
	u.expose()
	return u
}

// Run works until ctx ends.
func (u *Service) Run(ctx context.Context) {
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){u.repair, u.audit, u.spreadRuns, u.decideRuns, u.deleteDiscarded} {
		loops.Go(func() { loop(ctx) })
	}
	loops.Wait()
}

// ViewChanged takes in a change of some series. The caller holds the view's lock.
func (u *Service) ViewChanged(names []frame.Series) {
	for _, name := range names {
		if u.watch.Mine(name) {
			u.planner.Changed(name)
			u.mustRecord(name)
		}
		u.auditor.Changed(name) // whoever's share it is, since each keeper must know for itself that the sites agree
	}
}

// MapChanged takes up a new map. The caller holds the view's lock.
func (u *Service) MapChanged(config *cluster.Config) { u.planner.SetMap(config) }

// SharedOut says how many keepers share the site's repair. The caller holds the view's lock.
func (u *Service) SharedOut(keepers int) { u.planner.Keepers(keepers) }

// Doubts is what the audit has left open in a run. The caller holds the view's lock.
func (u *Service) Doubts(run uint64) (conflicts, uncompared int) { return u.auditor.Doubts(run) }
