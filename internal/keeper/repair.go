package keeper

import (
	"context"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/repair"
	"github.com/halcyon-daq/butterfly/internal/protocol"
)

const (
	// Repair is planned every planEvery, and as soon as planGap after a task ends.
	planEvery = 200 * time.Millisecond
	planGap   = 20 * time.Millisecond
)

// repair carries out the planner's tasks.
func (k *keeper) repair(ctx context.Context) {
	for clock.Sleep(ctx, planGap) {
		clock.SleepUntil(ctx, k.replan, planEvery)
		var tasks []repair.Task
		k.mu.Lock()
		for _, f := range k.mailbox.takeFinished() {
			k.planner.Finished(time.Now(), f.task, f.failed)
		}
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
		Key: t.Series.At(t.Frames[0].From), Size: t.Size, From: t.From.Name, Mark: t.Mark, Rank: t.Rank(), Insist: t.Insist,
	})
	return err
}

func (k *keeper) finish(err error, tasks ...repair.Task) {
	for _, t := range tasks {
		k.countRepair(t, err)
		k.mailbox.postFinished(finished{t, err != nil})
	}
	clock.Wake(k.replan)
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

// winners looks up a Decide's outputs. A failed frame has none, and nor has one
// that a cancelled pass did not get to: their zero sums match no output.
func (k *keeper) winners(ctx context.Context, t repair.Task) (winners []frame.Copy, _ error) {
	cancelled := k.resultDB.Control(t.Series.Run, t.Series.Pass).Cancelled // read first, so that no result can follow
	for n := range t.Frames.All() {
		result, found, err := k.resultDB.Lookup(ctx, t.Series.At(n))
		if err != nil {
			return nil, err
		}
		if found || cancelled {
			winners = append(winners, frame.Copy{Key: t.Series.At(n), Sum: result.Sum, Mark: t.Mark})
		}
	}
	return winners, nil
}

// processing is what the planner asks of the ledger and the workers.
type processing struct{ *keeper }

func (p processing) Final(outputs frame.Series) frame.Set {
	if p.resultDB.Control(outputs.Run, outputs.Pass).Cancelled {
		return frame.Span(0, frame.MaxN+1)
	}
	done, _ := p.resultDB.Done(outputs)
	return done
}

func (p processing) Wanted(raw frame.Series, frames frame.Set) frame.Set {
	if frames.Empty() {
		return nil
	}
	outputs := raw.InPass(frame.Prompt)
	if frames = frames.Minus(p.Final(outputs)); frames.Empty() || p.resultDB.Problem() != nil || p.workers()[p.Self.Location].Slots == 0 {
		return nil
	}
	_, claimed := p.resultDB.Claims(outputs)
	return frames.Minus(claimed)
}
