package watch

import (
	"context"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/timing"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// shown tells a keeper which of a run's frames the caller shows as saved, and asks it the same. The telling
// is for what a new keeper has heard from other locations, which the site's stores may not have recorded yet.
var shown = wire.Method[catalog.Shown, catalog.Shown]{Name: "shown", Callers: []cluster.Role{cluster.Keeper}}

func (w *Watcher) shown(_ context.Context, _ wire.Peer, theirs catalog.Shown) (ours catalog.Shown, _ error) {
	w.Change(func() {
		ours = w.View.Shown(theirs.Run, w.incarnation())
		w.View.Adopt(theirs, w.incarnation())
	})
	return ours, nil
}

// CatchUpWithPeers returns nil once the view shows all that the site's other keepers may have shown of a run.
// It asks those that are up. What a silent one has shown came from the site's stores, so then it waits for those.
// If they are silent too, it is most likely this keeper that is cut off.
func (w *Watcher) CatchUpWithPeers(ctx context.Context, run uint64) error {
	asked := time.Now()
	asking, cancel := context.WithTimeout(ctx, Promptly)
	defer cancel()
	peers := slices.DeleteFunc(slices.Clone(*w.keepers.Load()), func(n *cluster.Node) bool { return n == w.Self })
	w.Lock()
	ours := w.View.Shown(run, w.incarnation())
	w.Unlock()
	answers, silent := AskAll(asking, w.Client, shown, peers, ours)
	var unheard time.Time // when a keeper may last have shown what this one has not adopted
	if len(silent) > 0 {
		unheard = asked
	}
	w.Change(func() {
		for _, answer := range answers {
			if !w.View.Adopt(answer.Value, w.incarnation()) {
				unheard = asked
			}
		}
	})
	heardAll := unheard.IsZero() && 1+len(peers) == len(w.Config.Select(w.Self.Location, cluster.Keeper))
	if !heardAll {
		if err := w.adoptFromStores(ctx, run); err != nil {
			return err
		}
	}
	return Await(ctx, func() error {
		w.Lock()
		defer w.Unlock()
		if !w.View.TriedStoresSince(unheard) || !w.View.TriedStoresSince(w.peerLost) ||
			!heardAll && !w.View.HearsRecords(asked.Add(-timing.KeeperLag)) {
			return errCatchingUp
		}
		return nil
	})
}

// adoptFromStores shows all of a run that the site's stores have recorded as saved by now. A keeper that cannot be
// asked may be running, and may have heard it from them first. A store that fails is passed over, but not one that is
// slow.
func (w *Watcher) adoptFromStores(ctx context.Context, run uint64) error {
	ctx, cancel := context.WithTimeout(ctx, timing.PeerSilence+timing.Ping)
	defer cancel()
	req := protocol.SavedRequest{
		RunRequest: protocol.RunRequest{Run: run, Incarnation: w.incarnation()}, Streams: w.StreamsOf(run),
	}
	stores := w.UpStores(w.Config.Select(w.Self.Location, cluster.Store))
	answers, _ := AskAll(ctx, w.Client, protocol.Saved, stores, req)
	if ctx.Err() != nil {
		return errCatchingUp
	}
	w.Change(func() {
		for _, saved := range answers {
			w.View.Adopt(catalog.Shown{Run: run, Incarnation: req.Incarnation, Saved: saved.Value}, w.incarnation())
		}
	})
	return nil
}
