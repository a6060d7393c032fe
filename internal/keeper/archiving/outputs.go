package archiving

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/bundle"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/runs"
)

// A pass that was copied without some outputs, which may come back, is gone through again after ever longer pauses.
const (
	firstRevisit   = 10 * time.Second
	longestRevisit = 24 * time.Hour
)

// A copiedPass is a pass as it was at some count of results.
type copiedPass struct {
	run  uint64
	name string
	done int
}

// outputsToCopy lists the runs that have passes to copy.
func (s *Service) outputsToCopy(now site) (due []run) {
	if !now.hasArchive || len(s.Config.Now().Retention.Outputs) == 0 {
		return nil
	}
	for _, summary := range slices.Backward(s.progress.Summaries()) {
		if passes := s.uncopiedPasses(summary); len(passes) > 0 {
			due = append(due, run{id: summary.Run, passes: passes})
		}
	}
	return due
}

// uncopiedPasses picks the complete passes that the cluster file names, and their redos.
func (s *Service) uncopiedPasses(r client.Run) []client.Pass {
	named, copied := s.Config.Now().Retention.Outputs, s.watch.RunRecord(r.Run).Retention.Outputs
	return slices.DeleteFunc(r.Passes, func(p client.Pass) bool {
		return !r.Settled || !p.Complete || p.Suspect > 0 || !slices.Contains(named, cmp.Or(p.Redoes, p.Name)) ||
			copied[s.Self.Location+"/"+p.Name] == p.Done || s.awaitsRevisit(p)
	})
}

func (s *Service) awaitsRevisit(p client.Pass) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Now().Before(s.revisits[copiedPass{p.Run, p.Name, p.Done}].until)
}

func (s *Service) planRevisit(p client.Pass) {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := copiedPass{p.Run, p.Name, p.Done}
	pause := min(max(2*s.revisits[key].pause, firstRevisit), longestRevisit)
	s.revisits[key] = setback{pause: pause, until: time.Now().Add(pause)}
}

func (s *Service) copyOutputs(ctx context.Context, r run) error {
	archive, err := s.claimedArchive(ctx)
	if err != nil {
		return err
	}
	var errs []error
	for _, pass := range r.passes {
		errs = append(errs, s.copyPass(ctx, archive, pass))
	}
	return gravest(errs)
}

func (s *Service) copyPass(ctx context.Context, archive *bundle.Archive, pass client.Pass) error {
	groups, err := s.runs.BundledStreams(ctx, pass.Run, pass.Name)
	if err != nil {
		return err
	}
	transfers := s.newTransfers()
	var awaited atomic.Int64
	for some := range slices.Chunk(groups, streamsAtOnce) {
		if err := inParallel(some, func(group string) error {
			sh := &shipment{archive: archive, transfers: transfers}
			err := s.shipOutputs(ctx, sh, frame.Series{Run: pass.Run, Pass: pass.Name, Stream: group})
			awaited.Add(int64(sh.Awaited))
			return err
		}); err != nil {
			return err
		}
	}
	if awaited.Load() > 0 {
		s.planRevisit(pass)
	}
	return s.command(ctx, pass.Run, func(kept *inventory.Retention) error {
		outputs := map[string]int{}
		maps.Copy(outputs, kept.Outputs)
		outputs[s.Self.Location+"/"+pass.Name], kept.Outputs = pass.Done-int(awaited.Load()), outputs
		return nil
	})
}

// shipOutputs asks for no proof, since nothing is dropped on the strength of it.
func (s *Service) shipOutputs(ctx context.Context, sh *shipment, name frame.Series) error {
	keep := func(g runs.Gathered) error { sh.Gathered = g; return nil }
	if err := s.runs.Gather(ctx, name, runs.EveryFrame, keep); err != nil {
		return err
	}
	all := bundle.Manifest{Bundles: sh.Cut(int64(s.Config.Now().BundleSize))}
	return s.ensure(ctx, sh, all.Having(sh.Frames()))
}
