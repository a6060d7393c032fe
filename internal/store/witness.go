package store

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/bundle"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/wire"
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
func (s *store) archived(_ context.Context, _ wire.Peer, key frame.Key) (bool, error) {
	return s.archivedOf(key.Run)[key.Stream].Has(key.N), nil
}

// inAnArchive reports whether a site has evicted a frame, and its archive has told one of its stores that it has it.
func (s *store) inAnArchive(ctx context.Context, key frame.Key) bool {
	stores := slices.DeleteFunc(slices.Clone(s.Config.Select("", cluster.Store)), func(n *cluster.Node) bool {
		return !s.evictedAt(n.Location, key)
	})
	if len(stores) > 0 && s.archivedOf(key.Run)[key.Stream].Has(key.N) {
		return true
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var asking sync.WaitGroup
	answers := make([]bool, len(stores))
	for i, witness := range stores {
		if witness == s.Self {
			continue
		}
		asking.Go(func() {
			if answers[i], _ = protocol.Archived.Call(ctx, s.Client, witness, key); answers[i] { // silence is a no
				stop()
			}
		})
	}
	asking.Wait()
	return slices.Contains(answers, true)
}
