// Package progress sums up runs and passes for clients: how far each has got, and why it is not complete.
package progress

import (
	"sync"

	"github.com/halcyon-daq/butterfly/internal/keeper/deletion"
	"github.com/halcyon-daq/butterfly/internal/keeper/farm"
	"github.com/halcyon-daq/butterfly/internal/keeper/lineage"
	"github.com/halcyon-daq/butterfly/internal/keeper/locate"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/tasks"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/node"
)

// A Tracker makes summaries, and keeps them for as long as they are true.
type Tracker struct {
	*node.Node
	watch   *watch.Watcher
	db      *resultdb.DB
	locator *locate.Locator
	lineage *lineage.Judge
	tasks   *tasks.Board
	farm    *farm.Counter
	purger  *deletion.Purger

	// WhyNotBack, if set, says what delays the recall of a run's frames.
	WhyNotBack func(run uint64) string

	mu     sync.Mutex
	caches map[uint64]*runCache
}

// New makes a keeper's Tracker.
func New(
	watcher *watch.Watcher, db *resultdb.DB, locator *locate.Locator, judge *lineage.Judge,
	board *tasks.Board, workers *farm.Counter, purger *deletion.Purger,
) *Tracker {
	return &Tracker{
		Node: watcher.Node, watch: watcher, db: db,
		locator: locator, lineage: judge, tasks: board, farm: workers, purger: purger,
		caches: map[uint64]*runCache{},
	}
}
