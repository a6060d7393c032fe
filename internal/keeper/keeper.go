// Package keeper is the role that runs a site. It answers the public interface, keeps the catalog,
// has missing copies repaired, and has frames processed. It never touches a frame's bytes.
//
// A keeper watches the inventory of every buffer and store (watch.go), and joins what it hears in a
// catalog.View. All else follows from that view. Frames are declared saved or lost, and stores are
// told to record it (record.go). Package repair plans the copies that the site lacks (repair.go).
// Package leasing gives frames to workers, and package results commits what they make. Outputs that
// cannot be read are made again (redo.go). Package health sums it all up for people.
// routes.go lists the requests that clients can make.
//
// A site's keepers are equals. They share out the streams to save effort (share.go), but all that they do is
// safe to do twice. A keeper needs no disk: after a restart it hears everything again from the
// stores and the ledger, and answers nobody until it has.
package keeper

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/health"
	"github.com/halcyon-daq/butterfly/internal/keeper/leasing"
	"github.com/halcyon-daq/butterfly/internal/keeper/repair"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/task"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

const (
	// tick is how often the keeper draws conclusions and writes records.
	tick = 100 * time.Millisecond
	// choreEvery is how often it does the work that nobody waits for.
	choreEvery = 500 * time.Millisecond
	// asleepAfter is the silence of the keeper's own loop that means it was paused.
	asleepAfter = 3 * time.Second
	// catchUpWait is how long a request waits for a keeper that is catching up.
	catchUpWait = 3 * time.Second
)

type keeper struct {
	*node.Node
	life         context.Context // ends when the keeper stops
	tasks        sync.WaitGroup
	placement    *cluster.Placement
	division     uint32 // see the function
	resultDB     *resultdb.DB
	dispatcher   *leasing.Dispatcher
	replan       chan struct{}
	paging       chan struct{}       // a semaphore; see maxPaging
	beginning    chan struct{}       // clients' passes begin one at a time, so that each counts those before it
	gathering    *semaphore.Weighted // see maxGathered
	mailbox      *mailbox
	keepers      atomic.Pointer[[]*cluster.Node] // those of the site that are up; changed under mu
	shares       atomic.Pointer[[]bool]          // see misses.shares; changed under mu
	missed       atomic.Pointer[[]string]        // this keeper's entry in misses; changed under mu
	outputLosses atomic.Pointer[[]uint64]        // the view's, so that listing results seldom needs mu
	replacements atomic.Pointer[replacements]
	urgent       atomic.Pointer[[]uint64] // runs; see dispatch.Urgent
	farm         atomic.Pointer[farm]

	healthState healthState
	metrics     metrics

	censusMu sync.Mutex // may be taken under mu
	census   *catalog.Census

	credit   credit
	securing singleflight.Group // by checksum; see secure

	mu      sync.Mutex
	view    *catalog.View
	planner *repair.Planner
	auditor *repair.Auditor
	peers   map[*cluster.Node]bool // whether each of the site's keepers is up
	// peerLost is when one of them last went down.
	peerLost time.Time
	// Only takeCensus changes these. reachedAlike is when the site's keepers last all reached the same machines.
	misses       misses
	reachedAlike time.Time
	dividesApart map[string]bool // the keepers whose division was last heard to differ from this one's
	// awake is when the keeper started, or woke from a pause. It answers nobody
	// until it has asked every buffer and store since.
	awake, ticked time.Time
	recorder      recorder
	unposted      map[frame.Series]struct{} // see post
	postAfter     time.Time
	changedRuns   map[uint64]struct{}        // see postTasks
	unknown       map[frame.Series]task.Wait // see overdue
	ledgerMissed  time.Time                  // when it was last seen to be out of reach
	resultChanges map[uint64]uint64          // counted by run; see runVersion
	fileVerdicts  map[fileSource]fileVerdict
	graces        map[uint64]grace
	members       []client.LedgerMember // as each was when last asked
	runSummaries  map[uint64]runSummary
	catalogs      map[uint64]*catalogSnapshot
}

