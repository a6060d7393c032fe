package store

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// Whoever has a keeper's key can record an eviction. So a store remembers what its archive has told it, and is a
// witness to that for other stores.

func archivedNote(run uint64) string { return fmt.Sprint("archived/", run) }

// archivedOf gives, by stream, the frames of a run that the archive has confirmed to this store.
func (s *store) archivedOf(run uint64) map[string]frame.Set {
	all := map[string]frame.Set{}
	for _, v := range s.storage.Disk.Volumes() {
		var noted map[string]frame.Set
		if cbor.Unmarshal(v.Note(archivedNote(run)), &noted) != nil {
			continue // most disks have none
		}
		for stream, frames := range noted {
			all[stream] = all[stream].Union(frames)
		}
	}
	return all
}

// noteArchived remembers a bundle that the archive has confirmed.
func (s *store) noteArchived(b bundle.Contents) error {
	s.noting.Lock()
	defer s.noting.Unlock()
	all := s.archivedOf(b.Run.Number)
	if b.Frames().Minus(all[b.Stream]).Empty() {
		return nil
	}
	all[b.Stream] = all[b.Stream].Union(b.Frames())
	return s.storage.Disk.PutNotes(map[string][]byte{archivedNote(b.Run.Number): assert.Must(cbor.Marshal(all))})
}

// archived answers protocol.Archived.
func (s *store) archived(_ context.Context, _ wire.Peer, run uint64) (map[string]frame.Set, error) {
	return s.archivedOf(run), nil
}

// inAnArchive reports whether a site has evicted a frame, and its archive has told one of its stores that it has it.
func (s *store) inAnArchive(ctx context.Context, key frame.Key) bool {
	return slices.ContainsFunc(s.Config.Sites[:], func(site string) bool {
		return s.evictedAt(site, key) && s.witnessedAt(ctx, site, key.Series(), frame.SetOf(key.N)).Has(key.N)
	})
}

// evictedThere stands in for the other site's witness to a drop. It is those of some copies of one series that its
// archive has, by the run's record and by the word of one of its stores.
// A copy that has turned up here under an evicted name, and is not yet compared, may have other bytes than that.
func (s *store) evictedThere(ctx context.Context, copies []frame.Copy) (evicted []frame.Copy, _ error) {
	there := s.Config.OtherSite(s.Self.Location)
	var frames frame.Set
	for _, c := range copies {
		here := s.storage.Run(c.Key.Run).Retention.Archived[s.Self.Location][c.Key.Stream]
		if s.evictedAt(there, c.Key) && !here.Disowns(c) {
			evicted, frames = append(evicted, c), frames.With(c.Key.N)
		}
	}
	if len(evicted) == 0 {
		return nil, nil
	}
	name := evicted[0].Key.Series()
	witnessed := s.witnessedAt(ctx, there, name, frames)
	if witnessed.Empty() {
		return nil, wire.Errorf(http.StatusConflict, "no store of %s says that its archive has %s", there, name)
	}
	return slices.DeleteFunc(evicted, func(c frame.Copy) bool { return !witnessed.Has(c.Key.N) }), nil
}

// witnessedAt picks those of some frames that a site's archive has confirmed to any of its stores. Silence is a no.
func (s *store) witnessedAt(ctx context.Context, site string, name frame.Series, frames frame.Set) (found frame.Set) {
	if site == s.Self.Location {
		if found = s.archivedOf(name.Run)[name.Stream].Intersect(frames); found.Equal(frames) {
			return found
		}
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, witness := range s.Config.Select(site, cluster.Store) {
		if witness == s.Self {
			continue
		}
		asking.Go(func() {
			noted, _ := protocol.Archived.Call(ctx, s.Client, witness, name.Run)
			mu.Lock()
			defer mu.Unlock()
			if found = found.Union(noted[name.Stream].Intersect(frames)); found.Equal(frames) {
				stop()
			}
		})
	}
	asking.Wait()
	return found
}
