package monitor

import (
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
)

// recentRuns is how many finished runs the status shows.
const recentRuns = 3

// A survey is what the status says of all runs.
type survey struct {
	runs    []client.Run // the recent and the notable, the newest first
	deleted []client.Run // with late frames
	debt    catalog.Debt
	drained map[*cluster.Node]bool
}

// survey looks only at the runs that have changed, or that added something to the last survey.
func (mo *Monitor) survey() survey {
	mo.surveying <- struct{}{}
	defer func() { <-mo.surveying }()
	ids, shown := mo.toSurvey.TakeWithFiles(), map[uint64]bool{}
	found := survey{deleted: []client.Run{}, drained: map[*cluster.Node]bool{}}
	isFiles := func(id uint64) bool { return id == frame.FileRun }
	for _, run := range mo.progress.SummariesOf(slices.DeleteFunc(slices.Clone(ids), isFiles)) {
		switch {
		case run.Deleted.IsZero() && notable(run):
			shown[run.Run] = true
		case !run.Deleted.IsZero() && run.Late > 0:
			found.deleted = append(found.deleted, run)
		default:
			continue
		}
		mo.toSurvey.Again(run.Run)
	}
	found.debt = mo.debtOf(ids) // after the summaries, so that the audit's doubts find those made
	var listed []uint64
	for i, id := range mo.watch.NewestFirst() {
		if i < recentRuns || shown[id] {
			listed = append(listed, id)
		}
	}
	found.runs = mo.progress.SummariesOf(listed)
	mo.watch.Inspect(func(view *catalog.View) {
		for _, s := range view.Sources() {
			found.drained[s.Node] = view.Drained(s)
		}
	})
	return found
}

// notable reports whether a run is unfinished, or has something wrong with it.
func notable(run client.Run) bool {
	troubles := run.BeyondEnd + run.LostBeyondEnd + run.Rejected + run.Destroyed + len(run.OverruledEnds)
	for _, owed := range run.Owed {
		troubles += owed
	}
	return !run.Settled || troubles > 0 ||
		slices.ContainsFunc(run.Passes, func(p client.Pass) bool { return !p.Over() })
}

// debtOf adds up the debts of some runs, and has the next survey look again at those that may have one.
func (mo *Monitor) debtOf(ids []uint64) (total catalog.Debt) {
	var conflicts, uncompared int
	discarded := mo.db.Discarded()
	for _, id := range ids {
		var snapshot *catalog.Facts
		var c, u int
		asked := total.Sites == [2]catalog.SiteDebt{}
		mo.watch.Inspect(func(view *catalog.View) { // at one moment, since a doubt can become a debt
			if snapshot = view.Snapshot(id); asked {
				c, u = mo.upkeep.Doubts(id)
			}
		})
		debt := snapshot.DebtOf(discarded[id]...)
		total.Add(debt)
		if conflicts, uncompared = conflicts+c, uncompared+u; !asked || c+u > 0 || !debt.Empty() {
			mo.toSurvey.Again(id)
		}
	}
	if total.Sites == [2]catalog.SiteDebt{} { // by their names, so now the bytes matter
		total.Sites[0].Others, total.Sites[1].Others, total.Uncompared = conflicts, conflicts, uncompared
	}
	return total
}
