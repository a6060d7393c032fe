package archiving

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/bundle"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

var errNoRoom = errors.New("the stores have no room for it, until other runs have been evicted or read")

// recallStreams first has the ledger withdraw the streams' eviction. The next survey then finds their frames absent.
func (s *Service) recallStreams(ctx context.Context, r run) error {
	transfers := s.newTransfers()
	err := inParallel(r.streams, func(st stream) error {
		err := s.retrieveStream(ctx, st, transfers)
		if isLost(err) {
			return gravest([]error{s.audit(ctx, st.name, true), err})
		}
		return err
	})
	if r.noRoom {
		return gravest([]error{err, errNoRoom})
	}
	next := map[string]inventory.Archived{}
	for _, st := range r.streams {
		if st.archived.Evicted = false; st.returns {
			next[st.name.Stream] = st.archived
		}
	}
	return gravest([]error{err, s.record(ctx, r, next)})
}

func (s *Service) retrieveStream(ctx context.Context, st stream, transfers transfers) error {
	frames := st.absent.Union(st.doubts)
	if frames.Empty() {
		return nil
	}
	archive, err := s.archive()
	if err != nil {
		return err
	}
	manifest, err := archive.Manifest(ctx, st.name, st.archived.Manifest)
	if err != nil {
		return err
	}
	needed := manifest.Having(frames)
	if err := archive.Stage(ctx, needed.Files()); err != nil {
		return err
	}
	if err := transfers.each(ctx, needed, func(ctx context.Context, c bundle.Contents) error {
		return s.retrieve(ctx, archive, c, frames)
	}); err != nil {
		return err
	}
	s.noteCompared(st)
	return nil
}

func (s *Service) noteCompared(st stream) {
	if st.doubts.Empty() {
		return
	}
	s.watch.Lock()
	defer s.watch.Unlock()
	delete(s.surveyed, st.name.Run)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.compared[st.name] = s.compared[st.name].Union(st.doubts)
}

// retrieve has some of a bundle's frames taken by their homes, where repair would put them too.
func (s *Service) retrieve(ctx context.Context, archive *bundle.Archive, c bundle.Contents, frames frame.Set) error {
	file := c.File()
	parts := slices.DeleteFunc(c.Lay().Parts, func(p bundle.Part) bool {
		return p.Copy == nil || !frames.Has(p.Copy.Key.N)
	})
	for len(parts) > 0 {
		stores, alike := s.placesFor(parts[0].Copy.Key), 1
		for alike < len(parts) && slices.Equal(stores, s.placesFor(parts[alike].Copy.Key)) {
			alike++
		}
		access, err := archive.ReadAccess(ctx, file)
		if err == nil {
			err = s.retrieveAtOne(ctx, stores, bundle.Retrieval{Access: access, Parts: parts[:alike]})
		}
		if err != nil {
			return fmt.Errorf("%s: %w", file.Path, err)
		}
		parts = parts[alike:]
	}
	return nil
}

// placesFor begins with any store that has the name already, so that different bytes meet.
func (s *Service) placesFor(key frame.Key) []*cluster.Node {
	return slices.Concat(s.watch.Holders(key, s.Self.Location), s.watch.Homes(key, s.Self.Location))
}

func (s *Service) retrieveAtOne(ctx context.Context, stores []*cluster.Node, req bundle.Retrieval) error {
	err := protocol.ErrNoStore
	for _, store := range stores {
		_, err = protocol.Retrieve.Call(ctx, s.Client, store, req)
		if wire.Status(err) != http.StatusInsufficientStorage {
			break
		}
	}
	return err
}

// Copies describes the frames of a stream that the site's archive has.
func (s *Service) Copies(ctx context.Context, name frame.Series) ([]frame.Copy, error) {
	_, manifest, err := s.manifest(ctx, name)
	return manifest.Copies(), err
}

func (s *Service) manifest(ctx context.Context, name frame.Series) (*bundle.Archive, bundle.Manifest, error) {
	archive, err := s.archive()
	if err != nil {
		return nil, bundle.Manifest{}, err
	}
	archived := s.watch.RunRecord(name.Run).Retention.Archived[s.Self.Location][name.Stream]
	manifest, err := archive.Manifest(ctx, name, archived.Manifest)
	return archive, manifest, err
}
