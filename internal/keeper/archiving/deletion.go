package archiving

import (
	"context"
	"fmt"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// repeatWithin is for how long what a deletion has had staged stays pinned for its repeat.
const repeatWithin = 24 * time.Hour

// forDeletion is the site's archive, if a deletion may take its word for a stream as an eviction does: it is the one
// on record, and what is only on tape was read back once. Otherwise the run's scrub is made due, which reads it.
func (s *Service) forDeletion(ctx context.Context, name frame.Series) (*bundle.Archive, error) {
	settings := s.Config.Now().Retention.Archives[s.Self.Location]
	v, err := s.claimedVisit(ctx, &job{place: settings.Place()})
	if err != nil {
		return nil, err
	}
	archived := s.watch.RunRecord(name.Run).Retention.Archived[s.Self.Location][name.Stream]
	switch {
	case settings.DiskOnly: // the deletion reads it all, but for cold objects that have a receipt
		return v.archive, nil
	case archived.Read && !s.moved(archived):
		s.mu.Lock()
		defer s.mu.Unlock()
		s.deleting[name.Run] = time.Now()
		return v.archive, nil
	}
	scrubNow := func(record inventory.RunRecord) (inventory.Retention, error) {
		record.Retention.Scrubbed = with(record.Retention.Scrubbed, s.Self.Location, 0)
		return record.Retention, nil
	}
	return nil, gravest(bundle.ErrStaging, s.amend(ctx, settings.Place(), name.Run, scrubNow))
}

// auditForPurge records what the archive has lost of a stream that has failed its purge's check, so that it is copied
// again. The purge reports the failure.
func (s *Service) auditForPurge(ctx context.Context, name frame.Series) {
	if v, err := s.claimedVisit(ctx, &job{place: s.place()}); err == nil {
		_, _ = v.audit(ctx, name, thorough)
	}
}

// outputsForDeletion needs every bundle of a run's named passes on tape, and sends those that the archive lacks.
func (s *Service) outputsForDeletion(ctx context.Context, run uint64) error {
	summary, err := s.progress.Summary(run)
	if !summary.Deleted.IsZero() {
		summary.Passes = s.progress.PassesInGrace(run)
	}
	if err := s.checkNoneSuspect(summary); err != nil {
		return err
	}
	passes := s.namedPasses(summary)
	if len(passes) == 0 {
		return err
	}
	v, err := s.claimedVisit(ctx, &job{place: s.place()})
	if err != nil {
		return err
	}
	v.verifies, v.deletes = true, true
	for _, pass := range passes {
		err = gravest(err, v.copyPass(ctx, pass))
	}
	return err
}

// checkNoneSuspect refuses for a complete pass whose outputs are wanted in the archive, and cannot be copied yet.
func (s *Service) checkNoneSuspect(r client.Run) error {
	for _, p := range r.Passes {
		if s.names(p) && p.Complete && p.Suspect > 0 {
			return fmt.Errorf("pass %s is not copied while it has suspect failures: redo them, or run "+
				"`butterfly pass accept-failures %d %[1]s`", p.Name, r.Run)
		}
	}
	return nil
}
