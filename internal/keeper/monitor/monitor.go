// Package monitor samples the cluster for package health, and serves the status, the overview and the metrics.
package monitor

import (
	"context"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/farm"
	"github.com/halcyon-daq/butterfly/internal/keeper/health"
	"github.com/halcyon-daq/butterfly/internal/keeper/locate"
	"github.com/halcyon-daq/butterfly/internal/keeper/progress"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/tasks"
	"github.com/halcyon-daq/butterfly/internal/keeper/upkeep"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/node"
)

// A Monitor keeps the keeper's judgement of the cluster.
type Monitor struct {
	*node.Node
	// FileRefusal says why the changes in the keeper's own cluster file are not made, or is empty.
	FileRefusal func() string
	// Archives says how each site's archiving stands.
	Archives func() []client.ArchiveStatus

	watch    *watch.Watcher
	db       *resultdb.DB
	locator  *locate.Locator
	tasks    *tasks.Board
	farm     *farm.Counter
	upkeep   *upkeep.Service
	progress *progress.Tracker

	healthState healthState
	surveyor    surveyor
	troubles    troubles

	membersMu sync.Mutex
	members   []client.LedgerMember // as each was when last asked
}

// New makes a keeper's Monitor.
func New(
	watcher *watch.Watcher, db *resultdb.DB, locator *locate.Locator, board *tasks.Board,
	workers *farm.Counter, upkeeper *upkeep.Service, tracker *progress.Tracker,
) *Monitor {
	mo := &Monitor{
		Node: watcher.Node, watch: watcher, db: db,
		locator: locator, tasks: board, farm: workers, upkeep: upkeeper, progress: tracker,
		surveyor: surveyor{turn: make(chan struct{}, 1), queue: watcher.NewQueue()},
		troubles: troubles{byRun: map[uint64]trouble{}},
	}
	mo.healthState.monitor, mo.healthState.lossLog.Interval = health.New(mo.Config.Now()), watch.ComplainEvery
	mo.healthState.changed = watcher.NewQueue()
	prometheus.WrapRegistererWithPrefix("butterfly_keeper_", mo.Metrics).MustRegister(judgement{mo})
	return mo
}

// Run watches the ledger's members and the cluster's health, until ctx ends.
func (mo *Monitor) Run(ctx context.Context) {
	mo.watchMembers(ctx)
	mo.checkHealth(ctx)
}