// Run is a keeper, until ctx ends.
func Run(ctx context.Context, n *node.Node) error { return RunWith(ctx, n, resultdb.Open) }

// RunWith is a keeper that reaches the ledger through what open returns. A simulation brings a ledger of its own.
func RunWith(ctx context.Context, n *node.Node, open func(*node.Node, results.Archive, func(frame.Series)) (*resultdb.DB, error)) error {
	group, ctx := errgroup.WithContext(ctx)
	k := &keeper{
		Node: n, life: ctx, placement: n.Config.Placement(), replan: make(chan struct{}, 1), paging: make(chan struct{}, maxPaging),
		view: catalog.NewView(n.Config, n.Self.Location), reachedAlike: time.Now(), awake: time.Now(), ticked: time.Now(),
		peers: map[*cluster.Node]bool{n.Self: true}, mailbox: newMailbox(), census: catalog.NewCensus(n.Config),
		recorder: newRecorder(), unposted: map[frame.Series]struct{}{},
		runSummaries: map[uint64]runSummary{}, catalogs: map[uint64]*catalogSnapshot{}, graces: map[uint64]grace{},
		beginning: make(chan struct{}, 1), gathering: semaphore.NewWeighted(maxGathered),
		changedRuns: map[uint64]struct{}{}, unknown: map[frame.Series]task.Wait{},
		resultChanges: map[uint64]uint64{}, fileVerdicts: map[fileSource]fileVerdict{},
		division: division(n.Config, n.Self.Location), dividesApart: map[string]bool{},
	}
	k.keepers.Store(&[]*cluster.Node{n.Self})
	k.shares.Store(&[]bool{true})
	k.missed.Store(new([]string))
	k.outputLosses.Store(new([]uint64))
	k.replacements.Store(&replacements{})
	k.urgent.Store(new([]uint64))
	k.farm.Store(k.noFarm())
	var err error
	if k.resultDB, err = open(n, archive{k}, k.resultsChanged); err != nil {
		return err
	}
	if k.dispatcher, err = leasing.New(n, site{k}, k.resultDB); err != nil {
		return err
	}
	k.planner = repair.NewPlanner(k.view, k.Config, processing{k})
	k.auditor = repair.NewAuditor(k.view)
	k.view.Agreed = k.auditor.Agreed

	boot := protocol.NewBoot()
	protocol.ServeHello(ctx, n.Server, func() (uint64, <-chan struct{}) { return boot, nil })
	protocol.Credit.Serve(n.Server, k.giveCredit)
	protocol.Recall.Serve(n.Server, k.recall)
	protocol.Lookup.Serve(n.Server, k.lookup)
	census.Serve(n.Server, func(context.Context, wire.Peer, struct{}) (farm, error) { return k.ownFarm(), nil })
	attempts.Serve(n.Server, k.attempts)
	shown.Serve(n.Server, k.shown)
	k.healthState.monitor, k.healthState.lossLog.Interval = health.New(n.Config), complainEvery
	k.route()
	k.expose()

	for _, source := range k.view.Sources() {
		k.tasks.Go(func() { k.watch(ctx, source) })
	}
	for _, peer := range n.Config.Select(n.Self.Location, cluster.Keeper) {
		if peer != n.Self {
			k.tasks.Go(func() { protocol.Follow(ctx, n.Client, peer, func(boot uint64) { k.peerIs(peer, boot != 0) }) })
		}
	}
	for _, loop := range []func(context.Context){k.conclude, k.repair, k.audit, k.spreadRuns, k.followDeletions, k.declareArchive, k.findUrgent, k.redoOutputs, k.deleteDiscarded, k.takeCensus, k.checkHealth, k.watchMembers} {
		k.tasks.Go(func() { loop(ctx) })
	}
	defer k.tasks.Wait()
	group.Go(func() error {
		// Heard before the stores, a year's committed outputs would all look missing.
		for k.viewReady() != nil && clock.Sleep(ctx, tick/5) {
			continue
		}
		return k.resultDB.Run(ctx)
	})
	group.Go(func() error { return k.dispatcher.Run(ctx) })
	group.Go(func() error { return k.keepCensus(ctx) })
	group.Go(func() error { return n.Serve(ctx, k.started) })
	return group.Wait()
}

