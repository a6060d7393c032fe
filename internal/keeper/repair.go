package keeper

import (
	"context"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/catalog"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/gate"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/repair"
)

const (
	// Repair is planned every planEvery, and as soon as planGap after a task ends.
	planEvery = 200 * time.Millisecond
	planGap   = 20 * time.Millisecond

	// auditAfter is how long a series must have been still before its copies are compared.
	auditAfter = 2 * time.Second
)

// repair carries out the planner's tasks.
func (k *keeper) repair(ctx context.Context) {
	for clock.Sleep(ctx, planGap) {
		select {
		case <-k.replan:
		case <-time.After(planEvery):
		}
		var tasks []repair.Task
		k.mu.Lock()
		if k.current() {
			tasks = k.planner.Plan(time.Now(), k.mine)
		}
		k.mu.Unlock()
		decisions := map[*cluster.Node][]repair.Task{}
		for _, task := range tasks {
			if task.Kind == repair.Decide {
				decisions[task.To] = append(decisions[task.To], task)
			} else {
				k.tasks.Go(func() { k.finish(k.perform(ctx, task), task) })
			}
		}
		for store, tasks := range decisions {
			k.tasks.Go(func() { k.decide(ctx, store, tasks) })
		}
	}
}

// perform carries out a Drop or a copy.
func (k *keeper) perform(ctx context.Context, t repair.Task) (err error) {
	if t.Kind == repair.Drop {
		selection := protocol.Selection{Series: t.Series, Frames: t.Frames}
		_, err = protocol.Drop.Call(ctx, k.Client, t.To, protocol.DropRequest{Selection: selection, Here: t.From.Name, There: t.Witness.Name})
		return err
	}
	_, err = protocol.Take.Call(ctx, k.Client, t.To, protocol.TakeRequest{
		Key: t.Series.At(t.Frames[0].From), Size: t.Size, From: t.From.Name, Mark: t.Mark, Class: t.Class(), Insist: t.Insist,
	})
	return err
}

func (k *keeper) finish(err error, tasks ...repair.Task) {
	for _, t := range tasks {
		k.countRepair(t, err)
	}
	k.mu.Lock()
	for _, t := range tasks {
		k.planner.Finished(time.Now(), t, err != nil)
	}
	k.mu.Unlock()
	select {
	case k.replan <- struct{}{}:
	default:
	}
}

// decide tells a store the winners of several tasks, in as few messages as their size allows.
func (k *keeper) decide(ctx context.Context, store *cluster.Node, tasks []repair.Task) {
	var told []repair.Task
	var winners []frame.Copy
	for i, t := range tasks {
		if more, err := k.winners(ctx, t); err != nil {
			k.finish(err, t)
		} else {
			told, winners = append(told, t), append(winners, more...)
		}
		if len(told) > 0 && (len(winners) >= protocol.MaxSelection || i == len(tasks)-1) {
			_, err := protocol.Decide.Call(ctx, k.Client, store, winners)
			k.finish(err, told...)
			told, winners = nil, nil
		}
	}
}

// winners looks up a Decide's outputs. A failed frame has none: its zero sum matches no output.
func (k *keeper) winners(ctx context.Context, t repair.Task) (winners []frame.Copy, _ error) {
	for n := range t.Frames.All() {
		result, found, err := k.book.Lookup(ctx, t.Series.At(n))
		if err != nil {
			return nil, err
		}
		if found {
			winners = append(winners, frame.Copy{Key: result.Key, Sum: result.Sum, Mark: t.Mark})
		}
	}
	return winners, nil
}

// processing is what the planner asks of the ledger and the workers.
type processing struct{ *keeper }

func (p processing) Committed(outputs frame.Series) frame.Set {
	done, _ := p.book.Done(outputs)
	return done
}

func (p processing) Wanted(raw frame.Series, frames frame.Set) frame.Set {
	if frames.Empty() || p.book.Problem() != nil || p.workers()[p.Self.Location].Slots == 0 {
		return nil
	}
	outputs := raw.InPass(frame.Prompt)
	_, claimed := p.book.Claims(outputs)
	return frames.Minus(p.Committed(outputs)).Minus(claimed)
}

// audit looks for different bytes under one name. Inventories name frames and not
// their checksums, so a buffer that had forgotten a name, and took it a second time,
// can leave two stores that seem to agree. Once a series is still, they compare digests.
func (k *keeper) audit(ctx context.Context) {
	for clock.Sleep(ctx, tendEvery) {
		due := map[frame.Series][]catalog.Holder{}
		k.mu.Lock()
		for name, changed := range k.audits {
			if time.Since(changed) > auditAfter {
				delete(k.audits, name)
				due[name] = slices.DeleteFunc(slices.Clone(k.view.Holders(name)), func(h catalog.Holder) bool { return h.Role != cluster.Store })
			}
		}
		k.mu.Unlock()

		for name, holders := range due {
			if err := k.compareAll(ctx, name, holders); err != nil {
				k.mu.Lock()
				k.audits[name] = time.Now()
				k.mu.Unlock()
			}
		}
	}
}

// mayDiffer reports whether a series is worth an audit. One of a settled run is so only
// if a buffer has taken a frame anew, or if it has a conflict, of which repair copies just one side.
// The caller holds mu.
func (k *keeper) mayDiffer(name frame.Series) bool {
	run, _ := k.view.Run(name.Run)
	return name.Raw() && (!run.Settled || slices.ContainsFunc(k.view.Holders(name), func(h catalog.Holder) bool {
		return !h.Doubled.Empty() || h.Role == cluster.Buffer && !h.Good().Empty()
	}))
}

// compareAll makes each of this site's holders compare with every other holder.
func (k *keeper) compareAll(ctx context.Context, name frame.Series, holders []catalog.Holder) error {
	for _, ours := range holders {
		for _, other := range holders {
			if ours.Location != k.Self.Location || ours.Draining || ours.Node == other.Node {
				continue
			}
			for both := ours.Marked[frame.Primary].Intersect(other.Good()); !both.Empty(); {
				page := both.Lowest(protocol.MaxSelection)
				if err := k.compare(ctx, protocol.Selection{Series: name, Frames: page}, ours.Node, other.Node); err != nil {
					return err
				}
				both = both.Minus(page)
			}
		}
	}
	return nil
}

// compare has one store take whatever bytes another has under the same names.
// The store then has both, and reports the frame as doubled.
func (k *keeper) compare(ctx context.Context, frames protocol.Selection, ours, other *cluster.Node) error {
	mine, err := protocol.Digest.Call(ctx, k.Client, ours, frames)
	if err != nil {
		return err
	}
	if theirs, err := protocol.Digest.Call(ctx, k.Client, other, frames); err != nil || theirs == mine {
		return err
	}
	copies, err := protocol.List.Call(ctx, k.Client, other, frames)
	if err != nil {
		return err
	}
	for _, c := range copies {
		take := protocol.TakeRequest{Key: c.Key, Sum: c.Sum, Size: c.Size, From: other.Name, Mark: frame.Primary, Class: gate.Backfill}
		if _, err := protocol.Take.Call(ctx, k.Client, ours, take); err != nil {
			return err
		}
	}
	return nil
}
