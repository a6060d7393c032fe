package watch

import (
	"context"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// shown tells a keeper which of a run's frames the caller shows as saved, and asks it the same. The telling
// is for what a new keeper has heard from other locations, which the site's stores may not have recorded yet.
var shown = wire.Method[catalog.Shown, catalog.Shown]{Name: "shown", Callers: []cluster.Role{cluster.Keeper}}

func (w *Watcher) shown(_ context.Context, _ wire.Peer, theirs catalog.Shown) (ours catalog.Shown, _ error) {
	w.change(func() {
		ours = w.view.Shown(theirs.Run, w.incarnation())
		w.view.Adopt(theirs, w.incarnation())
	})
	return ours, nil
}

// CatchUpWithPeers returns nil once the view shows all that the site's other keepers may have shown of a run.
// It asks those that are up. What a silent one has shown came from the site's stores, so then it waits for those.
// If they are silent too, it is most likely this keeper that is cut off.
func (w *Watcher) CatchUpWithPeers(ctx context.Context, run uint64) error {
	if err := w.adoptFromPeers(ctx, run); err != nil {
		return err
	}
	return w.hearLateFrames(ctx, run) // last, since loss records may have come meanwhile
}

func (w *Watcher) adoptFromPeers(ctx context.Context, run uint64) error {
	asked := time.Now()
	asking, cancel := context.WithTimeout(ctx, Promptly)
	defer cancel()
	peers := slices.DeleteFunc(slices.Clone(*w.keepers.Load()), func(n *cluster.Node) bool { return n == w.Self })
	ours := w.Snapshot(run).Shown(run, w.incarnation())
	answers, silent := AskAll(asking, w.Client, shown, peers, ours)
	var unheard time.Time // when a keeper may last have shown what this one has not adopted
	if len(silent) > 0 {
		unheard = asked
	}
	w.change(func() {
		for _, answer := range answers {
			if !w.view.Adopt(answer.Value, w.incarnation()) {
				unheard = asked
			}
		}
	})
	heardAll := unheard.IsZero() && 1+len(peers) == len(w.Config.Select(w.Self.Location, cluster.Keeper))
	if !heardAll {
		if err := w.agreeThroughStores(ctx, run); err != nil {
			return err
		}
	}
	return Await(ctx, func() error {
		w.mu.Lock()
		defer w.mu.Unlock()
		if !w.view.TriedStoresSince(unheard) || !w.view.TriedStoresSince(w.peerLost) ||
			!heardAll && !w.view.HearsRecords(asked.Add(-timing.KeeperLag)) {
			return errCatchingUp
		}
		return nil
	})
}

// agreeThroughStores is for a keeper that cannot ask another, which may be running. The site's stores are all that the
// two share, so it returns once this one shows what the stores have recorded as saved, and no more.
// If a store is missing, it may have had the only record. So the others must first record what the buffers call saved.
func (w *Watcher) agreeThroughStores(ctx context.Context, run uint64) error {
	req := protocol.SavedRequest{
		RunRequest: protocol.RunRequest{Run: run, Incarnation: w.incarnation()}, Streams: w.StreamsOf(run),
	}
	unrecorded := w.Snapshot(run).Shown(run, req.Incarnation).Saved
	buffers := w.buffersLatelyHeard()
	return Await(ctx, func() error {
		answers, err := w.adoptFromStores(ctx, req)
		if err != nil {
			return err
		}
		if len(answers) < len(w.Config.Select(w.Self.Location, cluster.Store)) {
			if buffers = w.addSavedAtBuffers(ctx, buffers, req, unrecorded); len(buffers) > 0 {
				return errCatchingUp
			}
		}
		for _, stream := range req.Streams {
			lacking := unrecorded[stream]
			for _, saved := range answers {
				lacking = lacking.Minus(saved.Value[stream])
			}
			if !lacking.Empty() {
				return errCatchingUp
			}
		}
		return nil
	})
}

// buffersLatelyHeard includes those that have only just been taken for down, since their answers may merely be late.
func (w *Watcher) buffersLatelyHeard() (buffers []*cluster.Node) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.view.Sources() {
		if s.Role == cluster.Buffer && (s.Up || time.Since(s.Asked) < timing.UnseenLoss) {
			buffers = append(buffers, s.Node)
		}
	}
	return buffers
}

// addSavedAtBuffers adds the frames that some buffers call saved, and returns those that must be asked again.
// A buffer that fails is passed over, but not one that is slow.
func (w *Watcher) addSavedAtBuffers(
	ctx context.Context, buffers []*cluster.Node, req protocol.SavedRequest, to map[string]frame.Set,
) (slow []*cluster.Node) {
	ctx, cancel := context.WithTimeout(ctx, CatchUpWait)
	defer cancel()
	answers, silent := AskAll(ctx, w.Client, protocol.Saved, buffers, req)
	for _, saved := range answers {
		for stream, frames := range saved.Value {
			to[stream] = to[stream].Union(frames)
		}
	}
	if ctx.Err() != nil {
		return silent
	}
	return nil
}

// adoptFromStores shows all of a run that the site's stores have recorded as saved by now, and returns their answers.
// A store that fails is passed over, but not one that is slow.
func (w *Watcher) adoptFromStores(
	ctx context.Context, req protocol.SavedRequest,
) ([]Answer[map[string]frame.Set], error) {
	ctx, cancel := context.WithTimeout(ctx, timing.PeerSilence+timing.Ping)
	defer cancel()
	stores := w.UpStores(w.Config.Select(w.Self.Location, cluster.Store))
	answers, _ := AskAll(ctx, w.Client, protocol.Saved, stores, req)
	if ctx.Err() != nil {
		return nil, errCatchingUp
	}
	w.change(func() {
		for _, saved := range answers {
			w.view.Adopt(catalog.Shown{Run: req.Run, Incarnation: req.Incarnation, Saved: saved.Value}, w.incarnation())
		}
	})
	return answers, nil
}
