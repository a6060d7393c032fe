// Package httpapi is a site's public interface. routes.go lists the requests. Those that only read are answered here,
// and the others are handed to the package that owns what they change.
package httpapi

import (
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/keeper/archiving"
	"github.com/halcyon-daq/butterfly/internal/keeper/backup"
	"github.com/halcyon-daq/butterfly/internal/keeper/events"
	"github.com/halcyon-daq/butterfly/internal/keeper/lineage"
	"github.com/halcyon-daq/butterfly/internal/keeper/locate"
	"github.com/halcyon-daq/butterfly/internal/keeper/monitor"
	"github.com/halcyon-daq/butterfly/internal/keeper/passes"
	"github.com/halcyon-daq/butterfly/internal/keeper/progress"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/runs"
	"github.com/halcyon-daq/butterfly/internal/keeper/tasks"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/attachment"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
)

// Parts are the parts of a keeper that answer requests.
type Parts struct {
	Locator   *locate.Locator
	Lineage   *lineage.Judge
	Tasks     *tasks.Board
	Progress  *progress.Tracker
	Passes    *passes.Manager
	Runs      *runs.Manager
	Monitor   *monitor.Monitor
	Events    *events.Log
	Archiving *archiving.Service
	Restorer  *backup.Restorer
}

// API answers clients.
type API struct {
	*node.Node
	Parts
	watch *watch.Watcher
	db    *resultdb.DB
	// indexes has the files of the results that were read last, since a reader of ranges asks again and again.
	indexes *lru.Cache[frame.Sum, []attachment.Part]

	fed fedRuns

	mu       sync.Mutex
	catalogs map[uint64]*catalogSnapshot
}

// Serve adds the public routes to a keeper's server.
func Serve(watcher *watch.Watcher, db *resultdb.DB, parts Parts) {
	a := &API{Node: watcher.Node, Parts: parts, watch: watcher, db: db, catalogs: map[uint64]*catalogSnapshot{}}
	a.indexes = assert.Must(lru.New[frame.Sum, []attachment.Part](indexesKept))
	attempts.Serve(a.Server, a.attempts)
	a.route()
}
