// Package archiving copies runs to the site's own archive, evicts their raw frames when it needs the room, and recalls
// those that are wanted again.
//
// As in repair, there is no queue. Loops look at what the site has (survey.go), choose what is due
// (policy.go), and do it (copy.go, recall.go). Work that fails is found again. The run's record in the ledger has all
// that must be remembered, so one keeper of a site does the work, and any other can take over.
package archiving

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/internal/bundle"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/progress"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/runs"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/timing"
)

const (
	lookEvery = 250 * time.Millisecond
	// A run that has failed is left for a pause, which doubles up to longestPause.
	longestPause = 16 * time.Second
	// streamsAtOnce bounds a keeper's memory. So many streams also share one write to the ledger.
	streamsAtOnce = 16
	// transfersForAStore is how many bundles each loop has under way, for each of the site's stores.
	transfersForAStore = 2
)

// A Service looks after one site's archive.
type Service struct {
	*node.Node
	watch    *watch.Watcher
	db       *resultdb.DB
	runs     *runs.Manager
	progress *progress.Tracker

	checking transfers           // see CheckArchive
	surveyed map[uint64]surveyed // guarded by the view's lock

	mu       sync.Mutex
	settings cluster.Archive
	opened   *bundle.Archive
	setbacks map[chore]setback
	revisits map[copiedPass]setback
	reports  map[string]report // by site
	// compared is the frames of each stream's doubts whose archived bytes have been retrieved.
	compared map[frame.Series]frame.Set
}

// New makes a keeper's Service.
func New(watcher *watch.Watcher, db *resultdb.DB, tracker *progress.Tracker, manager *runs.Manager) *Service {
	s := &Service{
		Node: watcher.Node, watch: watcher, db: db, runs: manager, progress: tracker, checking: make(transfers, 1),
		surveyed: map[uint64]surveyed{}, setbacks: map[chore]setback{}, compared: map[frame.Series]frame.Set{},
		revisits: map[copiedPass]setback{},
	}
	reporting.Serve(s.Server, s.report)
	return s
}

// A chore is what one loop does for one run.
type chore struct {
	verb string
	run  uint64
}

const (
	copying        = "copying"
	copyingOutputs = "copying the outputs of"
	evicting       = "evicting"
	recalling      = "recalling"
	auditing       = "checking"
)

type setback struct {
	err   error
	pause time.Duration
	until time.Time
}

// Run works until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { s.loop(ctx, copying, site.toCopy, inParts(s.copyStreams)) })
	loops.Go(func() { s.loop(ctx, evicting, site.toEvict, inParts(s.evictStreams)) })
	loops.Go(func() { s.loop(ctx, recalling, site.toRecall, inParts(s.recallStreams)) })
	loops.Go(func() { s.loop(ctx, copyingOutputs, s.outputsToCopy, s.copyOutputs) })
	loops.Go(func() { s.loop(ctx, auditing, site.toAudit, inParts(s.auditStreams)) })
	loops.Go(func() { s.scrub(ctx) })
	loops.Go(func() { s.gatherReports(ctx) })
	loops.Wait()
}

// awaitTurn sleeps, and for as long as no site has an archive.
func (s *Service) awaitTurn(ctx context.Context, pause time.Duration) bool {
	if len(s.Config.Now().Retention.Archives) == 0 {
		waiting, named := context.WithCancel(ctx)
		defer named()
		s.Config.Follow(waiting, func(c *cluster.Config) {
			if len(c.Retention.Archives) > 0 {
				named()
			}
		})
	}
	return clock.Sleep(ctx, pause)
}

// loop works on the first run that is due, and then looks again.
func (s *Service) loop(ctx context.Context, verb string, due func(site) []run, do func(context.Context, run) error) {
	for s.awaitTurn(ctx, lookEvery) {
		if !s.minds(ctx) {
			continue
		}
		r, found := s.next(verb, due(s.survey()))
		if !found {
			continue
		}
		err := do(ctx, r)
		if s.noteOutcome(chore{verb, r.id}, err); verb == evicting && err == nil {
			clock.Sleep(ctx, timing.Heartbeat) // until the stores have told of their new room
		}
	}
}

