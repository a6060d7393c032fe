package monitor

import (
	"slices"
	"sync/atomic"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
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

// A surveyor makes one survey at a time. All who asked before one began share it, so they do not wait in line.
type surveyor struct {
	turn   chan struct{} // a semaphore, which guards queue, last and number
	begun  atomic.Uint64
	queue  *watch.Queue
	last   survey
	number uint64 // of the last
}

// get is a survey that has all that was known when it was called. It must not be changed.
func (s *surveyor) get(makeOne func() survey) survey {
	before := s.begun.Load()
	s.turn <- struct{}{}
	defer func() { <-s.turn }()
	if s.number <= before {
		s.number = s.begun.Add(1)
		s.last = makeOne()
	}
	return s.last
}

func (mo *Monitor) survey() survey { return mo.surveyor.get(mo.makeSurvey) }

// makeSurvey looks only at the runs that have changed, or that added something to the last survey.
func (mo *Monitor) makeSurvey() survey {
	ids, shown := mo.surveyor.queue.TakeWithFiles(), map[uint64]client.Run{}
	found := survey{runs: []client.Run{}, deleted: []client.Run{}, drained: map[*cluster.Node]bool{}}
	isFiles := func(id uint64) bool { return id == frame.FileRun }
	for _, run := range mo.progress.SummariesOf(slices.DeleteFunc(slices.Clone(ids), isFiles)) {
		mo.troubles.note(run, mo.lastLoss)
		switch {
		case run.Deleted.IsZero() && notable(run):
			shown[run.Run] = run
		case !run.Deleted.IsZero() && run.Late > 0:
			found.deleted = append(found.deleted, run)
		default:
			continue
		}
		mo.surveyor.queue.Again(run.Run)
	}
	found.debt = mo.debtOf(ids) // after the summaries, so that the audit's doubts find those made
	lossy, room := mo.troubles.lostLately(), finishedRuns
	for i, id := range mo.watch.NewestFirst() {
		if run, listed := shown[id]; listed {
			found.runs = append(found.runs, run)
		} else if i < recentRuns || room > 0 && lossy[id] {
			found.runs, room = append(found.runs, mo.progress.SummariesOf([]uint64{id})...), room-1
		}
	}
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
			mo.surveyor.queue.Again(id)
		}
	}
	if total.Sites == [2]catalog.SiteDebt{} { // by their names, so now the bytes matter
		total.Sites[0].Others, total.Sites[1].Others, total.Uncompared = conflicts, conflicts, uncompared
	}
	return total
}
