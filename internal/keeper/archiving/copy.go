package archiving

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/runs"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// A shipment is one stream on its way to the archive.
type shipment struct {
	finding
	runs.Gathered
	manifest bundle.Manifest
	// parcels is all that the archive is to have of it, but for lost bundles that the stores cannot make again.
	parcels []parcel
	failure error // of what was to follow its delivery
}

func (s *Service) copyStreams(ctx context.Context, j *job, r run) error {
	shipped, failure := s.ship(ctx, j, r, func(context.Context, *visit, *shipment) error { return nil })
	return gravest(failure, s.recordShipped(ctx, j, r.id, shipped))
}

// ship brings some streams into the archive, has each finished, and returns those that have arrived.
func (s *Service) ship(
	ctx context.Context, j *job, r run, finish func(context.Context, *visit, *shipment) error,
) (shipped []*shipment, _ error) {
	v, err := s.claimedVisit(ctx, j)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	failure := inParallel(r.streams, func(st stream) error {
		sh := &shipment{finding: finding{stream: st}}
		if err := v.shipStream(ctx, sh); err != nil {
			return err
		}
		sh.failure = finish(ctx, v, sh)
		mu.Lock()
		defer mu.Unlock()
		shipped = append(shipped, sh)
		return sh.failure
	})
	return shipped, failure
}

func (s *Service) recordShipped(ctx context.Context, j *job, run uint64, shipped []*shipment) error {
	var findings []finding
	for _, sh := range shipped {
		findings = append(findings, sh.finding)
	}
	if err := s.record(ctx, j.place, run, findings...); err != nil {
		return err
	}
	for _, sh := range shipped {
		if sh.failure == nil {
			j.notes.forget(sh.parcels)
		}
	}
	return nil
}

// shipStream delivers every file of a stream that its record does not vouch for.
func (v *visit) shipStream(ctx context.Context, sh *shipment) (err error) {
	was := sh.archived
	if v.moved(was) { // an audit comes first
		return errOvertaken
	}
	if sh.Gathered, err = v.runs.GatherHere(ctx, sh.name, sh.stored); err != nil {
		return err
	}
	for i := range sh.Copies {
		sh.Copies[i].Mark = frame.Primary
	}
	last, manifest, err := v.plan(ctx, sh)
	if err != nil {
		return v.auditIfLost(ctx, sh.stream, err)
	}
	sh.next, sh.manifest = describe(was, sh.name, manifest), manifest
	sh.next.Place, sh.next.Identity, sh.next.Described = v.archive.Place(), v.identity, sh.described
	sh.next.Lacks, sh.next.Read = nil, true
	fresh := sh.sort(v.parcels(sh.name, manifest, sh.Holders), v.parcels(sh.name, last, nil))
	if slices.ContainsFunc(fresh, parcel.hasFrames) {
		sh.next.Renew()
	}
	sh.next.Astray = was.Astray.Intersect(sh.next.Lacks)
	return v.deliverStream(ctx, sh, fresh)
}

// deliverStream sends a stream's fresh parcels, and reads them back. If all of its files were only on tape by then,
// the tape has given it back, and it need not be staged again.
func (v *visit) deliverStream(ctx context.Context, sh *shipment, fresh []parcel) error {
	was := sh.archived
	whole := demand{read: func(p parcel, st bundle.Standing) bool {
		if st.OnlyOnTape() {
			v.notes.offline.Store(p.File, was.Generation)
		}
		return true
	}}
	if err := v.deliver(ctx, fresh, was.Lacks.Intersect(sh.stored), whole); err != nil {
		return err
	}
	settings := v.archive.Settings()
	fromTape := settings.ProvesTape() && len(fresh) == len(sh.parcels) &&
		!slices.ContainsFunc(fresh, func(p parcel) bool { return !v.notes.wasOffline(p, was.Generation) })
	if !fromTape && !was.Evicted { // evicted frames are about to rest on the new manifest
		return nil
	}
	whole.onTape = true
	lost, err := v.examine(ctx, fresh, whole)
	if err = gravest(lost.cause, err); err == nil && fromTape {
		sh.next.FromTape = clock.Now().UnixMilli()
	}
	return err
}

