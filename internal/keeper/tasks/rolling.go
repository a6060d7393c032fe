package tasks

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// postRolling tells the dispatcher which of a pass's tasks have their rolling files at this site. For a prompt pass it
// also has the next of those files decided. The caller holds the view's lock.
func (b *Board) postRolling(p results.Pass) {
	served, rolling := frame.Span(0, math.MaxUint32), b.db.Rolling(p)
	for _, name := range slices.Sorted(maps.Keys(rolling)) {
		here := func(s frame.Series) frame.Set { return b.view.Summary(s).Here }
		if served = served.Intersect(rolling[name].Served(here)); p.Name == frame.Prompt {
			b.decideNext(b.db.PlanOf(p), rolling[name])
		}
		b.withdrawLost(b.db.PlanOf(p), rolling[name])
	}
	if pass := (frame.Series{Run: p.Run, Pass: p.Name}); b.mailbox.postServed(pass, b.db.PlanOf(p).Beginning(served)) {
		b.Dispatcher.Changed(pass)
	}
}

// decideNext has a rolling file's next outputs judged, once both sites have them. If frames have waited long
// enough, it does with one site's copy, or passes over what is not there. The caller holds the view's lock.
func (b *Board) decideNext(prompt task.Plan, r task.Rolling) {
	last, _ := r.Source.Task(max(b.reached(prompt).End(), 1) - 1)
	awaited := frame.Span(r.Decided, last)
	overdue := b.waitFor(r.Outputs, awaited, b.Config.Now().WaitForCalibration())
	if awaited.Empty() || b.deciding[r.Outputs] || b.db.Problem() != nil {
		return
	}
	if b.db.Control(r.Outputs.Run, r.Outputs.Pass).Cancelled {
		overdue = awaited
	}
	done, failed := b.db.Done(r.Outputs)
	source := r.Source.WithStreams(b.view.Streams(prompt.Run))
	overdue = overdue.Union(awaited.Minus(source.Tasks(r.Outputs.Stream, b.view.Owed(prompt.Run))))
	summary := b.view.Summary(r.Outputs)
	here := summary.Here.Intersect(done)
	ready := here
	if b.otherSiteAnswers() {
		ready = here.Intersect(summary.There.Union(overdue))
	}
	if decidable := ready.Union(failed).Union(overdue).Intersect(awaited); decidable.Has(r.Decided) {
		b.decide(r.Outputs, decidable[0], ready.Minus(failed), overdue)
	}
}

func (b *Board) otherSiteAnswers() bool {
	return slices.ContainsFunc(b.view.Sources(), func(s *catalog.Source) bool {
		return s.Up && s.Location == b.Config.OtherSite(b.Self.Location)
	})
}

// decide has the ledger take those of some outputs that are ready and whole, and pass over the rest. Every keeper
// tries, and the first wins. The caller holds the view's lock.
func (b *Board) decide(outputs frame.Series, tasks frame.Range, ready, overdue frame.Set) {
	const atOnce = 256
	if toJudge := ready.Intersect(frame.Set{tasks}); toJudge.Len() > atOnce {
		tasks.To = toJudge.Lowest(atOnce).End()
	}
	b.deciding[outputs] = true
	b.watch.Background.Go(func() {
		ctx, cancel := context.WithTimeout(b.watch.Life, max(timing.LedgerSession, b.Config.Now().WaitForCalibration()))
		defer cancel()
		var take frame.Set
		q := b.lineage.Inquire(outputs.Run)
		for n := range ready.Intersect(frame.Set{tasks}).All() {
			offered, whole, err := q.Calibration(ctx, outputs.At(n))
			if err != nil {
				b.Log.Warn("cannot tell whether a calibration is whole", "outputs", outputs.String(), "error", err)
				if tasks.To = n; n == tasks.From && overdue.Has(n) { // until then it is judged again
					tasks.To++
				}
				break
			}
			if whole && offered.Pass == outputs.Pass {
				take = take.With(n)
			}
		}
		ctx, cancel = context.WithTimeout(b.watch.Life, timing.LedgerSession)
		defer cancel()
		change := func(c *results.Control) { c.Validity = c.Validity.With(tasks, take) }
		if tasks.To > tasks.From {
			_ = b.db.ChangeControl(ctx, outputs.Run, outputs.Pass, change) // it is tried again while frames wait
		} else {
			clock.Sleep(ctx, watch.ChoreEvery)
		}
		b.watch.Inspect(func(*catalog.View) { delete(b.deciding, outputs) })
	})
}
