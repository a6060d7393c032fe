package archiving

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// keepWitnesses has some store of this site remember that the archive has each evicted frame which the other site's
// stores still have. Those drop no spare copy, and cannot be drained, on a keeper's record alone. The stores that
// evicted the frames remember that, but may since have been replaced.
func (s *Service) keepWitnesses(ctx context.Context) {
	for s.awaitTurn(ctx, longestPause) {
		if s.place() == 0 || !s.minds(ctx) {
			continue
		}
		for _, id := range s.watch.Runs() {
			if err := s.witnessRun(ctx, id); err != nil && !passing(err) && ctx.Err() == nil {
				s.Log.Warn("cannot yet have a store confirm an evicted run", "run", id, "error", err)
			}
		}
	}
}

// storedOnlyThere is, by stream, the frames of a run that this site has evicted, and that the other's stores keep.
func (s *Service) storedOnlyThere(id uint64) map[string]frame.Set {
	view := s.watch.Snapshot(id)
	record, _ := view.Run(id)
	kept, there := map[string]frame.Set{}, record.Retention.Archived[view.OtherSite()]
	for stream, here := range record.Retention.Archived[s.Self.Location] {
		if !here.Evicted || there[stream].Evicted || record.Purged() {
			continue
		}
		sum := view.Summary(frame.Series{Run: id, Stream: stream})
		if frames := here.Dropped().Intersect(sum.There); !frames.Empty() {
			kept[stream] = frames
		}
	}
	return kept
}

func (s *Service) witnessRun(ctx context.Context, id uint64) error {
	wanted, stores := s.storedOnlyThere(id), s.watch.UpStores(s.Config.Select(s.Self.Location, cluster.Store))
	if len(wanted) == 0 || len(stores) == 0 {
		return nil
	}
	asking, cancel := context.WithTimeout(ctx, longestPause)
	defer cancel()
	answers, _ := watch.AskAll(asking, s.Client, protocol.Archived, stores, id)
	var failure error
	for _, stream := range slices.Sorted(maps.Keys(wanted)) {
		frames := wanted[stream]
		for _, answer := range answers {
			frames = frames.Minus(answer.Value[stream])
		}
		if !frames.Empty() {
			name := frame.Series{Run: id, Stream: stream}
			failure = gravest(failure, s.witnessStream(ctx, stores[rand.N(len(stores))], name, frames))
		}
	}
	return failure
}

// witnessStream has a store ask the archive for the bundles of some frames.
func (s *Service) witnessStream(ctx context.Context, store *cluster.Node, name frame.Series, frames frame.Set) error {
	archive, err := s.archive()
	if err != nil {
		return err
	}
	archived := s.watch.RunRecord(name.Run).Retention.Archived[s.Self.Location][name.Stream]
	manifest, err := archive.Manifest(ctx, name, archived.Manifest)
	for _, b := range manifest.Having(frames).Bundles {
		err = gravest(err, s.askToConfirm(ctx, archive, store, b))
	}
	return err
}

// askToConfirm has a store ask the archive for a bundle, and remember the answer.
func (s *Service) askToConfirm(
	ctx context.Context, archive *bundle.Archive, store *cluster.Node, b bundle.Contents,
) error {
	loan, err := archive.Lend(ctx, b.File())
	if err == nil {
		_, err = protocol.Evict.Call(ctx, s.Client, store, protocol.EvictRequest{Bundle: b, Loan: loan})
	}
	return err
}