// sort picks the parcels that are to be delivered, and notes what follows from the others.
func (sh *shipment) sort(parcels, before []parcel) (fresh []parcel) {
	for i, p := range parcels {
		known := sh.archived.Exists() && slices.ContainsFunc(before, func(b parcel) bool { return b.File == p.File })
		switch lacking := !p.frames.Intersect(sh.archived.Lacks).Empty(); {
		case lacking && i < len(parcels)-1 && !p.frames.Minus(sh.stored).Empty():
			sh.next.Lacks = sh.next.Lacks.Union(p.frames)
			continue
		case lacking || !known || p.frames.Empty() && sh.archived.Described != sh.described:
			fresh = append(fresh, p)
		default:
			sh.next.Read = sh.archived.Read
		}
		sh.parcels = append(sh.parcels, p)
	}
	return fresh
}

// describe puts in a stream's record all that follows from its manifest.
func describe(a inventory.Archived, name frame.Series, m bundle.Manifest) inventory.Archived {
	copies := m.Copies()
	slices.SortStableFunc(copies, func(a, b frame.Copy) int { return a.Key.Compare(b.Key) })
	extent, size := inventory.ExtentOf(name.Stream, copies), int64(0)
	for _, c := range copies {
		size += c.Size
	}
	a.Frames, a.Manifest, a.Extent, a.FrameSize = m.Frames(), m.Sum(), &extent, size/int64(max(len(copies), 1))
	return a
}

// plan is the stream's last manifest, and its next. That has every copy that was gathered, and every one that the last
// had. If the stores have the whole stream, its bundles are those that `butterfly bundles` lists.
func (v *visit) plan(ctx context.Context, sh *shipment) (last, next bundle.Manifest, err error) {
	view := v.watch.Snapshot(sh.name.Run)
	expected, overdue := view.Summary(sh.name).Expected(), view.Overdue(sh.name)
	sh.Contents = sh.WithUnknown(overdue)
	cut := func(copies []frame.Copy) bundle.Manifest {
		return bundle.Manifest{Bundles: sh.Of(copies, expected).Cut(int64(v.Config.Now().BundleSize))}
	}
	next = cut(sh.Copies)
	if !sh.archived.Exists() {
		return last, next, nil
	} else if next.Sum() == sh.archived.Manifest {
		return next, next, nil
	}
	hasAll := !sh.archived.Evicted && sh.archived.Frames.Minus(sh.stored).Empty()
	last, err = v.archive.Manifest(ctx, sh.name, sh.archived.Manifest)
	if hasAll && errors.Is(err, bundle.ErrNoManifest) {
		return last, next, nil
	} else if err != nil {
		return last, next, err
	}
	// Only a bundle with all of a name's contents can say which came first, so the archived ones must be here too.
	away := bundle.Contents{Copies: next.Lacking(last.Copies())}.Frames().Minus(sh.archived.Lacks)
	if differ := otherBytes(last, sh.Copies).Minus(sh.conflicts.Minus(away)); !differ.Empty() {
		return last, next, gravest(v.keepBoth(ctx, sh.stream, last, differ), errOvertaken)
	}
	if hasAll && sh.saved.Equal(sh.stored) {
		return last, last.ReplacedBy(next), nil
	}
	return last, last.ExtendedBy(cut(last.ToAdd(sh.Copies))), nil
}

// sender has a bundle sent by the store that has most of its frames.
func (s *Service) sender(c bundle.Contents, holders map[uint32][]string) bundle.Sender {
	if len(c.Copies) == 0 {
		return c.IndexSender()
	}
	return func(ctx context.Context, to bundle.Upload) (none bundle.Sent, _ error) {
		offer := protocol.BundleOffer{Name: c.Lay().Name, Contents: c, Holders: map[uint32][]string{}}
		has := map[string]int{}
		for _, f := range c.Copies {
			if offer.Holders[f.Key.N] = holders[f.Key.N]; len(holders[f.Key.N]) == 0 {
				return none, fmt.Errorf("the archive lacks it or has it damaged, and no store here has %s", f.Key)
			}
			has[holders[f.Key.N][0]]++
		}
		most := slices.MaxFunc(slices.Sorted(maps.Keys(has)), func(a, b string) int { return has[a] - has[b] })
		store := s.Config.Node(most)
		if store == nil {
			return none, errOvertaken
		}
		return protocol.Upload.Call(ctx, s.Client, store, protocol.UploadRequest{Bundle: offer, To: to})
	}
}
