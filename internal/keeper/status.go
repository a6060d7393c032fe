package keeper

import (
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// recentRuns is how many finished runs the status shows.
const recentRuns = 3

func (k *keeper) getStatus(w http.ResponseWriter, _ *http.Request, _ target) error {
	status := k.status()
	status.Runs, status.Health = firstPage(status.Runs), k.judged().Health
	return wire.WriteJSON(w, http.StatusOK, status)
}

func (k *keeper) status() client.Status { return k.statusOf(k.summaries(), k.debt()) }

// debt adds up the debts of all runs. It lets go of the lock between them, since there may be a year's.
func (k *keeper) debt() (total catalog.Debt) {
	k.mu.Lock()
	ids := k.view.Debtors()
	k.mu.Unlock()
	var conflicts, uncompared int
	for _, id := range ids {
		k.mu.Lock()
		total.Add(k.view.Debt(id))
		if total.Sites == [2]catalog.SiteDebt{} { // in the same hold of the lock, since a doubt can become a debt
			c, u := k.auditor.Doubts(id)
			conflicts, uncompared = conflicts+c, uncompared+u
		}
		k.mu.Unlock()
	}
	if total.Sites == [2]catalog.SiteDebt{} { // by their names, so now the bytes matter
		total.Sites[0].Others, total.Sites[1].Others, total.Uncompared = conflicts, conflicts, uncompared
	}
	return total
}

func (k *keeper) deletedRuns() []client.Run {
	k.mu.Lock()
	deleted := slices.DeleteFunc(k.view.Runs(), func(id uint64) bool { record, _ := k.view.Run(id); return !record.Deleted() })
	k.mu.Unlock()
	return k.summariesOf(deleted)
}

func (k *keeper) statusOf(runs []client.Run, debt catalog.Debt) client.Status {
	status := client.Status{Site: k.Self.Location, Keeper: k.Self.Name, AsOf: clock.Now().UTC(), Workers: k.farm.Load().Workers, Runs: []client.Run{}}
	status.OddWorkers = k.oddWorkers()
	status.QuickWorkers, status.SittingWorkers = k.farm.Load().quick, k.farm.Load().sitting
	if err := k.resultDB.Problem(); err != nil {
		status.Ledger = err.Error()
	}
	if err := k.resultDB.BackupProblem(); err != nil {
		status.LedgerBackup = err.Error()
	}
	for i, run := range runs {
		owed := run.Owed[k.Config.Sites[0]] + run.Owed[k.Config.Sites[1]]
		unfinished := !run.Settled || owed > 0 || run.BeyondEnd+run.LostBeyondEnd+run.Rejected > 0 || slices.ContainsFunc(run.Passes, func(p client.Pass) bool { return !p.Over() })
		if i < recentRuns || unfinished || run.Destroyed > 0 {
			status.Runs = append(status.Runs, run)
		}
	}

	status.Deleted = slices.DeleteFunc(k.deletedRuns(), func(r client.Run) bool { return r.Late == 0 })

	k.mu.Lock()
	defer k.mu.Unlock()
	status.LedgerMembers = slices.Clone(k.members)
	for _, s := range k.view.Sources() {
		n := client.NodeStatus{
			Name: s.Name, Location: s.Location, Role: string(s.Role), Up: s.Up, Draining: s.Leaving(), CopiesLeft: debt.Left[s.Name], CaughtUp: s.CaughtUp,
			UsedBytes: s.Gauges.Used, CapacityBytes: s.Gauges.Capacity, PinnedBytes: s.Gauges.Pinned,
			LiveBytes: s.Gauges.Live, BackfillBytes: s.Gauges.Backfill, Disks: s.Gauges.Disks,
			Foreign: k.foreign(s.Node), SetAside: s.Gauges.Asides, Strangers: s.Strangers, TurnedAway: s.Gauges.TurnedAway, LastRefusal: s.Gauges.LastRefusal,
		}
		for _, out := range s.Gauges.DisksOut {
			n.DisksOut = append(n.DisksOut, client.DiskProblem(out))
		}
		if !s.Up {
			n.SilentSeconds = min(time.Since(s.Asked), time.Since(k.awake)).Seconds()
		}
		status.Nodes = append(status.Nodes, n)
	}
	return status
}
