package archiving

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

var errNoRoom = errors.New("the stores have no room for it, until other runs have been evicted or read")

// recallStreams first has the ledger withdraw the streams' eviction. The next survey then finds their frames absent.
func (s *Service) recallStreams(ctx context.Context, j *job, r run) error {
	v, unvisited := s.visit(j)
	var mu sync.Mutex
	var findings []finding
	err := inParallel(r.streams, func(st stream) error {
		st.returns = st.returns && !r.noRoom
		unmatched, next := st.unmatched(), st.archived
		if !unmatched.Empty() {
			if unvisited != nil {
				return unvisited
			} else if err := v.auditIfLost(ctx, st, v.match(ctx, st, unmatched)); err != nil {
				return err
			}
		} else if !st.returns {
			return nil
		}
		if st.returns {
			next.Evicted, next.Returning = false, next.Dropped()
		}
		next.Returning = next.Returning.Minus(unmatched)
		mu.Lock()
		defer mu.Unlock()
		findings = append(findings, finding{stream: st, next: next})
		return nil
	})
	err = gravest(err, s.record(ctx, j.place, r.id, findings...), inParallel(r.streams, func(st stream) error {
		if st.absent.Union(st.doubts).Empty() {
			return nil
		} else if unvisited != nil {
			return unvisited
		}
		return v.auditIfLost(ctx, st, v.retrieveStream(ctx, st))
	}))
	if r.noRoom {
		return gravest(err, errNoRoom)
	}
	return err
}

// auditIfLost passes an outcome on. If that shows a loss, it has it recorded.
func (v *visit) auditIfLost(ctx context.Context, st stream, outcome error) error {
	if bundle.IsLost(outcome) {
		asking := *v // another archive may be answering by now, and a recall has not asked at all
		unclaimed := asking.claim(ctx)
		return gravest(asking.auditOrFail(ctx, st.name, thorough), outcome, unclaimed)
	}
	return outcome
}

// match compares some stored frames with the manifest. Any bytes may have been sent under an evicted name.
func (v *visit) match(ctx context.Context, st stream, frames frame.Set) error {
	manifest, err := v.archive.Manifest(ctx, st.name, st.archived.Manifest)
	if err != nil {
		return err
	}
	stored, err := v.runs.GatherHere(ctx, st.name, frames.Minus(st.conflicts))
	if differ := otherBytes(manifest, stored.Copies); !differ.Empty() {
		return v.keepBoth(ctx, st, manifest, differ)
	}
	return err
}

// otherBytes is the names under which a manifest has other bytes than some copies.
func otherBytes(m bundle.Manifest, copies []frame.Copy) frame.Set {
	return bundle.Contents{Copies: m.Lacking(copies)}.Frames().Intersect(m.Frames())
}

// keepBoth records a conflict, and has the archive's bytes meet the others on a store. That outlasts this keeper.
func (v *visit) keepBoth(ctx context.Context, st stream, m bundle.Manifest, frames frame.Set) error {
	v.Log.Warn("other bytes were sent under archived names, and are kept as conflicts", "stream", st.name,
		"frames", fmt.Sprintf("%.100s", frames))
	v.watch.Change(func(view *catalog.View) { view.RecordConflicts(st.name, frames, clock.Now()) })
	return v.retrieveFrames(ctx, m, frames.Minus(st.archived.Lacks))
}

func (v *visit) retrieveStream(ctx context.Context, st stream) error {
	manifest, err := v.archive.Manifest(ctx, st.name, st.archived.Manifest)
	if err == nil {
		err = v.retrieveFrames(ctx, manifest, st.absent.Union(st.doubts))
	}
	if err == nil {
		v.noteCompared(st)
	}
	return err
}

func (v *visit) retrieveFrames(ctx context.Context, m bundle.Manifest, frames frame.Set) error {
	needed := m.Having(frames)
	files := needed.Files()
	return v.archive.Fetch(ctx, files, func(ctx context.Context, f bundle.File) error {
		return v.transfer(ctx, http.MethodGet, f, func() error {
			return v.retrieve(ctx, needed.Bundles[slices.Index(files, f)], frames)
		})
	})
}

func (s *Service) noteCompared(st stream) {
	if st.doubts.Empty() {
		return
	}
	s.surveying.Lock()
	defer s.surveying.Unlock()
	delete(s.surveyed, st.name.Run)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.compared[st.name] = s.compared[st.name].Union(st.doubts)
}

// retrieve has some of a bundle's frames taken by their homes, where repair would put them too.
func (v *visit) retrieve(ctx context.Context, c bundle.Contents, frames frame.Set) error {
	file := c.File()
	parts := slices.DeleteFunc(c.Lay().Parts, func(p bundle.Part) bool {
		return p.Copy == nil || !frames.Has(p.Copy.Key.N)
	})
	for len(parts) > 0 {
		stores, alike := v.placesFor(parts[0].Copy.Key), 1
		for alike < len(parts) && slices.Equal(stores, v.placesFor(parts[alike].Copy.Key)) {
			alike++
		}
		access, err := v.archive.ReadAccess(ctx, file)
		if err == nil {
			err = v.retrieveAtOne(ctx, stores, bundle.Retrieval{Access: access, Parts: parts[:alike]})
		}
		if err != nil {
			return fromStore(err)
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
	archive, err := s.archive()
	if err != nil {
		return nil, err
	}
	archived := s.watch.RunRecord(name.Run).Retention.Archived[s.Self.Location][name.Stream]
	manifest, err := archive.Manifest(ctx, name, archived.Manifest)
	return manifest.Copies(), err
}
