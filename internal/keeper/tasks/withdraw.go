package tasks

import (
	"context"
	"time"

	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// withdrawLost has the ledger withdraw those outputs of a rolling file that tasks wait for in vain. They then read the
// output before. A prompt task waits for as long as it would for a frame. A redo has no deadline, and waits until the
// output is lost. So do all tasks while the sites are apart, since the other may be using it. An output that is back at
// both sites is reinstated. The caller holds the view's lock.
func (b *Board) withdrawLost(plan task.Plan, r task.Rolling) {
	all, summary := frame.Span(0, r.Decided), b.view.Summary(r.Outputs)
	name := frame.Series{Run: plan.Run, Pass: r.Outputs.Pass}
	_, withdrawn := b.db.Control(name.Run, name.Pass).WithdrawnOutputs()
	gone := b.view.Unreadable(r.Outputs, all)
	if back := withdrawn.Intersect(summary.Here).Intersect(summary.There).Minus(gone); !back.Empty() {
		b.amend(name, "reinstating a calibration", func(c *results.Control) { c.Reinstate(back) })
	}
	if plan.Name != frame.Prompt || b.watch.Apart() {
		gone = gone.Intersect(summary.Lost)
	}
	waiting := b.withoutResults(plan, plan.Beginning(r.Lacking(func(s frame.Series) frame.Set {
		if s == r.Outputs {
			return all.Minus(gone)
		}
		return all
	})))
	if plan.Name == frame.Prompt {
		waiting = b.waitFor(name, waiting, b.unknownWait())
	}
	if !waiting.Empty() {
		output, _ := r.At(plan.First(waiting[0].From))
		b.amend(name, "withdrawing a calibration that cannot be read", func(c *results.Control) {
			c.Withdraw(output.N)
		})
	}
}

// amend has a pass's Control changed, unless a change is under way. The caller holds the view's lock.
func (b *Board) amend(name frame.Series, what string, change func(*results.Control)) {
	// A keeper that was cut off may find the ledger again before it hears the stores.
	if b.deciding[name] || time.Since(b.ledgerMissed) < timing.PeerSilence {
		b.RunChanged(name.Run) // to look again
		return
	}
	b.deciding[name] = true
	b.watch.Background.Go(func() {
		ctx, cancel := context.WithTimeout(b.watch.Life, timing.LedgerSession)
		defer cancel()
		err := b.db.ChangeControl(ctx, name.Run, name.Pass, change)
		b.Log.Warn(what, "run", name.Run, "pass", name.Pass, "error", err)
		b.watch.Inspect(func(*catalog.View) {
			delete(b.deciding, name)
			b.RunChanged(name.Run)
		})
	})
}

// withoutResults is those of some tasks that the detector has reached, and that some group has yet to get a result
// for. The caller holds the view's lock.
func (b *Board) withoutResults(plan task.Plan, tasks frame.Set) (waiting frame.Set) {
	if tasks.Empty() || b.db.Control(plan.Run, plan.Name).Halted() != nil {
		return nil
	}
	tasks = tasks.Intersect(plan.TasksOf(b.reached(plan)))
	for _, group := range plan.GroupNames(b.view.Streams(plan.Run)) {
		outputs := frame.Series{Run: plan.Run, Pass: plan.Name, Stream: group}
		done, _ := b.db.Done(outputs)
		mine, others := b.db.Claims(outputs) // whoever has one of those has the file
		done = done.Union(mine).Union(others)
		needless := done.Union(b.lineage.FramesLost(&b.view.Facts, outputs))
		waiting = waiting.Union(plan.Tasks(group, b.view.Owed(plan.Run)).Intersect(tasks).Minus(needless))
	}
	return waiting
}
