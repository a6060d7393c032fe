// Package watch keeps a keeper's view of the cluster. It watches the inventory of every buffer and store, joins what
// it hears in a catalog.View, and knows whether that view is up to date. All else in a keeper follows from the view.
//
// Only this package takes the view's lock. read.go has the ways to read the view, and queue.go the way to follow it.
package watch

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/permit"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// A Watcher owns the view and its lock.
type Watcher struct {
	*node.Node
	// Life ends when the keeper stops. The keeper then waits for the goroutines in Background.
	Life       context.Context
	Background sync.WaitGroup
	// FileCompared is set once the keeper's own file has been compared with the map, and has become the map if it may.
	FileCompared atomic.Bool

	db        *resultdb.DB
	listeners Listeners
	news      news
	commands  commands
	paging    chan struct{} // a semaphore; see maxPaging
	hearing   sync.Mutex    // see takeIn

	// These are changed under the view's lock, and read without it.
	placement    atomic.Pointer[cluster.Placement]
	division     atomic.Uint32                   // see the function
	keepers      atomic.Pointer[[]*cluster.Node] // those of the site that are up
	shares       atomic.Pointer[[]bool]          // see misses.shares
	missed       atomic.Pointer[[]string]        // this keeper's entry in misses
	outputLosses atomic.Pointer[[]uint64]        // the view's, so that listing results seldom needs the lock

	foundingMu sync.Mutex // may be taken under the view's lock
	founding   *catalog.Founding

	// mu is the view's lock. It guards the fields below, and what the Listeners keep in step with the view.
	mu     sync.Mutex
	view   *catalog.View          // changed only in change
	config *cluster.Config        // the one that the view goes by
	peers  map[*cluster.Node]bool // whether each of the site's keepers is up
	// peerLost is when one of them last went down.
	peerLost time.Time
	// reachedAlike is when the site's keepers last all reached the same machines.
	reachedAlike time.Time
	misses       misses
	dividesApart map[string]bool // the keepers whose division was last heard to differ from this one's
	// awake is when the keeper started, or woke from a pause. It answers nobody
	// until it has asked every buffer and store since.
	awake, ticked time.Time
	queues        []*Queue
}

// Listeners are the parts of a keeper that follow the view. All but PermitKey are called under the view's lock.
type Listeners struct {
	// Changed is told the series that a Change has touched. What it returns is called once the lock is free.
	Changed func([]frame.Series) (afterwards func())
	// ResultsHeard is told of a run whose passes or results have changed.
	ResultsHeard func(run uint64)
	// Concluded is called whenever the view has drawn its conclusions.
	Concluded func()
	// SharedOut is told among how many keepers the site's streams are now shared.
	SharedOut func(keepers int)
	// MapChanged is told of each new map that the view goes by.
	MapChanged func(*cluster.Config)
	// PermitKey is what the site's stores are to check workers' permits with.
	PermitKey func() permit.Key
}

// New makes a Watcher that has heard nothing yet.
func New(life context.Context, n *node.Node) *Watcher {
	now := time.Now()
	w := &Watcher{
		Node: n, Life: life, paging: make(chan struct{}, maxPaging),
		view: catalog.NewView(n.Config.Now(), n.Self.Location), founding: catalog.NewFounding(n.Config.Now()),
		news: news{
			up: map[*cluster.Node]bool{}, machines: map[*cluster.Node]string{}, results: map[frame.Series]struct{}{},
		},
		peers:        map[*cluster.Node]bool{n.Self: true},
		dividesApart: map[string]bool{},
		reachedAlike: now, awake: now, ticked: now,
	}
	w.commands.latest = map[Subject]heardVersion{}
	w.view.RecordChanged = func(run uint64, record inventory.RunRecord) {
		w.view.HadLedger = w.view.HadLedger || record.FromLedger()
		w.commands.hearRun(run, record)
	}
	w.setMap(time.Time{}, n.Config.Now())
	w.keepers.Store(&[]*cluster.Node{n.Self})
	w.shares.Store(&[]bool{true})
	w.missed.Store(new([]string))
	w.outputLosses.Store(new([]uint64))
	return w
}

// Connect gives a Watcher the parts that could not be made before it. It must come before Run and Change.
func (w *Watcher) Connect(db *resultdb.DB, listeners Listeners) { w.db, w.listeners = db, listeners }

// ServePeers answers what buffers and other keepers ask about the view.
func (w *Watcher) ServePeers() {
	boot := protocol.NewBoot()
	protocol.ServeHello(w.Life, w.Server, func() (protocol.Life, <-chan struct{}) {
		return protocol.Life{Boot: boot}, nil
	})
	protocol.Recall.Serve(w.Server, w.recall)
	shown.Serve(w.Server, w.shown)
	commanded.Serve(w.Server, w.commanded)
}

// Run keeps the view up to date until ctx ends, or the keeper must be restarted.
func (w *Watcher) Run(ctx context.Context) error {
	w.change(func() { w.view.OwnFile = w.Maps.OwnDigest() })
	w.Background.Go(func() { w.followMap(ctx) })
	w.Background.Go(func() { w.conclude(ctx) })
	return w.restartIfMistaken(ctx)
}

// Keepers lists the site's keepers that are up.
func (w *Watcher) Keepers() []*cluster.Node { return *w.keepers.Load() }

// Awake is when the keeper started, or last woke from a pause.
func (w *Watcher) Awake() time.Time { return Read(w, func(*catalog.View) time.Time { return w.awake }) }
