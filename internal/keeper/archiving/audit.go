package archiving

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/bundle"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/timing"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// place tells the site's archive from one at another address.
func (s *Service) place() uint32 { return s.Config.Now().Retention.Archives[s.Self.Location].Place() }

// isLost tells an archive's clear answer that it lacks a file, or has it damaged, from a failure to ask.
func isLost(err error) bool { return bundle.IsLost(err) || wire.Status(err) == http.StatusGone }

func (s *Service) auditStreams(ctx context.Context, r run) error {
	return inParallel(r.streams, func(st stream) error { return s.audit(ctx, st.name, false) })
}

// audit looks for a stream's bundles, and records which frames the archive lacks. Those no longer count as archived,
// so they are repaired and copied like any others. Unless it is thorough, it reads back only what was lacking before.
func (s *Service) audit(ctx context.Context, name frame.Series, thorough bool) error {
	was := s.watch.RunRecord(name.Run).Retention.Archived[s.Self.Location][name.Stream]
	archive, err := s.archive()
	if err != nil {
		return err
	}
	manifest, cause := archive.Manifest(ctx, name, was.Manifest)
	if cause != nil && !isLost(cause) {
		return cause
	}
	next, mu := was, sync.Mutex{}
	next.Lacks, next.Place = was.Frames.Minus(manifest.Frames()), archive.Place()
	if err := s.newTransfers().each(ctx, manifest, func(ctx context.Context, c bundle.Contents) error {
		err := s.checkBundle(ctx, archive, c, thorough || !c.Frames().Intersect(was.Lacks).Empty())
		mu.Lock()
		defer mu.Unlock()
		if isLost(err) {
			next.Lacks, cause, err = next.Lacks.Union(c.Frames()), err, nil
		}
		return err
	}); err != nil {
		return err
	}
	if !next.Lacks.Equal(was.Lacks) || next.Place != was.Place {
		audited := run{id: name.Run, streams: []stream{{name: name, archived: was}}}
		err = s.record(ctx, audited, map[string]inventory.Archived{name.Stream: next})
	}
	if cause != nil {
		return errors.Join(fmt.Errorf("its archive lacks frames %.100s of %s: %w", next.Lacks, name, cause), err)
	}
	return err
}

func (s *Service) checkBundle(ctx context.Context, archive *bundle.Archive, c bundle.Contents, read bool) error {
	if !read {
		return archive.Has(ctx, c.File())
	}
	return archive.Check(ctx, []bundle.File{c.File()}, s.runs.ReadBack)
}

// scrub audits each evicted run once in a scrub_period. Its moment follows from its number and the wall clock, so a
// keeper that takes over needs to remember nothing. A run whose moment falls in an outage waits for its next.
func (s *Service) scrub(ctx context.Context) {
	for last := clock.Now(); s.awaitTurn(ctx, timing.Heartbeat); {
		since, period := last, s.Config.Now().ScrubPeriod
		if last = clock.Now(); !s.minds(ctx) || s.place() == 0 {
			continue
		}
		s.watch.Lock()
		ids := s.watch.View.Runs()
		s.watch.Unlock()
		for _, id := range ids {
			offset := time.Duration(rand.NewPCG(id, 0).Uint64() % uint64(period))
			if since.Add(offset).Truncate(period).Before(last.Add(offset).Truncate(period)) {
				s.scrubRun(ctx, id)
			}
		}
	}
}

func (s *Service) scrubRun(ctx context.Context, id uint64) {
	record := s.watch.RunRecord(id)
	streams := record.Retention.Archived[s.Self.Location]
	// What this finds goes on record, and shows in the status.
	_ = inParallel(slices.Sorted(maps.Keys(streams)), func(stream string) error {
		audit := func() error { return s.audit(ctx, frame.Series{Run: id, Stream: stream}, false) }
		for streams[stream].Evicted && !record.Deleted() {
			if !errors.Is(s.checking.do(ctx, audit), bundle.ErrStaging) || !clock.Sleep(ctx, longestPause) {
				break
			}
		}
		return nil
	})
}
