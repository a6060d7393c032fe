package archiving

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/bundle"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/runs"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/timing"
)

// A shipment is one stream on its way to the archive.
type shipment struct {
	stream
	runs.Gathered
	archive   *bundle.Archive
	transfers transfers
	// next is what the run's record is to say of it, once it is there.
	next inventory.Archived
}

func (s *Service) copyStreams(ctx context.Context, r run) error {
	_, err := s.ship(ctx, r, false)
	return err
}

// evictStreams deletes the very copies that the archive has just been proven to have, and only once the ledger's
// majority has recorded that. Being on record as copied proves nothing: the archive may have lost them since.
func (s *Service) evictStreams(ctx context.Context, r run) error {
	proven, failure := s.ship(ctx, r, true)
	if len(proven) == 0 {
		return failure
	}
	if err := s.secure(ctx, r.id); err != nil {
		return err
	}
	err := inParallel(proven, func(sh *shipment) error { return s.deleteCopies(ctx, sh) })
	s.Log.Info("evicted frames", "run", r.id, "streams", len(proven))
	return cmp.Or(failure, err)
}

// secure has a run's record outlast the loss of the ledger. Full stores take no backup until frames are evicted.
func (s *Service) secure(ctx context.Context, run uint64) error {
	ctx, cancel := context.WithTimeout(ctx, decideWithin)
	defer cancel()
	if err := s.db.AwaitBackup(ctx); err != nil && !errors.Is(err, resultdb.ErrBackupFailed) {
		return err
	}
	_, _ = s.watch.SpreadRun(ctx, run) // a store that has not heard evicts nothing
	return nil
}

// ship brings some streams into the archive, and returns those that are on record as having got there.
func (s *Service) ship(ctx context.Context, r run, evict bool) (shipped []*shipment, _ error) {
	archive, err := s.claimedArchive(ctx)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	transfers, next := s.newTransfers(), map[string]inventory.Archived{}
	failure := inParallel(r.streams, func(st stream) error {
		sh := &shipment{stream: st, archive: archive, transfers: transfers}
		if err := s.shipStream(ctx, sh, evict); err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		shipped, next[st.name.Stream] = append(shipped, sh), sh.next
		return nil
	})
	if err := s.record(ctx, r, next); err != nil {
		return nil, err
	}
	return shipped, failure
}

func (s *Service) claimedArchive(ctx context.Context) (*bundle.Archive, error) {
	archive, err := s.archive()
	if err != nil {
		return nil, err
	}
	return archive, archive.Claim(ctx, s.Self.Location, s.Config.OtherSite(s.Self.Location))
}

// decideWithin bounds the wait for the ledger.
const decideWithin = 2 * timing.LedgerSession

var errOvertaken = errors.New("the run has changed meanwhile")

// record has the ledger say what has become of some streams, unless what that rests on has changed since the survey.
func (s *Service) record(ctx context.Context, r run, next map[string]inventory.Archived) error {
	if len(next) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, decideWithin)
	defer cancel()
	return s.watch.DecideRun(ctx, r.id, func(record inventory.RunRecord) (inventory.RunRecord, error) {
		kept := record.Retention
		for _, st := range r.streams {
			now := kept.Archived[s.Self.Location][st.name.Stream]
			wanted := kept.Pinned || kept.Recalled[st.name.Stream] != st.recalled || !record.Ended
			if record.Deleted() || now.Manifest != st.archived.Manifest || now.Evicted != st.archived.Evicted ||
				wanted && !next[st.name.Stream].Dropped().Minus(now.Dropped()).Intersect(st.stored).Empty() {
				return record, errOvertaken
			}
		}
		record.Retention = kept.With(s.Self.Location, next)
		return record, nil
	})
}

func (s *Service) shipStream(ctx context.Context, sh *shipment, prove bool) (err error) {
	if sh.Gathered, err = s.runs.GatherHere(ctx, sh.name, sh.stored); err != nil {
		return err
	}
	for i := range sh.Copies {
		sh.Copies[i].Mark = frame.Primary
	}
	manifest, err := s.plan(ctx, sh)
	if err != nil {
		return err
	}
	needed := manifest.Having(sh.stored)
	err = s.ensure(ctx, sh, needed)
	if err == nil && prove {
		err = s.prove(ctx, sh, needed)
	}
	if err != nil {
		return err
	}
	sh.next = inventory.Archived{Frames: manifest.Frames(), Manifest: manifest.Sum(), Evicted: prove}
	if sh.next.Spent = sh.archived.Spent; prove {
		sh.next.Spent = sh.recalled
	}
	sh.next.Lacks, sh.next.Place = sh.archived.Lacks.Minus(sh.stored), sh.archived.Place
	if sh.next.Frames.Equal(sh.stored) || sh.archived.Frames.Empty() {
		sh.next.Place = sh.archive.Place()
	}
	copies := manifest.Copies()
	for _, c := range copies {
		sh.next.FrameSize += c.Size
	}
	sh.next.FrameSize /= int64(len(copies))
	return sh.archive.PutManifest(ctx, sh.name, manifest, prove)
}

