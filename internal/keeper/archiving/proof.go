package archiving

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A parcel is a file that the archive should have: a bundle, or a manifest.
type parcel struct {
	bundle.File
	// frames is those that cannot be recalled without it.
	frames frame.Set
	send   bundle.Sender
	read   func(context.Context) error
}

// hasFrames is false for a manifest, and for a bundle that only lists losses.
func (p parcel) hasFrames() bool { return !p.IsManifest() && !p.frames.Empty() }

func filesOf(parcels []parcel) (files []bundle.File) {
	for _, p := range parcels {
		files = append(files, p.File)
	}
	return files
}

// bundles makes a parcel of each. The holders are those of their frames, if they may have to be sent.
func (v *visit) bundles(m bundle.Manifest, holders map[uint32][]string) (parcels []parcel) {
	for _, c := range m.Bundles {
		parcels = append(parcels, v.bundle(c.File(), c.Frames(), v.sender(c, holders)))
	}
	return parcels
}

func (v *visit) bundle(f bundle.File, frames frame.Set, send bundle.Sender) parcel {
	return parcel{f, frames, send, func(ctx context.Context) error {
		access, err := v.archive.ReadAccess(ctx, f)
		if err != nil {
			return err
		}
		return fromStore(v.runs.ReadBack(ctx, bundle.ReadBack{File: f, Access: access}))
	}}
}

// parcels is all that the archive should have of a stream. The manifest is the last.
func (v *visit) parcels(name frame.Series, m bundle.Manifest, holders map[uint32][]string) []parcel {
	f, send := m.File(name)
	return append(v.bundles(m, holders), parcel{f, m.Frames(), send, func(ctx context.Context) error {
		_, err := v.archive.ReadManifest(ctx, name, m.Sum())
		return err
	}})
}

// fromStore keeps a store's word that the archive has lost a file.
func fromStore(err error) error {
	if wire.Status(err) == http.StatusGone {
		return fmt.Errorf("%w: %v", bundle.ErrDiffers, err)
	}
	return err
}

// notes is what a job remembers between its tries.
type notes struct {
	files    sync.Map // true for one that has been read back, and false for one that was sent and has not
	versions sync.Map // the last of each file that was read back for being Unproven
	offline  sync.Map // the generation in which each file was seen to be only on tape
	finished sync.Map // when a scrub has checked each part of its run
	// progressed says that the present try has moved a file.
	progressed atomic.Bool
}

func (n *notes) of(p parcel) (read, known bool) {
	note, known := n.files.Load(p.File)
	return note == true, known
}

// wasOffline reports whether a file was seen to be only on tape, before any reading that the notes have of it.
func (n *notes) wasOffline(p parcel, generation uint32) bool {
	in, _ := n.offline.Load(p.File)
	return in == generation
}

// owesReading reports whether only a reading can show that a file has the right bytes now.
func (n *notes) owesReading(p parcel, st bundle.Standing) bool {
	read, _ := n.versions.Load(p.File)
	return st.Unproven && read != st.Version
}

// forget has the next proof begin anew.
func (n *notes) forget(parcels []parcel) {
	for _, p := range parcels {
		n.files.Delete(p.File)
		n.versions.Delete(p.File)
		n.offline.Delete(p.File)
	}
}

// A demand is what is asked of files, beyond the archive's word that it has them.
type demand struct {
	onTape bool
	// read picks those that must be read back, if need be from tape.
	read func(parcel, bundle.Standing) bool
}

// A loss is what an archive has clearly shown that it lacks.
type loss struct {
	frames frame.Set
	cause  error // nil if there is none
	// astray is those of the frames that may be sound all the same: their bundle is only damaged, or the manifest lost.
	astray frame.Set
}

func (l *loss) add(p parcel, cause error) {
	l.frames, l.cause = l.frames.Union(p.frames), cause
	if p.IsManifest() || errors.Is(cause, bundle.ErrDiffers) {
		l.astray = l.astray.Union(p.frames)
	}
}