// inParts has a run's streams worked on a few at a time.
func inParts(do func(context.Context, run) error) func(context.Context, run) error {
	return func(ctx context.Context, r run) error {
		var errs []error
		for r.streams = range slices.Chunk(r.streams, streamsAtOnce) {
			errs = append(errs, do(ctx, r))
		}
		return gravest(errs)
	}
}

func (s *Service) minds(ctx context.Context) bool {
	return s.watch.MindsRuns() && s.watch.UpToDate(ctx, watch.Heard(watch.OnResults)) == nil
}

// next picks the first run that is not in a pause. It forgets the setbacks of those that are no longer due.
func (s *Service) next(verb string, due []run) (_ run, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.setbacks, func(c chore, _ setback) bool {
		return c.verb == verb && !slices.ContainsFunc(due, func(r run) bool { return r.id == c.run })
	})
	for _, r := range due {
		if time.Now().After(s.setbacks[chore{verb, r.id}].until) {
			return r, true
		}
	}
	return run{}, false
}

func (s *Service) noteOutcome(c chore, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.setbacks[c]
	if err == nil {
		delete(s.setbacks, c)
		return
	}
	if before.pause < longestPause && !errors.Is(err, bundle.ErrStaging) && !errors.Is(err, errNoRoom) {
		s.Log.Warn("cannot yet finish "+c.verb+" a run", "run", c.run, "error", err)
	}
	pause := min(max(2*before.pause, time.Second), longestPause)
	if errors.Is(err, errNoRoom) { // which is found without asking the archive
		pause = time.Second
	}
	s.setbacks[c] = setback{fmt.Errorf("%s run %d: %w", c.verb, c.run, err), pause, time.Now().Add(pause)}
}

// gravest is the first failure, or else bundle.ErrStaging, or nil.
func gravest(errs []error) (found error) {
	for _, err := range errs {
		if err != nil && (found == nil || errors.Is(found, bundle.ErrStaging)) {
			found = err
		}
	}
	return found
}

// inParallel does something for each item at once. One's failure stops no other.
func inParallel[T any](items []T, do func(T) error) error {
	errs := make([]error, len(items))
	var all sync.WaitGroup
	for i, item := range items {
		all.Go(func() { errs[i] = do(item) })
	}
	all.Wait()
	return gravest(errs)
}

// transfers is a semaphore.
type transfers chan struct{}

func (s *Service) newTransfers() transfers {
	return make(transfers, transfersForAStore*len(s.Config.Select(s.Self.Location, cluster.Store)))
}

func (t transfers) do(ctx context.Context, transfer func() error) error {
	select {
	case t <- struct{}{}:
		defer func() { <-t }()
		return transfer()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// each transfers some bundles, until one fails.
func (t transfers) each(ctx context.Context, m bundle.Manifest, do func(context.Context, bundle.Contents) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cap(t))
	for _, c := range m.Bundles {
		group.Go(func() error { return t.do(ctx, func() error { return do(ctx, c) }) })
	}
	return group.Wait()
}

// archive is the site's own, as the cluster's map has it now.
func (s *Service) archive() (*bundle.Archive, error) {
	settings := s.Config.Now().Retention.Archives[s.Self.Location]
	if settings == nil {
		return nil, fmt.Errorf("the cluster file names no archive for %s", s.Self.Location)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if *settings != s.settings {
		opened, err := bundle.OpenArchive(*settings)
		if err != nil {
			return nil, err
		}
		if s.opened != nil {
			s.opened.Close()
		}
		s.opened, s.settings = opened, *settings
	}
	return s.opened, nil
}
