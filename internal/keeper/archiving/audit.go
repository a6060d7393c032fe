package archiving

import (
	"context"
	"errors"
	"fmt"
	"reflect"

	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// A depth says which bundles an audit reads back. Each takes in those before it.
type depth int

const (
	lacking    depth = iota // those that were found lost, and may have turned up
	unproven                // those that are not known to have been read back, if need be from tape
	thorough                // those that are on disk
	exhaustive              // all of them
)

func (d depth) readsAll(a inventory.Archived) bool {
	return d >= unproven && !a.Read || d == exhaustive
}

// renewIfReplaced has the tape give back bundles that are in another archive now, or that have turned up again.
func (v *visit) renewIfReplaced(next *inventory.Archived, was inventory.Archived, lost loss) {
	if v.moved(was) || !was.Lacks.Minus(lost.frames).Empty() {
		next.Renew()
	}
}

// noteIn adds a loss to a stream's record. An archive that has lost one of its files must show the others again, and
// the stream is planned again, since the file may have had no frames.
func (l loss) noteIn(a inventory.Archived) inventory.Archived {
	a.Astray = a.Astray.Union(l.astray.Intersect(a.MayHave()))
	if l.cause != nil && (l.frames.Empty() || !l.frames.Minus(a.Lacks).Empty()) {
		a.Lacks, a.Read, a.Described = a.Lacks.Union(l.frames), false, 0
	}
	return a
}

// auditStreams goes on in an archive that takes no mark: what that lacks is lacking all the same.
func (s *Service) auditStreams(ctx context.Context, j *job, r run) error {
	v, unclaimed := s.claimedVisit(ctx, j)
	if v == nil {
		return unclaimed
	}
	return gravest(inParallel(r.streams, func(st stream) error {
		if !st.moved || !errors.Is(unclaimed, bundle.ErrOthers) {
			return v.auditOrFail(ctx, st.name, lacking)
		}
		next := loss{st.archived.Frames, unclaimed, st.archived.Frames}.noteIn(st.archived)
		return s.record(ctx, j.place, r.id, finding{stream: st, next: next})
	}), unclaimed)
}

func (v *visit) auditOrFail(ctx context.Context, name frame.Series, d depth) error {
	lost, err := v.audit(ctx, name, d)
	if lost.cause != nil {
		return fmt.Errorf("its archive lacks frames %.100s of %s: %w", lost.frames, name, lost.cause)
	}
	return err
}

// audit looks for a stream's files, and records which frames the archive lacks. Those no longer count as archived, so
// they are repaired and copied like any others. What it has counts only if the archive is known to be the site's own.
func (v *visit) audit(ctx context.Context, name frame.Series, d depth) (loss, error) {
	was := v.watch.RunRecord(name.Run).Retention.Archived[v.Self.Location][name.Stream]
	next := was
	next.Read = was.Read && !v.moved(was)
	readsAll := d.readsAll(next)
	var lost loss
	manifest, err := v.archive.Manifest(ctx, name, was.Manifest)
	if bundle.IsLost(err) {
		lost, err = loss{was.Frames, err, was.Frames}, nil
	} else if err == nil {
		parcels := v.parcels(name, manifest, nil)
		lost, err = v.examine(ctx, parcels, demand{onTape: was.Evicted, read: func(p parcel, st bundle.Standing) bool {
			return !p.frames.Intersect(was.Lacks).Empty() || readsAll || d >= thorough && st.OnDisk
		}})
		if next.Extent = describe(next, name, manifest).Extent; err == nil {
			v.notes.forget(parcels)
		}
	}
	if next = lost.noteIn(next); err == nil && v.identity != 0 {
		v.renewIfReplaced(&next, was, lost)
		next.Lacks, next.Place, next.Read = lost.frames, v.archive.Place(), next.Read || readsAll
		next.Identity = v.identity
	}
	if v.moved(was) || v.identity == 0 {
		next.Astray = was.MayHave()
	}
	next.Astray = next.Astray.Intersect(next.Lacks)
	if reflect.DeepEqual(next, was) {
		return lost, err
	}
	found := finding{stream: stream{name: name, archived: was}, next: next}
	return lost, gravest(err, v.record(ctx, v.archive.Place(), name.Run, found))
}
