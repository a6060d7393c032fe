package monitor

import (
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/progress"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// GetStatus answers with the state of the cluster.
func (mo *Monitor) GetStatus(w http.ResponseWriter, _ *http.Request, _ request.Target) error {
	status := mo.statusOf(mo.survey())
	status.Runs, status.Health = progress.FirstPage(status.Runs), mo.judged().Health
	return wire.WriteJSON(w, http.StatusOK, status)
}

func (mo *Monitor) statusOf(found survey) client.Status {
	status := client.Status{
		Site: mo.Self.Location, Keeper: mo.Self.Name, AsOf: clock.Now().UTC(), Workers: mo.farm.Latest().Workers,
		Runs: found.runs, Deleted: found.deleted,
	}
	status.Keepers, status.OddWorkers, status.Archives = mo.farm.Keepers(), mo.farm.OddWorkers(), mo.Archives()
	status.QuickWorkers, status.SittingWorkers = mo.farm.Latest().Suspects()
	status.SlowWorkers = mo.farm.Latest().Conduct.Slow
	if err := mo.db.Problem(); err != nil {
		status.Ledger = err.Error()
	}
	if err := mo.db.BackupProblem(); err != nil {
		status.LedgerBackup = err.Error()
	}
	mo.membersMu.Lock()
	status.LedgerMembers = slices.Clone(mo.members)
	mo.membersMu.Unlock()
	status.Map = mo.mapStatus()
	for _, s := range mo.watch.Sources() {
		n := client.NodeStatus{
			Name: s.Name, Location: s.Location, Role: string(s.Role), Up: s.Up, Draining: s.Leaving(),
			CopiesLeft: found.debt.Left[s.Name], CaughtUp: s.CaughtUp,
			UsedBytes: s.Gauges.Used, CapacityBytes: s.Gauges.Capacity, PinnedBytes: s.Gauges.Pinned,
			LiveBytes: s.Gauges.Live, BackfillBytes: s.Gauges.Backfill, Disks: s.Gauges.Disks,
			UnfreedRuns: s.Gauges.Unfreed,
			Foreign:     mo.watch.Foreign(s.Node), ForeignDisks: mo.watch.ForeignDisks(s.Node),
			Edited: s.Map.Serial > 0 && s.Map.Edited != "", Drained: found.drained[s.Node],
			TurnedAway: s.Gauges.TurnedAway, LastRefusal: s.Gauges.LastRefusal,
		}
		for _, out := range s.Gauges.DisksOut {
			n.DisksOut = append(n.DisksOut, client.DiskProblem(out))
		}
		if !s.Up {
			n.SilentSeconds, n.SilentLonger = mo.farm.SilentFor(s).Seconds(), s.Asked.IsZero()
		}
		status.Nodes = append(status.Nodes, n)
	}
	return status
}
