package archiving

import (
	"context"
	"errors"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
)

// A bundle that is read back from an archive's disk says nothing of its copy on tape. The Tape REST API cannot ask for
// that copy, so a site waits until the bundle has left the disk, and then stages and reads it. Until then the stores
// keep its frames. It does so as early as it can, so that a slow tape shows while there is still room.

// backlogShare is the share of the stores that earlier runs may fill while they wait for the tape. The rest of the room
// is the time that people have to act.
const backlogShare = 0.25

// errAwaitsTape is no failure.
var errAwaitsTape = errors.New("the tape has yet to give back bundles that are still on the archive's disk")

func (s *Service) provesTape() bool {
	return s.Config.Now().Retention.Archives[s.Self.Location].ProvesTape()
}

// needsProof leaves out what an earlier release has evicted, until another copy of it is to go.
func (st stream) needsProof(deleted bool) bool {
	return st.awaitsTape && !st.moved && (!st.archived.Evicted || !st.stored.Empty() || deleted)
}

// toProve lists the runs that the tape is to give back, the oldest first.
func (s site) toProve() (due []run) {
	for _, r := range s.runs {
		r.wantsRoom = float64(s.used) > s.evictAbove*float64(s.capacity)
		if r.streams = r.unproven; len(r.streams) > 0 {
			due = append(due, r)
		}
	}
	return due
}

// tapeBehind leaves out the newest run, for which the tape has had no time, unless its room is wanted already.
func (s site) tapeBehind() bool {
	due := s.toProve()
	return total(due, stored) > 0 && (s.room()+s.evictable() < 0 ||
		float64(total(due[:len(due)-1], stored)) > backlogShare*float64(s.capacity))
}

func (s *Service) proveStreams(ctx context.Context, j *job, r run) error {
	v, err := s.claimedVisit(ctx, j)
	if err != nil {
		return err
	}
	v.wantsRoom = r.wantsRoom
	return inParallel(r.streams, func(st stream) error {
		if v.moved(st.archived) { // an audit comes first
			return errOvertaken
		}
		manifest, err := v.archive.Manifest(ctx, st.name, st.archived.Manifest)
		if err != nil {
			return v.auditIfLost(ctx, st, err)
		}
		return v.proveStream(ctx, st, slices.DeleteFunc(v.bundles(manifest, nil), func(p parcel) bool {
			return p.frames.Minus(st.archived.Lacks).Empty()
		}))
	})
}

// proveStream records that the tape has given back all of a stream's bundles, or else any that it has spoiled.
func (v *visit) proveStream(ctx context.Context, st stream, bundles []parcel) error {
	lost, err := v.readFromTape(ctx, bundles, st.archived.Generation)
	next := lost.noteIn(st.archived)
	if lost.cause == nil && err != nil {
		return err
	} else if lost.cause == nil {
		next.FromTape = clock.Now().UnixMilli()
	}
	if err := v.record(ctx, v.archive.Place(), st.name.Run, finding{stream: st, next: next}); err != nil {
		return err
	}
	if lost.cause == nil {
		v.notes.forget(bundles)
	}
	return lost.cause
}

// readFromTape succeeds once each bundle has been seen to be only on tape, and has been read since. Call it again with
// the same notes until then.
func (v *visit) readFromTape(ctx context.Context, bundles []parcel, generation uint32) (loss, error) {
	seen := func(p parcel) bool { return v.notes.wasOffline(p, generation) }
	standings, err := v.archive.Locate(ctx, filesOf(slices.DeleteFunc(slices.Clone(bundles), seen)))
	if err != nil {
		return loss{}, err
	}
	for f, st := range standings {
		if st.OnlyOnTape() {
			v.notes.files.Delete(f)
			v.notes.offline.Store(f, generation)
		}
	}
	var unread []parcel
	var waiting error
	for _, p := range bundles {
		switch read, _ := v.notes.of(p); {
		case standings[p.File].Lost != nil: // examine records the loss. If it finds the file, that may be on disk
			unread, waiting = append(unread, p), gravest(waiting, errAwaitsTape)
		case !seen(p) && (v.wantsRoom || !standings[p.File].OnDisk):
			waiting = gravest(waiting, errAwaitsTape, standings[p.File].Unsafe)
		case !seen(p):
			waiting = errAwaitsTape
		case !read:
			unread = append(unread, p)
		}
	}
	lost, err := v.examine(ctx, unread, demand{onTape: true, read: func(parcel, bundle.Standing) bool { return true }})
	return lost, gravest(waiting, err)
}
