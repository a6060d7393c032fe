package archiving

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/deletion"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Operators fill the archive under the cluster file's key `archive` with their own tools, so no record says what it
// has. Its tape is read during a deletion's grace, and the purge waits for that.

// A sharedReading is how far that tape has come with one deletion's bundles.
type sharedReading struct {
	setback
	deleted int64 // the deletion's At
	bundles []client.Bundle
	notes   notes
}

func (s *Service) proveSharedTape(ctx context.Context) {
	var archive *bundle.Archive
	readings := map[uint64]*sharedReading{}
	for clock.Sleep(ctx, watch.ChoreEvery) {
		settings := s.Config.Now().Archive
		if !settings.ProvesTape() || !s.minds(ctx) {
			continue
		}
		due := map[uint64]inventory.Deletion{}
		for run, d := range s.db.InGrace() {
			if d.Met == s.Config.Now().Demand() && !deletion.SharedTapeOf(s.db, run, d).Final() {
				due[run] = d
			}
		}
		maps.DeleteFunc(readings, func(run uint64, r *sharedReading) bool { return due[run].At != r.deleted })
		opened, err := archive.Reopen(*settings)
		if err != nil {
			continue // the purge's check reports it
		}
		archive = opened
		archive.Abandon(ctx, func(run uint64) bool { return due[run].InGrace })
		for _, run := range slices.Sorted(maps.Keys(due)) {
			if readings[run] == nil {
				readings[run] = &sharedReading{deleted: due[run].At}
			}
			s.trySharedTape(ctx, archive, run, readings[run])
		}
	}
}

// trySharedTape goes on with a reading, unless that is in a pause, and notes in the ledger how it stands.
func (s *Service) trySharedTape(ctx context.Context, archive *bundle.Archive, run uint64, r *sharedReading) {
	if time.Now().Before(r.until) {
		return
	}
	err := s.visitTo(archive, &r.notes).readSharedTape(ctx, run, r)
	if progressed := r.notes.progressed.Swap(false); progressed || r.err == nil || passing(r.err) ||
		!errors.Is(err, bundle.ErrStaging) {
		r.err = err // a mere wait does not hide a failure
	}
	r.pause = min(max(2*r.pause, time.Second), longestPause)
	r.until = time.Now().Add(r.pause)
	found := deletion.Finding{Deleted: r.deleted, Done: err == nil}
	if err != nil {
		found.Problem = r.err.Error()
	}
	// Nothing shows when an operator replaces a bundle, so a reading that goes on could take a copy on disk for the
	// tape's.
	found.Lost = bundle.IsLost(err)
	_ = deletion.NoteSharedTape(ctx, s.db, run, found) // the next try repeats it
}

func (v *visit) readSharedTape(ctx context.Context, run uint64, r *sharedReading) error {
	if r.bundles == nil {
		listed, _, err := v.runs.Bundles(ctx, run, "")
		if err != nil {
			return err
		}
		r.bundles = listed
	}
	var bundles []parcel
	for _, b := range r.bundles {
		f := bundle.File{Path: b.ArchivePath, Size: b.Size, Adler32: b.Adler32}
		bundles = append(bundles, v.bundle(f, frame.Span(b.From, b.To), nil))
	}
	lost, err := v.readFromTape(ctx, bundles, 0)
	return gravest(lost.cause, err)
}
