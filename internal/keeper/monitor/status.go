package monitor

import (
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/progress"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// recentRuns is how many finished runs the status shows.
const recentRuns = 3

// GetStatus answers with the state of the cluster.
func (mo *Monitor) GetStatus(w http.ResponseWriter, _ *http.Request, _ request.Target) error {
	status := mo.status()
	status.Runs, status.Health = progress.FirstPage(status.Runs), mo.judged().Health
	return wire.WriteJSON(w, http.StatusOK, status)
}

func (mo *Monitor) status() client.Status { return mo.statusOf(mo.progress.Summaries(), mo.debt()) }

// debt adds up the debts of all runs. It lets go of the lock between them, since there may be a year's.
func (mo *Monitor) debt() (total catalog.Debt) {
	mo.watch.Lock()
	ids := mo.watch.View.Debtors()
	mo.watch.Unlock()
	var conflicts, uncompared int
	discarded := mo.db.Discarded()
	for _, id := range ids {
		mo.watch.Lock()
		total.Add(mo.watch.View.Debt(id, discarded[id]...))
		if total.Sites == [2]catalog.SiteDebt{} { // in the same hold of the lock, since a doubt can become a debt
			c, u := mo.upkeep.Doubts(id)
			conflicts, uncompared = conflicts+c, uncompared+u
		}
		mo.watch.Unlock()
	}
	if total.Sites == [2]catalog.SiteDebt{} { // by their names, so now the bytes matter
		total.Sites[0].Others, total.Sites[1].Others, total.Uncompared = conflicts, conflicts, uncompared
	}
	return total
}

func (mo *Monitor) statusOf(runs []client.Run, debt catalog.Debt) client.Status {
	status := client.Status{
		Site: mo.Self.Location, Keeper: mo.Self.Name, AsOf: clock.Now().UTC(), Workers: mo.farm.Latest().Workers,
		Runs: []client.Run{},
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
	for i, run := range runs {
		owed := run.Owed[mo.Config.Sites[0]] + run.Owed[mo.Config.Sites[1]]
		unfinished := !run.Settled || owed > 0 || run.BeyondEnd+run.LostBeyondEnd+run.Rejected > 0 ||
			slices.ContainsFunc(run.Passes, func(p client.Pass) bool {
				return !p.Over()
			})
		if i < recentRuns || unfinished || run.Destroyed+len(run.OverruledEnds) > 0 {
			status.Runs = append(status.Runs, run)
		}
	}

	status.Deleted = slices.DeleteFunc(mo.progress.DeletedRuns(), func(r client.Run) bool { return r.Late == 0 })

	mo.membersMu.Lock()
	status.LedgerMembers = slices.Clone(mo.members)
	mo.membersMu.Unlock()
	mo.watch.Lock()
	defer mo.watch.Unlock()
	status.Map = mo.mapStatus()
	for _, s := range mo.watch.View.Sources() {
		n := client.NodeStatus{
			Name: s.Name, Location: s.Location, Role: string(s.Role), Up: s.Up, Draining: s.Leaving(),
			CopiesLeft: debt.Left[s.Name], CaughtUp: s.CaughtUp,
			UsedBytes: s.Gauges.Used, CapacityBytes: s.Gauges.Capacity, PinnedBytes: s.Gauges.Pinned,
			LiveBytes: s.Gauges.Live, BackfillBytes: s.Gauges.Backfill, Disks: s.Gauges.Disks,
			UnfreedRuns: s.Gauges.Unfreed,
			Foreign:     mo.watch.Foreign(s.Node), ForeignDisks: mo.watch.ForeignDisks(s.Node),
			Edited: s.Map.Serial > 0 && s.Map.Edited != "", Drained: mo.watch.View.Drained(s),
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
