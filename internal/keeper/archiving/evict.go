package archiving

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// evictStreams deletes the very copies that the archive has just been proven to have, and only once the ledger's
// majority has recorded that. Being on record as copied proves nothing: the archive may have lost them since.
func (s *Service) evictStreams(ctx context.Context, j *job, r run) error {
	shipped, failure := s.ship(ctx, j, r, func(ctx context.Context, v *visit, sh *shipment) error {
		if err := v.prove(ctx, sh, r.urgent); err != nil {
			return err
		}
		if err := v.askStores(ctx, sh); err != nil {
			return err
		}
		sh.frees, sh.next.Evicted, sh.next.Spent, sh.next.Returning = true, true, sh.recalled, nil
		return nil
	})
	if slices.ContainsFunc(shipped, (*shipment).freesLastCopies) {
		s.freeing.Lock()
		defer s.freeing.Unlock()
		if freed := s.freed.Load(); freed != nil {
			clock.Sleep(ctx, timing.Heartbeat-time.Since(*freed)) // until the stores have told of their new room
		}
		shipped = withinExcess(shipped, s.survey().excess())
	}
	if err := s.recordShipped(ctx, j, r.id, shipped); err != nil {
		return gravest(failure, err)
	}
	proven := slices.DeleteFunc(shipped, func(sh *shipment) bool { return !sh.frees })
	if len(proven) == 0 {
		return failure
	}
	if err := s.secure(ctx, r.id); err != nil {
		return err
	}
	err := inParallel(proven, func(sh *shipment) error { return s.deleteCopies(ctx, sh) })
	s.freed.Store(new(time.Now()))
	s.Log.Info("evicted frames", "run", r.id, "streams", len(proven))
	return cmp.Or(failure, err)
}

func (sh *shipment) freesLastCopies() bool { return sh.frees && sh.alone() }

// withinExcess leaves out the streams in one location that need no longer go. Another eviction may have made the room
// while the archive kept these waiting.
func withinExcess(shipped []*shipment, excess int64) (needed []*shipment) {
	for _, sh := range shipped {
		if sh.freesLastCopies() {
			if excess <= 0 {
				continue
			}
			excess -= sh.bytes(sh.stored)
		}
		needed = append(needed, sh)
	}
	return needed
}

// prove needs every file of a stream to be on tape, and the tape to have given the bundles back. It reads those that
// are on the archive's disk. It stages the others too, unless an earlier reading counts for them.
func (v *visit) prove(ctx context.Context, sh *shipment, urgent bool) error {
	settings := v.archive.Settings()
	if settings.ProvesTape() && sh.next.AwaitsTape() { // it has just been sent a late frame
		return errAwaitsTape
	}
	recent := clock.Now().Sub(time.UnixMilli(sh.next.FromTape)).Abs() < v.Config.Now().ScrubPeriod
	counts := settings.TrustTape && sh.next.Read || sh.next.FromTape != 0 && (recent || urgent)
	lost, err := v.examine(ctx, sh.parcels, demand{onTape: true, read: func(_ parcel, st bundle.Standing) bool {
		return st.OnDisk || !counts
	}})
	if sh.next = lost.noteIn(sh.next); err == nil || lost.cause != nil {
		v.notes.forget(sh.parcels)
	}
	return gravest(lost.cause, err)
}

// askStores has each store with frames of a stream confirm one bundle. An eviction that they would refuse must not be
// recorded, since it would hide frames and free no room.
func (v *visit) askStores(ctx context.Context, sh *shipment) error {
	holders := map[string]bool{}
	for _, names := range sh.Holders {
		for _, name := range names {
			holders[name] = true
		}
	}
	bundles := sh.manifest.Having(sh.stored.Minus(sh.next.Lacks)).Bundles
	return inParallel(v.Config.Select(v.Self.Location, cluster.Store), func(store *cluster.Node) error {
		if !holders[store.Name] || len(bundles) == 0 {
			return nil
		}
		return v.askToConfirm(ctx, v.archive, store, bundles[0])
	})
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

// deleteCopies leaves conflicts alone, since only their copies show which content came first.
func (s *Service) deleteCopies(ctx context.Context, sh *shipment) error {
	archive, err := s.archive()
	if err != nil {
		return err
	}
	byStore := map[string][]frame.Range{}
	for _, c := range sh.Copies {
		for _, store := range sh.Holders[c.Key.N] {
			byStore[store] = append(byStore[store], frame.Range{From: c.Key.N, To: c.Key.N + 1})
		}
	}
	return inParallel(s.Config.Select(s.Self.Location, cluster.Store), func(store *cluster.Node) error {
		frames := frame.Join(byStore[store.Name]).Minus(sh.conflicts).Minus(sh.next.Lacks)
		for _, b := range sh.manifest.Having(frames).Bundles {
			file := b.File()
			loan, err := archive.Lend(ctx, file)
			if err != nil {
				return err
			}
			req := protocol.EvictRequest{Bundle: b, Frames: frames.Intersect(b.Frames()), Loan: loan}
			// The store may hear of the record a moment after this.
			if err := watch.Await(ctx, func() error {
				defer bundle.Await(ctx, store.Name+"'s question about "+file.Path, 0)()
				_, err := protocol.Evict.Call(ctx, s.Client, store, req)
				return err
			}); err != nil {
				return err
			}
		}
		return nil
	})
}
