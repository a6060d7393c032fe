package tasks

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/task"
	"github.com/halcyon-daq/butterfly/internal/timing"
)

// postRolling tells the dispatcher which of a pass's tasks have their rolling files at this site. For a prompt pass it
// also has the next of those files decided. The caller holds the view's lock.
func (b *Board) postRolling(p results.Pass) {
	served, rolling := frame.Span(0, math.MaxUint32), b.db.Rolling(p)
	for _, name := range slices.Sorted(maps.Keys(rolling)) {
		here := func(s frame.Series) frame.Set { return b.watch.View.Summary(s).Here }
		if served = served.Intersect(rolling[name].Served(here)); p.Name == frame.Prompt {
			b.decideNext(b.db.PlanOf(p), rolling[name])
		}
	}
	if pass := (frame.Series{Run: p.Run, Pass: p.Name}); b.mailbox.postServed(pass, b.db.PlanOf(p).Beginning(served)) {
		b.Dispatcher.Changed(pass)
	}
}

// decideNext has a rolling file's next output judged, once losing a site would not lose it. If frames have waited long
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
	summary, next := b.watch.View.Summary(r.Outputs), r.Decided
	here := summary.Here.Intersect(done)
	switch safe := summary.There.Has(next) || !b.otherSiteAnswers(); {
	case failed.Has(next), here.Has(next) && (safe || overdue.Has(next)):
		b.decide(r.Outputs, frame.Range{From: next, To: next + 1}, true)
	case overdue.Has(next):
		b.decide(r.Outputs, overdue.Minus(here)[0], false)
	}
}

func (b *Board) otherSiteAnswers() bool {
	return slices.ContainsFunc(b.watch.View.Sources(), func(s *catalog.Source) bool {
		return s.Up && s.Location == b.Config.OtherSite(b.Self.Location)
	})
}

// decide has the ledger pass over some outputs, or take one if it is whole. Every keeper tries, and the first wins.
// The caller holds the view's lock.
func (b *Board) decide(outputs frame.Series, tasks frame.Range, take bool) {
	b.deciding[outputs] = true
	b.watch.Background.Go(func() {
		ctx, cancel := context.WithTimeout(b.watch.Life, timing.LedgerSession)
		defer cancel()
		var err error
		if take {
			var offered frame.Key
			offered, take, err = b.lineage.Inquire(outputs.Run).Calibration(ctx, outputs.At(tasks.From))
			take = take && offered.Pass == outputs.Pass
		}
		if err != nil {
			b.Log.Warn("cannot tell whether a calibration is whole", "outputs", outputs.String(), "error", err)
		}
		ctx, cancel = context.WithTimeout(b.watch.Life, timing.LedgerSession)
		defer cancel()
		change := func(c *results.Control) { c.Validity = c.Validity.With(tasks, take) }
		_ = b.db.ChangeControl(ctx, outputs.Run, outputs.Pass, change) // it is tried again while frames wait
		b.watch.Lock()
		defer b.watch.Unlock()
		delete(b.deciding, outputs)
	})
}
