package upkeep

import (
	"context"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// deleteDiscarded has the site's stores delete the outputs that were given up.
func (u *Service) deleteDiscarded(ctx context.Context) {
	for clock.Tick(ctx, watch.ChoreEvery) {
		if u.watch.UpToDate(ctx, watch.Heard(watch.OnResults)) != nil {
			continue
		}
		for run, passes := range u.db.Discarded() {
			for _, pass := range passes {
				u.deleteOutputs(ctx, run, pass)
			}
		}
	}
}

func (u *Service) deleteOutputs(ctx context.Context, run uint64, pass string) {
	copies := map[*cluster.Node][]protocol.Selection{}
	view := u.watch.Snapshot(run)
	for _, name := range view.Series(run, pass) {
		for _, h := range view.Holders(name) {
			// The next turn has the rest.
			frames := h.Good().Union(h.Marked[frame.Pending]).Lowest(protocol.MaxSelection)
			if h.Up && h.Location == u.Self.Location && !frames.Empty() && name.Discardable() && u.watch.Mine(name) {
				copies[h.Node] = append(copies[h.Node], protocol.Selection{Series: name, Frames: frames})
			}
		}
	}
	for store, selections := range copies {
		for _, selection := range selections {
			if _, err := protocol.Discard.Call(ctx, u.Client, store, selection); err != nil {
				u.Log.Warn("cannot yet delete discarded outputs", "outputs", selection.Series.String(), "error", err)
				break
			}
		}
	}
}