// change changes the view, and tells all who work from it.
func (k *keeper) change(apply func()) {
	k.mu.Lock()
	apply()
	k.outputLosses.Store(new(k.view.OutputLosses()))
	for _, name := range k.view.Changed() {
		k.changedRuns[name.Run] = struct{}{}
		if name.Raw() || name.File() {
			k.unposted[name] = struct{}{}
		}
		if k.mine(name) {
			k.planner.Changed(name)
			k.mustRecord(name)
		}
		k.auditor.Changed(name) // whoever's share it is, since each keeper must know for itself that the sites agree
	}
	// Tasks that were ready to do without frames must not outlast those frames' loss records, even by a tick.
	corrected := k.view.Corrected()
	for _, run := range corrected {
		k.changedRuns[run] = struct{}{}
	}
	if len(corrected) > 0 && k.current() {
		k.postTasks()
	}
	news := k.post()
	k.mu.Unlock()
	for _, name := range news {
		k.dispatcher.Changed(name)
	}
}

// peerIs notes whether another of the site's keepers is up, and shares the streams out again if that has changed.
func (k *keeper) peerIs(peer *cluster.Node, up bool) {
	k.change(func() {
		if k.peers[peer] != up {
			k.peers[peer] = up
			if !up {
				k.peerLost = time.Now()
			}
			keepers := slices.DeleteFunc(k.Config.Select(k.Self.Location, cluster.Keeper), func(n *cluster.Node) bool { return !k.peers[n] })
			k.keepers.Store(&keepers)
			k.shareOut()
		}
	})
}

// resultsChanged is called by the results database when a series' results or claims have changed.
func (k *keeper) resultsChanged(name frame.Series) {
	k.mailbox.postResults(name)
	k.dispatcher.Changed(name)
}

// hearResults tells the view which outputs to expect. The caller holds mu.
func (k *keeper) hearResults() {
	for name := range k.mailbox.takeResults() {
		k.resultChanges[name.Run]++
		k.outdateSummary(name.Run)
		k.changedRuns[name.Run] = struct{}{}
		if name.Stream != "" {
			done, failed := k.resultDB.Done(name)
			k.view.Expect(name, done.Minus(failed))
		}
	}
}

// conclude draws the view's conclusions, and has them recorded.
func (k *keeper) conclude(ctx context.Context) {
	// When sets are scattered this is long work under the lock, so it takes a fifth of the time at most.
	for took := time.Duration(0); clock.Sleep(ctx, min(max(tick, 4*took), 5*tick)); {
		k.change(func() {
			began := time.Now()
			k.hearResults()
			if k.current() {
				k.view.Conclude(time.Now(), clock.Now())
				k.record(ctx)
				k.postTasks()
			}
			took = time.Since(began)
		})
	}
}

// current reports whether the view is fit to act on. The caller holds mu.
func (k *keeper) current() bool {
	now := time.Now()
	if now.Sub(k.ticked) > asleepAfter {
		k.awake = now
	}
	k.ticked = now
	return k.view.Current(now, k.awake)
}

var errCatchingUp = wire.Errorf(http.StatusServiceUnavailable, "this keeper is catching up: ask again, or ask another")

// viewReady says why the keeper cannot yet answer from its view of the stores, or is nil.
func (k *keeper) viewReady() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.current() {
		return errCatchingUp
	}
	return nil
}

// ready is viewReady for answers that also need the results in the ledger.
func (k *keeper) ready() error {
	if !k.resultDB.Loaded() {
		return wire.Errorf(http.StatusServiceUnavailable, "this keeper has not yet read the ledger: %v", k.resultDB.Problem())
	}
	return k.viewReady()
}

// await gives a keeper that is catching up a moment to finish.
func await(ctx context.Context, ready func() error) error {
	for began := time.Now(); ; {
		if err := ready(); err == nil || time.Since(began) > catchUpWait || !clock.Sleep(ctx, tick) {
			return err
		}
	}
}
