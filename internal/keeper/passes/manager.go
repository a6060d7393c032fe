// Package passes carries out the requests that begin and control passes, and begins redos of unreadable outputs.
package passes

import (
	"github.com/halcyon-daq/butterfly/internal/keeper/lineage"
	"github.com/halcyon-daq/butterfly/internal/keeper/locate"
	"github.com/halcyon-daq/butterfly/internal/keeper/progress"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/tasks"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/node"
)

// A Manager changes passes. The ledger holds their state.
type Manager struct {
	*node.Node
	watch    *watch.Watcher
	db       *resultdb.DB
	locator  *locate.Locator
	lineage  *lineage.Judge
	tasks    *tasks.Board
	progress *progress.Tracker

	beginning chan struct{} // clients' passes begin one at a time, so that each counts those before it
}

// New makes a keeper's Manager.
func New(
	watcher *watch.Watcher, db *resultdb.DB, locator *locate.Locator, judge *lineage.Judge,
	board *tasks.Board, tracker *progress.Tracker,
) *Manager {
	return &Manager{
		Node: watcher.Node, watch: watcher, db: db,
		locator: locator, lineage: judge, tasks: board, progress: tracker,
		beginning: make(chan struct{}, 1),
	}
}