func (s *Service) ensure(ctx context.Context, sh *shipment, needed bundle.Manifest) error {
	return sh.transfers.each(ctx, needed, func(ctx context.Context, c bundle.Contents) error {
		if !c.Frames().Intersect(sh.archived.Lacks).Empty() { // a damaged file may still have the right adler32
			return sh.archive.Put(ctx, c.File(), s.sender(sh, c))
		}
		return sh.archive.Ensure(ctx, c.File(), s.sender(sh, c))
	})
}

// plan is the stream's next manifest. It has every copy that was gathered, and every one that the last manifest had.
// If the stores have the whole stream, its bundles are those that `butterfly bundles` lists.
func (s *Service) plan(ctx context.Context, sh *shipment) (bundle.Manifest, error) {
	s.watch.Lock()
	expected := s.watch.View.Summary(sh.name).Expected()
	s.watch.Unlock()
	cut := func(copies []frame.Copy) bundle.Manifest {
		return bundle.Manifest{Bundles: sh.Of(copies, expected).Cut(int64(s.Config.Now().BundleSize))}.Having(sh.stored)
	}
	next, hasAll := cut(sh.Copies), !sh.archived.Evicted && sh.archived.Frames.Minus(sh.stored).Empty()
	if sh.archived.Frames.Empty() || next.Sum() == sh.archived.Manifest {
		return next, nil
	}
	last, err := sh.archive.Manifest(ctx, sh.name, sh.archived.Manifest)
	if hasAll && errors.Is(err, bundle.ErrNoManifest) {
		return next, nil
	}
	if err := cmp.Or(err, s.checkSameBytes(sh, last)); err != nil {
		return next, err
	}
	if !hasAll || !sh.saved.Equal(sh.stored) {
		next = cut(last.Lacking(sh.Copies))
	}
	uncovered := bundle.Contents{Copies: next.Lacking(last.Copies())}
	slices.SortFunc(uncovered.Copies, func(a, b frame.Copy) int { return a.Key.Compare(b.Key) })
	next.Bundles = append(last.Having(uncovered.Frames()).Bundles, next.Bundles...)
	return next, nil
}

// checkSameBytes records a conflict where the stores have other bytes under a name than the archive has.
func (s *Service) checkSameBytes(sh *shipment, last bundle.Manifest) error {
	differ := bundle.Contents{Copies: last.Lacking(sh.Copies)}.Frames().Intersect(last.Frames()).Minus(sh.conflicts)
	if differ.Empty() {
		return nil
	}
	s.watch.Change(func() { s.watch.View.RecordConflicts(sh.name, differ, clock.Now()) })
	return fmt.Errorf("other bytes were sent as frames %.100s of %s, and are kept as conflicts", differ, sh.name)
}

// prove is bundle.Archive.Check. A bundle that does not read back is sent again, for the next try to judge.
func (s *Service) prove(ctx context.Context, sh *shipment, needed bundle.Manifest) error {
	files := needed.Files()
	return sh.archive.Check(ctx, files, func(ctx context.Context, req bundle.ReadBack) error {
		return sh.transfers.do(ctx, func() error {
			err := s.runs.ReadBack(ctx, req)
			if err != nil {
				_ = sh.archive.Put(ctx, req.File, s.sender(sh, needed.Bundles[slices.Index(files, req.File)]))
			}
			return err
		})
	})
}

// sender has a bundle sent by the store that has most of its frames.
func (s *Service) sender(sh *shipment, c bundle.Contents) bundle.Sender {
	return func(ctx context.Context, to bundle.Upload) (string, error) {
		offer := protocol.BundleOffer{Name: c.Lay().Name, Contents: c, Holders: map[uint32][]string{}}
		has := map[string]int{}
		for _, f := range c.Copies {
			if offer.Holders[f.Key.N] = sh.Holders[f.Key.N]; len(sh.Holders[f.Key.N]) == 0 {
				return "", fmt.Errorf("the archive lacks it or has it damaged, and no store here has %s", f.Key)
			}
			has[sh.Holders[f.Key.N][0]]++
		}
		most := slices.MaxFunc(slices.Sorted(maps.Keys(has)), func(a, b string) int { return has[a] - has[b] })
		store := s.Config.Node(most)
		if store == nil {
			return "", errOvertaken
		}
		return protocol.Upload.Call(ctx, s.Client, store, protocol.UploadRequest{Bundle: offer, To: to})
	}
}

// deleteCopies leaves conflicts alone, since only their copies show which content came first.
func (s *Service) deleteCopies(ctx context.Context, sh *shipment) error {
	byStore := map[string][]frame.Copy{}
	for _, c := range sh.Copies {
		for _, store := range sh.Holders[c.Key.N] {
			if !sh.conflicts.Has(c.Key.N) {
				byStore[store] = append(byStore[store], c)
			}
		}
	}
	return inParallel(s.Config.Select(s.Self.Location, cluster.Store), func(store *cluster.Node) error {
		for copies := range slices.Chunk(byStore[store.Name], protocol.MaxSelection) {
			// The store may hear of the record a moment after this.
			if err := watch.Await(ctx, func() error {
				_, err := protocol.Evict.Call(ctx, s.Client, store, copies)
				return err
			}); err != nil {
				return err
			}
		}
		return nil
	})
}
