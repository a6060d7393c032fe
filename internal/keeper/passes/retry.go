package passes

import (
	"context"
	"errors"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/keeper/lineage"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// maxRetries bounds the retries of one pass and its redos. What is left after that waits for a person.
const maxRetries = 8

// RetrySuspects begins retries: redos of suspect failures once their program works, and then of the tasks that did
// without them, or without frames that have come since, from the top of the chain down.
func (m *Manager) RetrySuspects(ctx context.Context) {
	searched := map[dispatch.PassID]searchMark{}
	affected := m.progress.Select(func(run client.Run) bool {
		return slices.ContainsFunc(run.Passes, func(p client.Pass) bool { return p.Suspect+p.Recovered > 0 }) ||
			m.watch.Snapshot(run.Run).LateFrames(run.Run) > 0
	})
	for clock.Tick(ctx, watch.ChoreEvery) {
		if m.watch.UpToDate(m.watch.Life, watch.Heard(watch.OnResults)) != nil {
			continue
		}
		mended := m.tasks.Dispatcher.Mended()
		for _, run := range affected() {
			recovered := slices.ContainsFunc(run.Passes, func(p client.Pass) bool { return p.Recovered > 0 })
			late := m.watch.Snapshot(run.Run).LateFrames(run.Run)
			for _, pass := range run.Passes {
				var err error
				if pass.Suspect > 0 && slices.Contains(mended, dispatch.PassID{Run: pass.Run, Name: pass.Name}) {
					err = m.retrySuspects(ctx, run, pass)
				} else if (recovered && pass.Input != "" || late > 0 && pass.Gathers()) && pass.Redoes == "" {
					err = m.retryReaders(ctx, run, pass, late, searched)
				}
				if err != nil {
					m.Log.Warn("cannot begin a retry yet", "run", pass.Run, "pass", pass.Name, "error", err)
				}
			}
		}
	}
}

func (m *Manager) retrySuspects(ctx context.Context, run client.Run, pass client.Pass) error {
	known := m.db.Passes(pass.Run)
	if !m.mayRetry(run, pass, known) {
		return nil
	}
	return m.retry(ctx, pass, known, func(_ context.Context, outputs frame.Series) (frame.Set, error) {
		return m.db.Suspects(outputs).Idle, nil
	})
}

// A searchMark changes whenever a search of a pass for tasks to redo could have another outcome.
type searchMark struct{ exposed, redone, suspect, late int }

// retryReaders redoes the tasks of a pass that did without a result which has been recovered since. The search may
// read many packs, so it is repeated only if its mark has changed.
func (m *Manager) retryReaders(
	ctx context.Context, run client.Run, pass client.Pass, late int, searched map[dispatch.PassID]searchMark,
) error {
	known, id := m.db.Passes(pass.Run), dispatch.PassID{Run: pass.Run, Name: pass.Name}
	inquiry := m.lineage.Inquire(pass.Run)
	mark := searchMark{late: late}
	for _, group := range m.tasks.GroupsOf(pass.Run, pass.Name) {
		mark.exposed += inquiry.Exposed(frame.Series{Run: pass.Run, Pass: pass.Name, Stream: group}).Len()
	}
	for _, p := range run.Passes {
		if mark.suspect += p.Suspect; p.Redoes != "" {
			mark.redone += p.Done - p.OutputsUnreadable
		}
	}
	if mark == searched[id] || !m.mayRetry(run, pass, known) {
		return nil
	}
	err := m.retry(ctx, pass, known, inquiry.DidWithout)
	if err == nil {
		searched[id] = mark
	}
	return err
}

// mayRetry reports whether a pass may have another retry now. It waits for those of its own and of the passes that it
// reads, so that each takes up as much as it can.
func (m *Manager) mayRetry(run client.Run, pass client.Pass, known []results.Pass) bool {
	var chain []string
	for p, begun := m.db.Pass(pass.Run, pass.Name); begun; p, begun = m.db.Pass(pass.Run, p.Input) {
		chain = append(chain, lineage.FirstOf(p.Name, known))
	}
	retries := 0
	for _, p := range known {
		place := slices.Index(chain, lineage.FirstOf(p.Name, known))
		if !p.Retry || place < 0 {
			continue
		}
		if !slices.ContainsFunc(run.Passes, func(counted client.Pass) bool {
			return counted.Name == p.Name && (counted.Done >= counted.Due || doneForNow(counted))
		}) {
			return false
		}
		if place == 0 {
			retries++
		}
	}
	return retries < maxRetries && m.db.Control(pass.Run, pass.Name).Halted() == nil && m.db.Problem() == nil
}

// doneForNow reports whether a pass is over, or has done all that it can without a silent buffer's frames.
func doneForNow(p client.Pass) bool { return p.Over() || p.Stranded() }

// retry begins a retry of the tasks that pick chooses in each of a pass's series, if there are any.
func (m *Manager) retry(
	ctx context.Context, of client.Pass, known []results.Pass,
	pick func(context.Context, frame.Series) (frame.Set, error),
) (err error) {
	due := lineage.FrameSets{}
	for _, group := range m.tasks.GroupsOf(of.Run, of.Name) {
		outputs := frame.Series{Run: of.Run, Pass: of.Name, Stream: group}
		if due[outputs], err = pick(ctx, outputs); err != nil {
			return err
		}
	}
	suspect := of.Name
	if p, _ := m.db.Pass(of.Run, of.Name); p.Retry { // retries do not nest
		of.Name = p.Redoes
	}
	redo := m.redoOf(of, due, known)
	if redo.Retry = true; len(redo.Only) == 0 {
		return nil
	}
	if redo.Instead, err = m.lineage.RedoneInputs(ctx, redo); err != nil {
		return err
	}
	begun, fresh, err := m.beginUnasked(ctx, redo, suspect)
	if fresh {
		m.Log.Warn("began a retry because of suspect failures or late frames", "run", of.Run, "pass", redo.Name)
	} else if err == nil && !begun.Retry {
		err = errors.New("another redo has taken the name " + redo.Name)
	}
	return err
}
