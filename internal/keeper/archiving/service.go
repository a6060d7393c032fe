// Package archiving copies runs to the site's own archive, evicts their raw frames when it needs the room, and recalls
// those that are wanted again.
//
// As in repair, there is no queue. Loops look at what the site has (survey.go), choose what is due (policy.go), and do
// it (chores.go). Work that fails is found again. Each chore goes to an archive whose identity is known (visit.go), has
// its files judged by one function (proof.go), and commits what it found together with its premises (record.go).
// Nothing is evicted or purged until the tape has given it back (tape.go).
// The run's record in the ledger has all that must be remembered, so one keeper of a site does the work, and any other
// can take over.
package archiving

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/progress"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/runs"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
)

// A Service looks after one site's archive.
type Service struct {
	*node.Node
	watch    *watch.Watcher
	db       *resultdb.DB
	runs     *runs.Manager
	progress *progress.Tracker

	checking  transfers  // see CheckArchive
	surveying sync.Mutex // guards surveyed, and is taken before mu
	surveyed  map[uint64]surveyed

	// Evictions of streams in one location take turns, from their last look at the room until their copies have gone.
	freeing sync.Mutex
	freed   atomic.Pointer[time.Time] // when any eviction last ended

	mu         sync.Mutex
	opened     *bundle.Archive
	identities identities
	jobs       map[chore]*job
	verifying  map[uint64]int       // how many requests are checking each run
	deleting   map[uint64]time.Time // when a deletion of each run last asked for its manifests
	revisits   map[copiedPass]setback
	reports    map[string]report // by site
	// compared is the frames of each stream's doubts whose archived bytes have been retrieved.
	compared map[frame.Series]frame.Set
	heeded   map[frame.Series]heeded
}

// New makes a keeper's Service.
func New(watcher *watch.Watcher, db *resultdb.DB, tracker *progress.Tracker, manager *runs.Manager) *Service {
	s := &Service{
		Node: watcher.Node, watch: watcher, db: db, runs: manager, progress: tracker, checking: make(transfers, 1),
		surveyed: map[uint64]surveyed{}, jobs: map[chore]*job{}, compared: map[frame.Series]frame.Set{},
		revisits: map[copiedPass]setback{}, verifying: map[uint64]int{}, heeded: map[frame.Series]heeded{},
		deleting: map[uint64]time.Time{},
	}
	manager.OwnArchive, manager.ArchiveOutputs = s.forDeletion, s.outputsForDeletion
	manager.AuditArchive = s.auditForPurge
	reporting.Serve(s.Server, s.report)
	return s
}

// Run works until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { s.loop(ctx, copying, site.toCopy, s.inParts(s.copyStreams)) })
	loops.Go(func() { s.loop(ctx, proving, site.toProve, s.inParts(s.proveStreams)) })
	loops.Go(func() { s.loop(ctx, evicting, site.toEvict, s.inParts(s.evictStreams)) })
	loops.Go(func() { s.loop(ctx, recalling, site.toRecall, s.inParts(s.recallStreams)) })
	loops.Go(func() { s.loop(ctx, copyingOutputs, s.outputsToCopy, s.copyOutputs) })
	loops.Go(func() { s.loop(ctx, auditing, site.toAudit, s.inParts(s.auditStreams)) })
	loops.Go(func() { s.loop(ctx, scrubbing, s.toScrub, s.scrubRun) })
	loops.Go(func() { s.mindArchive(ctx) })
	loops.Go(func() { s.keepWitnesses(ctx) })
	loops.Go(func() { s.proveSharedTape(ctx) })
	loops.Go(func() { s.gatherReports(ctx) })
	loops.Wait()
}

// awaitTurn sleeps, and for as long as no site has an archive.
func (s *Service) awaitTurn(ctx context.Context, pause time.Duration) bool {
	if len(s.Config.Now().Retention.Archives) == 0 {
		s.cancelPointless()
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

func (s *Service) minds(ctx context.Context) bool {
	unwarranted, _ := s.Maps.Unwarranted() // this keeper cannot then tell which archive is the site's
	return unwarranted == "" && s.watch.MindsRuns() && s.watch.UpToDate(ctx, watch.Heard(watch.OnResults)) == nil
}

// place tells the site's archive from one at another address. It is 0 if there is none.
func (s *Service) place() uint32 { return s.Config.Now().Retention.Archives[s.Self.Location].Place() }

// archive is the site's own, as the cluster's map has it now.
func (s *Service) archive() (*bundle.Archive, error) {
	settings := s.Config.Now().Retention.Archives[s.Self.Location]
	if settings == nil {
		return nil, fmt.Errorf("the cluster file names no archive for %s", s.Self.Location)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	opened, err := s.opened.Reopen(*settings)
	if err == nil {
		s.opened = opened
	}
	return opened, err
}
