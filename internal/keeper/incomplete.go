package keeper

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/task"
)

// A result is incomplete if its inputs are not those that its task has by now, or if one that it read is incomplete.
// Nothing records that: it is worked out whenever a result is shown. The cure is a redo of each pass, from the top
// of the chain down, since a redo reads the redos of its incomplete inputs.

// A wholeness says whether a result is incomplete. If so, it has either the redo that is whole, or the tasks to redo next.
type wholeness struct {
	incomplete bool
	redoneIn   string
	next       frameSets
}

// wholenessOf fails if a result further up the chain cannot be read, and so never calls a result whole in doubt.
func (k *keeper) wholenessOf(ctx context.Context, plan task.Plan, r results.Result) (w wholeness, _ error) {
	if !plan.Gathers() {
		return w, nil
	}
	length := lengthOf(k.mailbox.runRecord(plan.Run))
	w.incomplete = plan.Lacks(r.Key, r.Scope, length, k.existing) || plan.Overruns(r.Key, r.Scope, length)
	w.next = frameSets{}
	if input, _ := k.resultDB.Pass(plan.Run, plan.Input); input.Gathers() { // the result of one frame is always whole
		// Packs hold results in the order of time, so this order opens each once.
		for _, in := range slices.SortedFunc(plan.Inputs(r.Key, r.Scope), func(a, b task.Input) int { return cmp.Compare(a.Frame, b.Frame) }) {
			if in.Missing {
				continue
			}
			_, of, err := k.lookUpWholeness(ctx, in.Key)
			if err != nil {
				return w, err
			}
			w.incomplete = w.incomplete || of.incomplete
			for outputs, tasks := range of.next {
				w.next[outputs] = w.next[outputs].Union(tasks)
			}
		}
	}
	if !w.incomplete {
		return w, nil
	}
	for _, redo := range redosOf(plan.Name, k.resultDB.Passes(plan.Run)) {
		if ok, of, err := k.lookUpWholeness(ctx, r.Key.InPass(redo.Name)); err != nil || ok && !of.incomplete {
			return wholeness{incomplete: true, redoneIn: redo.Name}, err
		}
	}
	if len(w.next) == 0 {
		w.next[r.Key.Series()] = frame.SetOf(r.Key.N)
	}
	return w, nil
}

// lookUpWholeness also reports whether the task has an output.
func (k *keeper) lookUpWholeness(ctx context.Context, key frame.Key) (ok bool, w wholeness, _ error) {
	r, found, err := k.resultDB.Lookup(ctx, key)
	if found {
		w, err = k.wholenessOf(ctx, k.plan(key.Run, key.Pass), r)
	}
	return found && !r.Failed, w, cmp.Or(err, ctx.Err())
}

// existing is the frames or outputs of a series that a task could be given by now.
func (k *keeper) existing(s frame.Series) frame.Set {
	k.mu.Lock()
	defer k.mu.Unlock()
	if summary := k.view.Summary(s); s.Raw() {
		return summary.Here.Union(summary.There)
	}
	done, failed := k.resultDB.Done(s)
	return done.Minus(failed).Minus(k.lostForGood(s))
}

// nextRedo is the command for one group of the tasks that are to be redone next, or is empty.
func (k *keeper) nextRedo(next frameSets) string {
	if len(next) == 0 {
		return ""
	}
	s := slices.MinFunc(slices.Collect(maps.Keys(next)), func(a, b frame.Series) int {
		return cmp.Or(cmp.Compare(a.Pass, b.Pass), cmp.Compare(a.Stream, b.Stream))
	})
	plan := k.plan(s.Run, s.Pass)
	var firsts frame.Set
	for _, r := range next[s] {
		firsts = append(firsts, frame.Range{From: plan.First(r.From), To: plan.First(r.To-1) + 1})
	}
	return redoCommand(s.Run, s.Pass, s.Stream, firsts)
}

// redoneInputs finds the Instead of a redo that is about to begin.
func (k *keeper) redoneInputs(ctx context.Context, p results.Pass) (map[string]map[string]frame.Set, error) {
	instead := map[string]map[string]frame.Set{}
	if input, _ := k.resultDB.Pass(p.Run, p.Input); !input.Gathers() {
		return nil, nil
	}
	if err := k.resultDB.CatchUp(ctx); err != nil { // the input's redo may have just ended at another keeper
		return nil, err
	}
	for _, redo := range redosOf(p.Input, k.resultDB.Passes(p.Run)) {
		err := k.resultDB.List(ctx, p.Run, redo.Name, "", false, func(r results.Result, _ string) error {
			_, of, err := k.lookUpWholeness(ctx, r.Key.InPass(p.Input))
			if group := r.Key.Stream; of.redoneIn == redo.Name {
				if instead[group] == nil {
					instead[group] = map[string]frame.Set{}
				}
				instead[group][redo.Name] = instead[group][redo.Name].With(r.Key.N)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return instead, nil
}