// examine is the one judge of archived files: for a copy, an eviction, a scrub and a check. Unless it fails, every file
// that is not among the lost has met the demand. A loss stands even if it fails.
func (v *visit) examine(ctx context.Context, parcels []parcel, d demand) (lost loss, _ error) {
	standings, err := v.archive.Judge(ctx, filesOf(parcels))
	if err != nil {
		return lost, err
	}
	unread, failure := v.sift(parcels, standings, d, &lost)
	if failure != nil || len(unread) == 0 {
		return lost, failure
	}
	if err := v.readBack(ctx, unread, standings, &lost); err != nil || lost.cause != nil || !d.onTape {
		return lost, err
	}
	// The archive's word comes last too. A bad file on tape could have been replaced by a good one on disk in between.
	return v.examine(ctx, parcels, d)
}

// sift goes by the archive's word, and picks the files that have yet to be read back.
func (v *visit) sift(
	parcels []parcel, standings map[bundle.File]bundle.Standing, d demand, lost *loss,
) (unread []parcel, failure error) {
	for _, p := range parcels {
		read, _ := v.notes.of(p)
		switch st := standings[p.File]; {
		case st.Lost != nil:
			lost.add(p, st.Lost)
			v.notes.offline.Delete(p.File) // its replacement will be on disk
		case d.onTape && st.Troubled && !read:
			unread = append(unread, p)
		case d.onTape && st.Unsafe != nil:
			if failure = gravest(failure, st.Unsafe); st.Troubled {
				v.notes.forget([]parcel{p})
			}
		case !read && d.read(p, st), v.notes.owesReading(p, st):
			unread = append(unread, p)
		}
	}
	return unread, failure
}

func (v *visit) readBack(
	ctx context.Context, parcels []parcel, standings map[bundle.File]bundle.Standing, lost *loss,
) error {
	var files []bundle.File
	byFile := map[bundle.File]parcel{}
	for _, p := range parcels {
		files, byFile[p.File] = append(files, p.File), p
	}
	var mu sync.Mutex
	judged := 0
	err := v.archive.Fetch(ctx, files, func(ctx context.Context, f bundle.File) error {
		err := v.transfer(ctx, http.MethodGet, f, func() error { return byFile[f].read(ctx) })
		if st := standings[f]; err == nil && st.Unproven {
			if err = v.archive.NoteRead(ctx, st.Version); err == nil {
				v.notes.versions.Store(f, st.Version)
			}
		}
		mu.Lock()
		defer mu.Unlock()
		if bundle.IsLost(err) {
			lost.add(byFile[f], fmt.Errorf("%s: %w", f.Path, err))
			v.notes.offline.Delete(f)
		} else if err != nil {
			return err
		}
		v.notes.files.Store(f, err == nil)
		judged++
		return err
	})
	if judged == len(files) {
		return nil
	}
	return err
}

// deliver has the archive get the files that it lacks, and reads each back at once, while it is still on disk.
// Those that have any of the damaged frames are sent in any case, since they may still have the right checksum.
func (v *visit) deliver(ctx context.Context, parcels []parcel, damaged frame.Set, d demand) error {
	errs := make([]error, len(parcels))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cap(v.transfers))
	for i, p := range parcels {
		group.Go(func() error {
			_, tried := v.notes.of(p)
			errs[i] = v.deliverOne(ctx, p, !tried && !p.frames.Intersect(damaged).Empty(), d)
			if passing(errs[i]) || bundle.IsLost(errs[i]) {
				return nil
			}
			return errs[i]
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return gravest(errs...)
}

func (v *visit) deliverOne(ctx context.Context, p parcel, damaged bool, d demand) error {
	if !damaged {
		if lost, err := v.examine(ctx, []parcel{p}, d); lost.cause == nil {
			return err
		}
	}
	v.notes.files.Store(p.File, false)
	v.notes.offline.Delete(p.File)
	put := func() error { return v.archive.Put(ctx, p.File, p.send) }
	if err := v.transfer(ctx, http.MethodPut, p.File, put); err != nil {
		return err
	}
	lost, err := v.examine(ctx, []parcel{p}, d)
	return gravest(lost.cause, err)
}
