package watch

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// Placement is that of the map which the view goes by.
func (w *Watcher) Placement() *cluster.Placement { return w.placement.Load() }

// followMap has the view go by each new map, and watches that map's buffers, stores and keepers, until ctx ends.
func (w *Watcher) followMap(ctx context.Context) {
	w.Background.Go(func() { w.keepMapConfirmed(ctx) })
	w.Config.ForEach(ctx, func(config *cluster.Config) []*cluster.Node {
		if before := w.config; config != before {
			w.change(func() {
				w.setMap(time.Now(), config)
				w.listeners.MapChanged(config)
				w.listKeepers()
			})
			if !slices.Equal(storesInUse(before), storesInUse(config)) { // backups may now go to a store that has none
				w.Background.Go(func() { w.db.StoreEmptied(ctx) })
			}
		}
		return slices.Concat(NodesOf(w.view.Sources()), config.Select(w.Self.Location, cluster.Keeper))
	}, func(ctx context.Context, n *cluster.Node) {
		if n.Role != cluster.Keeper {
			w.mu.Lock()
			source := w.view.Source(n)
			w.mu.Unlock()
			w.watch(ctx, source)
		} else if n != w.Self {
			protocol.Follow(ctx, w.Client, n, func(life protocol.Life) { w.peerIs(n, life.Boot != 0) })
		}
	})
}

func storesInUse(c *cluster.Config) []*cluster.Node {
	return slices.DeleteFunc(c.Select("", cluster.Store), func(n *cluster.Node) bool { return c.Entry(n).Draining })
}

func (w *Watcher) setMap(now time.Time, config *cluster.Config) {
	w.config = config
	w.placement.Store(config.Placement())
	w.division.Store(division(config, w.Self.Location))
	w.view.SetMap(now, config)
	w.TellFounding(func(f *catalog.Founding) { f.SetMachines(NodesOf(w.view.Sources())) })
}

// ConfirmMap reports whether the ledger's majority says, and soon, that there is no newer map than the view's.
func (w *Watcher) ConfirmMap(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, timing.Heartbeat)
	defer cancel()
	asked := time.Now()
	if !w.db.Loaded() || w.db.Problem() != nil || w.db.CatchUp(ctx) != nil {
		return false
	}
	var newest struct{ Serial int64 }
	if value := w.db.ClusterMap(); len(value) > 0 && json.Unmarshal(value, &newest) != nil {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.view.ConfirmMap(asked, newest.Serial)
}

// keepMapConfirmed lets gaps get loss records on their buffers' word while a store is silent.
func (w *Watcher) keepMapConfirmed(ctx context.Context) {
	for clock.Tick(ctx, ChoreEvery) {
		w.mu.Lock()
		due := w.view.LacksAStore(time.Now())
		w.mu.Unlock()
		if due {
			w.ConfirmMap(ctx)
		}
	}
}
