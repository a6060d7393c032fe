package passes

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/lineage"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// RedoOutputs has outputs made again: at once if they have a loss record, and within store_grace if they
// only stay unreadable. A site that was destroyed may be silent for weeks, and silence records no loss.
func (m *Manager) RedoOutputs(ctx context.Context) {
	watched, since := lineage.FrameSets{}, time.Now() // the outputs that have been unreadable at every look since then
	affected := m.progress.SelectPasses(func(p client.Pass) bool { return p.OutputsUnreadable > 0 })
	for clock.Tick(ctx, watch.ChoreEvery) {
		unreadable, waitedOut := lineage.FrameSets{}, time.Since(since) > m.Config.Now().StoreGrace/2
		for _, pass := range m.ifHeard(affected) {
			passes, due := m.db.Passes(pass.Run), lineage.FrameSets{}
			for _, stream := range m.tasks.GroupsOf(pass.Run, pass.Name) {
				outputs := frame.Series{Run: pass.Run, Pass: pass.Name, Stream: stream}
				view := m.watch.Snapshot(pass.Run)
				frames, lost := m.lineage.Unreplaced(view, outputs), view.Summary(outputs).Lost
				unreadable[outputs] = frames.Minus(m.leftToOtherSite(view, pass, passes, outputs, frames)).
					Minus(m.lackFrames(view, outputs))
				due[outputs] = frames.Intersect(lost)
				if waitedOut {
					due[outputs] = due[outputs].Union(unreadable[outputs].Intersect(watched[outputs]))
				}
				for _, redo := range lineage.RedosOf(pass.Name, passes) {
					due[outputs] = due[outputs].Minus(m.db.PlanOf(redo).Select(stream, frames))
					m.lineage.UseRedone(ctx, outputs, frames, redo.Name)
				}
			}
			m.beginRedo(ctx, pass, due, passes)
		}
		for outputs, frames := range watched {
			watched[outputs] = frames.Intersect(unreadable[outputs])
		}
		if waitedOut {
			watched, since = unreadable, time.Now()
		}
	}
}

// CountOverturned has the lists of passes count the failures that have replaced outputs, until ctx ends.
func (m *Manager) CountOverturned(ctx context.Context) {
	failedRedos := m.progress.SelectPasses(func(p client.Pass) bool { return p.Redoes != "" && p.Failed > 0 })
	for clock.Tick(ctx, watch.ChoreEvery) {
		for _, redo := range m.ifHeard(failedRedos) {
			first := lineage.FirstOf(redo.Name, m.db.Passes(redo.Run))
			_ = m.lineage.FindOverturned(ctx, redo.Run, first) // it is tried again
		}
	}
}

// lackFrames is the tasks that read a frame which exists, and is out of reach. A redo of those could run only once the
// frame is back, and their outputs mostly come back with it.
func (m *Manager) lackFrames(view *catalog.Facts, outputs frame.Series) (tasks frame.Set) {
	plan := m.db.Plan(outputs.Run, outputs.Pass)
	for _, source := range plan.Sources(outputs.Stream) {
		if source.Raw() {
			sent := view.Record(source).Seen.Minus(view.Summary(source).Lost)
			tasks = tasks.Union(plan.TasksOf(view.Unreadable(source, sent)))
		}
	}
	return tasks
}

// leftToOtherSite is those of a pass's unreadable outputs that the other site has made while the sites are apart: no
// store has been heard to have them. If its stores fail, its own keeper sees that. Only outputs that another pass reads
// are made again here, and only once, since the other site may take up each redo.
func (m *Manager) leftToOtherSite(
	view *catalog.Facts, pass client.Pass, passes []results.Pass, outputs frame.Series, unreadable frame.Set,
) frame.Set {
	isInput := slices.ContainsFunc(passes, func(p results.Pass) bool { return p.Input == pass.Name })
	if isInput && pass.Redoes == "" || !m.watch.Apart() {
		return nil
	}
	for _, h := range view.Holders(outputs) {
		unreadable = unreadable.Minus(h.Good()).Minus(h.Marked[frame.Pending]).Minus(h.Offline)
	}
	return unreadable
}

// ifHeard gives no passes until the keeper has heard the machines and the ledger.
func (m *Manager) ifHeard(passes func() []client.Pass) []client.Pass {
	if m.watch.UpToDate(m.watch.Life, watch.Heard(watch.OnResults)) != nil {
		return nil
	}
	return passes()
}

// beginRedo begins a redo of some outputs, unless their pass is paused or cancelled.
func (m *Manager) beginRedo(ctx context.Context, of client.Pass, due lineage.FrameSets, known []results.Pass) {
	redo := m.redoOf(of, due, known)
	if len(redo.Only) == 0 || m.db.Control(of.Run, of.Name).Halted() != nil || m.db.Problem() != nil {
		return
	}
	_, _, err := m.beginUnasked(ctx, redo, of.Name)
	m.Log.Warn("beginning a redo of outputs that cannot be read", "run", of.Run, "pass", redo.Name, "error", err)
}

// redoOf defines a redo that keepers begin unasked. Every keeper tries. All that know the same passes choose the same
// name, and the ledger gives a name once, so no two of these redos share a frame.
func (m *Manager) redoOf(of client.Pass, due lineage.FrameSets, known []results.Pass) results.Pass {
	plan := m.db.Plan(of.Run, of.Name)
	redo := lineage.RedoOf(plan.Pass, "")
	redo.Streams, redo.Frames, redo.Only = nil, nil, map[string]frame.Set{}
	for outputs, frames := range due {
		if !frames.Empty() {
			// The next redo has the rest.
			redo.Only[outputs.Stream] = plan.Spans(frames[:min(len(frames), client.MaxRanges/len(due))])
		}
	}
	for n := 1; redo.Name == "" ||
		slices.ContainsFunc(known, func(p results.Pass) bool { return p.Name == redo.Name }); n++ {
		redo.Name = fmt.Sprintf("%.48s-redo-%d", of.Name, n)
	}
	return redo
}
