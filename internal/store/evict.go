package store

import (
	"context"
	"net/http"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// evict deletes copies that the run's record calls evicted, once the site's archive has told this very store that it
// has their bundle. A bundle's name ends in a digest of its frames' checksums, so the keeper need not be believed.
func (s *store) evict(ctx context.Context, _ wire.Peer, req protocol.EvictRequest) (done protocol.Done, _ error) {
	if _, err := s.evictable(req); err != nil {
		return done, err
	}
	archive := s.Config.Now().Retention.Archives[s.Self.Location]
	if loosened, file := s.Maps.Unwarranted(); loosened != "" &&
		file.Retention.Archives[s.Self.Location].Place() != archive.Place() {
		return done, wire.Errorf(http.StatusConflict, "%s evicts nothing, since the map %s, and no admin has vouched "+
			"for that: run `butterfly cluster apply` where authority.pem is kept", s.Self.Name, loosened)
	} else if archive == nil {
		return done, wire.Errorf(http.StatusConflict, "%s knows of no archive", s.Self.Name)
	}
	if err := req.Loan.Confirm(ctx, *archive, req.Bundle.File()); err != nil {
		return done, wire.Errorf(http.StatusBadGateway, "%s has asked the archive: %v", s.Self.Name, err)
	}
	own, err := s.evictable(req) // the eviction may have been withdrawn meanwhile
	if err != nil {
		return done, err
	}
	if err := s.noteArchived(req.Bundle); err != nil { // a full store must evict all the same
		s.Log.Warn("cannot note what the archive has confirmed", "error", err)
	}
	if len(own) == 0 {
		return done, nil
	}
	return done, s.storage.Disk.Delete(own...)
}

// evictable is the store's copies that a request names, unless any of its frames is not on record as evicted.
func (s *store) evictable(req protocol.EvictRequest) (own []frame.Copy, _ error) {
	b := req.Bundle
	if b.Pass != nil || b.Annexes != nil {
		return nil, wire.Errorf(http.StatusBadRequest, "only raw frames are evicted")
	}
	for _, c := range b.Copies {
		if !req.Frames.Has(c.Key.N) {
			continue
		}
		key := frame.Series{Run: b.Run.Number, Stream: b.Stream}.At(c.Key.N)
		if c.Sum == (frame.Sum{}) || !s.evictedAt(s.Self.Location, key) {
			return nil, wire.Errorf(http.StatusConflict, "%s is not on record as evicted", key)
		}
		if kept, err := s.storage.Find(key, c.Sum); err == nil {
			own = append(own, kept)
		}
	}
	return own, s.storage.Foreign() // the record may be from one disk, and the copies on another
}
