package backup

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/protocol"
)

// noteJoin records, on the unstamped machines' disks, which frames they have taken. Once they are stamped, nothing
// tells those from the older cluster's. A machine that is silent now is heard when it returns, as any old disk is.
func (rs *Restorer) noteJoin(ctx context.Context) error {
	machines, taken := watch.AskFounding(rs.watch, (*catalog.Founding).Unfounded), map[uint64]frame.Set{}
	read := func(n *cluster.Node) ([]inventory.Entry, error) { return rs.readInventory(ctx, n) }
	for answer, err := range watch.Ask(machines, read) {
		if err != nil {
			rs.Log.Warn("cannot read what a machine has taken, and joining the others", "error", err)
		}
		for _, e := range answer.Value {
			if frames := e.Record.Seen.Union(e.Holding.All()); e.Series.Raw() && !frames.Empty() {
				taken[e.Series.Run] = taken[e.Series.Run].Union(frames)
			}
		}
	}
	records := inventory.Records{Runs: map[uint64]inventory.RunRecord{}}
	for run, frames := range taken {
		join := inventory.RunRequest{Kind: inventory.Join, Frames: frames[0].From, After: rand.Uint64()}
		records.Runs[run] = inventory.RunRecord{}.Queue(join)
	}
	noted, silent := watch.AskAll(ctx, rs.Client, protocol.Note, machines, records)
	if len(noted) == 0 && len(silent) > 0 {
		return errors.New("none of the machines that are to be joined answers")
	}
	rs.watch.Change(func() {
		for run, record := range records.Runs {
			rs.watch.View.MergeRun(run, record)
		}
	})
	return nil
}

// readInventory asks a machine directly, since the view has nothing of one that the keeper takes for foreign.
func (rs *Restorer) readInventory(ctx context.Context, n *cluster.Node) (entries []inventory.Entry, _ error) {
	for req := (protocol.WatchRequest{}); ; {
		page, err := protocol.Watch.Call(ctx, rs.Client, n, req)
		if entries = append(entries, page.Entries...); err != nil || !page.More {
			return entries, err
		}
		req = protocol.WatchRequest{Boot: page.Boot, Version: page.Version}
	}
}
