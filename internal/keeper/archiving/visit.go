package archiving

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// transfersForAStore is how many bundles each chore has under way, for each of the site's stores.
const transfersForAStore = 2

// A visit is one try's dealings with the site's archive.
type visit struct {
	*Service
	archive   *bundle.Archive
	notes     *notes
	transfers transfers
	// identity is the archive's, once that is known to be the site's own. Until then nothing there counts as a copy.
	identity uint64
	verifies bool // for a person who has asked
	deletes  bool // the stores' outputs are to go on the strength of it
	// wantsRoom makes it a failure that a bundle has yet to be written to tape.
	wantsRoom bool
}

func (s *Service) visit(j *job) (*visit, error) {
	archive, err := s.archive()
	if err != nil {
		return nil, err
	} else if archive.Place() != j.place {
		return nil, errOvertaken
	}
	return s.visitTo(archive, &j.notes), nil
}

func (s *Service) visitTo(archive *bundle.Archive, n *notes) *visit {
	turns := transfersForAStore * max(len(s.Config.Select(s.Self.Location, cluster.Store)), 1)
	return &visit{Service: s, archive: archive, notes: n, transfers: make(transfers, turns)}
}

func (s *Service) claimedVisit(ctx context.Context, j *job) (*visit, error) {
	v, err := s.visit(j)
	if err != nil {
		return nil, err
	}
	return v, v.claim(ctx)
}

// identities is what the site's archive was last found to be.
type identities struct {
	own uint64
	// gone is those that records name, and that it lacks.
	gone []uint64
}

// claim finds out that the archive is not the other site's, and which of the identities on record it has.
// One that has none is new, or was emptied, and gets a new one.
func (v *visit) claim(ctx context.Context) error {
	claimed := v.archive.Claim(ctx, v.Self.Location, v.Config.OtherSite(v.Self.Location))
	var found identities
	for _, id := range v.knownIdentities() {
		has, err := v.archive.HasIdentity(ctx, id)
		if err != nil {
			return gravest(claimed, err)
		} else if has {
			found.own = id
		} else {
			found.gone = append(found.gone, id)
		}
	}
	if found.own == 0 && claimed == nil {
		found.own = rand.Uint64() | 1
		claimed = v.archive.PutIdentity(ctx, found.own)
	}
	if claimed != nil {
		found.own = 0
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.identity, v.identities = found.own, found
	return claimed
}

// knownIdentities lists those that the site's records name, and the last that its archive had.
func (s *Service) knownIdentities() []uint64 {
	known := map[uint64]bool{s.lastFound().own: true}
	for _, id := range s.watch.Runs() {
		if record := s.watch.RunRecord(id); !record.Purged() {
			for _, a := range record.Retention.Archived[s.Self.Location] {
				known[a.Identity] = true
			}
		}
	}
	delete(known, 0)
	return slices.Sorted(maps.Keys(known))
}

func (s *Service) lastFound() identities {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.identities
}

// moved reports whether a record may speak of another archive than the site has now.
func (s *Service) moved(a inventory.Archived) bool {
	return a.Exists() && (a.Place != s.place() || a.Identity == 0 || slices.Contains(s.lastFound().gone, a.Identity))
}

// mindArchive notices an archive that is emptied while no chore goes there, and releases what was staged in vain.
func (s *Service) mindArchive(ctx context.Context) {
	for claimed := (time.Time{}); s.awaitTurn(ctx, timing.Heartbeat); {
		v, err := s.visit(&job{place: s.place()})
		if err != nil {
			continue
		}
		v.archive.Abandon(ctx, s.hasWork)
		if time.Since(claimed) > longestPause && s.minds(ctx) {
			if claimed = time.Now(); len(s.knownIdentities()) > 0 {
				asking, cancel := context.WithTimeout(ctx, longestPause)
				_ = v.claim(asking) // each chore that needs the archive reports its failure
				cancel()
			}
		}
	}
}

func (s *Service) hasWork(run uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.jobs {
		if c.run == run {
			return true
		}
	}
	maps.DeleteFunc(s.deleting, func(_ uint64, told time.Time) bool { return time.Since(told) > repeatWithin })
	return s.verifying[run] > 0 || !s.deleting[run].IsZero()
}

// transfers is a semaphore.
type transfers chan struct{}

func (t transfers) do(ctx context.Context, transfer func() error) error {
	select {
	case t <- struct{}{}:
		defer func() { <-t }()
		return transfer()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// transfer waits for a turn to move a file. Its address must be signed only then, since that expires.
func (v *visit) transfer(ctx context.Context, method string, f bundle.File, do func() error) error {
	return v.transfers.do(ctx, func() error {
		defer bundle.Await(ctx, method+" "+f.Path, f.Size)()
		err := do()
		if err == nil {
			v.notes.progressed.Store(true)
		}
		return err
	})
}
