package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// Besides the backups, a restore goes by what results have left on the stores: their outputs and their packs.

// eachHolder shows what each store has of every pass, but for those of purged runs.
func (rs *Restorer) eachHolder(show func(frame.Series, catalog.Holder)) {
	for _, run := range rs.watch.Runs() {
		view := rs.watch.Snapshot(run)
		if view.RunCopy(run).Purged() {
			continue
		}
		for _, name := range slices.SortedFunc(view.AllSeries(run), frame.Series.Compare) {
			if !name.Raw() && !name.File() && !name.Parity() {
				for _, holder := range view.Holders(name) {
					show(name, holder)
				}
			}
		}
	}
}

func (rs *Restorer) listOutputs(e *results.Evidence) {
	e.Decided = map[frame.Series]frame.Set{}
	rs.eachHolder(func(name frame.Series, h catalog.Holder) {
		if name.Stream != frame.PackStream {
			e.Decided[name] = e.Decided[name].Union(h.Good())
		}
	})
}

// readPacks has the stores read one sound copy of each pack that they list, and doubts those that have none.
func (rs *Restorer) readPacks(ctx context.Context, e *results.Evidence) {
	unproven, untried := map[frame.Series]frame.Set{}, map[*cluster.Node][]protocol.Selection{}
	rs.eachHolder(func(name frame.Series, h catalog.Holder) {
		if name.Stream == frame.PackStream && h.Up {
			unproven[name] = unproven[name].Union(h.Good())
			untried[h.Node] = append(untried[h.Node], protocol.Selection{Series: name, Frames: h.Good()})
		}
	})
	read := func(store *cluster.Node, packs protocol.Selection) []frame.Copy {
		req := protocol.RereadRequest{Selection: packs, Reader: auth.TokenPrefix + auth.AdminToken}
		found, _ := protocol.Reread.Call(ctx, rs.Client, store, req) // what it fails to read is not sound
		return found.Sound
	}
	if rotten := unreadable(unproven, rs.Config.Select("", cluster.Store), untried, read); len(rotten) > 0 {
		e.Doubts = append(e.Doubts, fmt.Sprintf("no store can read its copy of %d of the packs of results, the first "+
			"being %s", len(rotten), rotten[0]))
	}
}

// unreadable has each unproven pack read by one store after another, until one finds it sound. It lists the rest.
func unreadable(
	unproven map[frame.Series]frame.Set, stores []*cluster.Node, untried map[*cluster.Node][]protocol.Selection,
	read func(*cluster.Node, protocol.Selection) []frame.Copy,
) (rest []frame.Key) {
	for more := true; more; {
		more = false
		undealt, sound := maps.Clone(unproven), make([][]frame.Copy, len(stores))
		var reads sync.WaitGroup
		for i, store := range stores {
			share := deal(undealt, untried[store])
			more = more || len(share) > 0
			reads.Go(func() {
				for _, packs := range share {
					sound[i] = append(sound[i], read(store, packs)...)
				}
			})
		}
		reads.Wait()
		for _, c := range slices.Concat(sound...) {
			unproven[c.Key.Series()] = unproven[c.Key.Series()].Minus(frame.SetOf(c.Key.N))
		}
	}
	for _, name := range slices.SortedFunc(maps.Keys(unproven), frame.Series.Compare) {
		for n := range unproven[name].All() {
			rest = append(rest, name.At(n))
		}
	}
	return rest
}

// deal takes a store's share of a round out of both lists.
func deal(undealt map[frame.Series]frame.Set, untried []protocol.Selection) (share []protocol.Selection) {
	for i, has := range untried {
		if packs := has.Frames.Intersect(undealt[has.Series]).Lowest(protocol.MaxSelection); !packs.Empty() {
			undealt[has.Series], untried[i].Frames = undealt[has.Series].Minus(packs), has.Frames.Minus(packs)
			share = append(share, protocol.Selection{Series: has.Series, Frames: packs})
		}
	}
	return share
}
