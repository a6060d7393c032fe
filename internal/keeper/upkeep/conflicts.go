package upkeep

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/repair"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// auditEvery lets new frames gather, so that two stores compare those of many streams in one message each.
const auditEvery = 2 * time.Second

// audit carries out the auditor's comparisons.
func (u *Service) audit(ctx context.Context) {
	for clock.Tick(ctx, auditEvery) {
		comparisons := watch.Read(u.watch, func(*catalog.View) []*repair.Comparison { return u.auditor.Plan() })
		for _, c := range comparisons {
			u.watch.Background.Go(func() {
				undone := u.compare(ctx, c)
				u.watch.Inspect(func(*catalog.View) { u.auditor.Finished(c, undone) })
			})
		}
	}
}

// compare has our store take whatever bytes the other has under the same names. It returns the frames that it could not
// finish. Every conflict is recorded before any bytes are fetched, since that may take long.
func (u *Service) compare(ctx context.Context, c *repair.Comparison) (undone map[frame.Series]frame.Set) {
	undone = map[frame.Series]frame.Set{}
	for _, batch := range protocol.Batch(c.Frames) {
		copies, err := u.owed(ctx, c.Pair, batch)
		if c.Owed = append(c.Owed, copies...); err != nil {
			maps.Copy(undone, c.Frames)
			break
		}
	}
	for _, copy := range c.Owed {
		if name := copy.Key.Series(); u.takeOwed(ctx, c.Pair, copy) != nil {
			undone[name] = undone[name].With(copy.Key.N)
		}
	}
	return undone
}

// owed finds the copies that our store is to take, and records the conflicts among them.
func (u *Service) owed(ctx context.Context, pair repair.Pair, batch protocol.Selections) (owed []frame.Copy, _ error) {
	unlike, err := u.unlikeDigests(ctx, pair, batch)
	if err != nil {
		return nil, err
	}
	for _, frames := range unlike {
		ours, err := protocol.List.Call(ctx, u.Client, pair.Ours, frames)
		if err != nil {
			return owed, err
		}
		other, err := protocol.List.Call(ctx, u.Client, pair.Other, frames)
		if err != nil {
			return owed, err
		}
		lacking, conflicts := repair.Differences(ours, other)
		u.watch.Change(func(*catalog.View) { u.view.RecordConflicts(frames.Series, conflicts, clock.Now()) })
		owed = append(owed, lacking...)
	}
	return owed, nil
}

// unlikeDigests picks the selections on which a pair's digests do not show agreement.
func (u *Service) unlikeDigests(
	ctx context.Context, pair repair.Pair, batch protocol.Selections,
) (unlike protocol.Selections, _ error) {
	var digests [2][]frame.Sum
	for i, store := range []*cluster.Node{pair.Ours, pair.Other} {
		var err error
		if digests[i], err = protocol.Digests.Call(ctx, u.Client, store, batch); err != nil {
			return nil, err
		}
	}
	for i, frames := range batch {
		if i >= min(len(digests[0]), len(digests[1])) || digests[0][i] != digests[1][i] {
			unlike = append(unlike, frames)
		}
	}
	return unlike, nil
}

// takeOwed has our store take a copy from the other. If it is full, any store of the site will do.
func (u *Service) takeOwed(ctx context.Context, pair repair.Pair, c frame.Copy) error {
	take := protocol.TakeRequest{
		Key: c.Key, Sum: c.Sum, Size: c.Size, From: pair.Other.Name, Mark: frame.Primary, Rank: link.Late, Insist: true,
		Closed: c.Closed,
	}
	_, err := protocol.Take.Call(ctx, u.Client, pair.Ours, take)
	if wire.Status(err) != http.StatusInsufficientStorage {
		return err
	}
	for _, store := range u.watch.UpStores(slices.Clone(u.watch.Placement().Homes(u.Self.Location, c.Key))) {
		if store != pair.Ours && err != nil {
			_, err = protocol.Take.Call(ctx, u.Client, store, take)
		}
	}
	return err
}
