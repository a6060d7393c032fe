package upkeep

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/repair"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

const (
	// Repair is planned every planEvery, and as soon as planGap after a request ends.
	planEvery = 200 * time.Millisecond
	planGap   = 20 * time.Millisecond
)

// repair carries out the planner's requests.
func (u *Service) repair(ctx context.Context) {
	fetches := fetches{}
	for planned := time.Now(); clock.SleepUntil(ctx, u.replan, clock.UntilTick(planEvery)); planned = time.Now() {
		clock.Pace(ctx, planned, planGap)
		var requests []repair.Request
		u.watch.Inspect(func(*catalog.View) {
			for _, f := range u.outcomes.takeFinished() {
				u.planner.Finished(time.Now(), f.request, f.failed)
				fetches.end(f.request)
			}
			if u.watch.Current() {
				requests = u.planner.Plan(time.Now(), func(s frame.Series) bool {
					return u.watch.Mine(s) && !u.db.IsDiscarded(s)
				})
				fetches.callOff(u.planner.Overtaken())
			}
			u.tasks.Dispatcher.SetRepairing(u.watch.Current() && u.planner.HoldsTasks())
		})
		decisions := map[*cluster.Node][]repair.Request{}
		for _, request := range requests {
			if request.Kind == repair.Decide {
				decisions[request.To] = append(decisions[request.To], request)
			} else {
				wanted := fetches.begin(ctx, request)
				u.watch.Background.Go(func() { u.carryOut(wanted, request) })
			}
		}
		for store, requests := range decisions {
			u.watch.Background.Go(func() { u.decide(ctx, store, requests) })
		}
	}
}

// carryOut performs a request and reports its end. One that was called off has not failed.
func (u *Service) carryOut(ctx context.Context, r repair.Request) {
	if err := u.perform(ctx, r); err != nil && ctx.Err() != nil {
		u.outcomes.postFinished(finished{r, false})
	} else {
		u.finish(err, r)
	}
}

// perform carries out any request but a Decide.
func (u *Service) perform(ctx context.Context, r repair.Request) (err error) {
	switch key := r.Series.At(r.Frames[0].From); r.Kind {
	case repair.Drop:
		drop := protocol.DropRequest{Here: r.From.Name}
		if drop.Series, drop.Frames = r.Series, r.Frames; r.Witness != nil {
			drop.There = r.Witness.Name
		}
		_, err = protocol.Drop.Call(ctx, u.Client, r.To, drop)
	case repair.DropParity:
		err = u.dropParity(ctx, r)
	case repair.Rebuild:
		req := protocol.RebuildRequest{Frame: key, Size: r.Size, Rank: r.Rank(), Whereabouts: r.Group}
		_, err = protocol.Rebuild.Call(ctx, u.Client, r.To, req)
	default:
		_, err = protocol.Take.Call(ctx, u.Client, r.To, protocol.TakeRequest{
			Key: key, Size: r.Size, From: r.From.Name, Mark: r.Mark, Rank: r.Rank(), Insist: r.Insist,
		})
	}
	return err
}

func (u *Service) finish(err error, requests ...repair.Request) {
	for _, r := range requests {
		u.countRepair(r, err)
		u.outcomes.postFinished(finished{r, err != nil && !keptForFrames(r, err)})
		if r.Kind != repair.Decide { // which have a pace of their own
			clock.Wake(u.replan)
		}
	}
}

// keptForFrames reports whether a store has refused an output for want of room. That is no reason to keep frames from
// it.
func keptForFrames(r repair.Request, err error) bool {
	return !r.Series.Raw() && wire.Status(err) == http.StatusInsufficientStorage &&
		strings.Contains(err.Error(), cluster.StoreFull)
}

// decide tells a store the winners of several requests, in as few messages as their size allows.
func (u *Service) decide(ctx context.Context, store *cluster.Node, requests []repair.Request) {
	var told []repair.Request
	var winners []frame.Copy
	for i, r := range requests {
		if more, err := u.winners(ctx, r); err != nil {
			u.finish(err, r)
		} else {
			told, winners = append(told, r), append(winners, more...)
		}
		if len(told) > 0 && (len(winners) >= protocol.MaxSelection || i == len(requests)-1) {
			_, err := protocol.Decide.Call(ctx, u.Client, store, winners)
			u.finish(err, told...)
			told, winners = nil, nil
		}
	}
}

// winners looks up a Decide's outputs. A failed frame has none, and nor has one
// that a cancelled pass did not get to: their zero sums match no output.
func (u *Service) winners(ctx context.Context, r repair.Request) (winners []frame.Copy, _ error) {
	cancelled := u.db.Control(r.Series.Run, r.Series.Pass).Cancelled // read first, so that no result can follow
	for n := range r.Frames.All() {
		result, found, err := u.db.Lookup(ctx, r.Series.At(n))
		if err != nil {
			return nil, err
		}
		if found || cancelled {
			winners = append(winners, frame.Copy{Key: r.Series.At(n), Sum: result.Sum, Mark: r.Mark})
		}
	}
	return winners, nil
}

// processing is what the planner asks of the ledger and the workers.
type processing struct{ *Service }

func (p processing) Final(outputs frame.Series) frame.Set {
	if p.db.Control(outputs.Run, outputs.Pass).Cancelled {
		return frame.Span(0, frame.MaxN+1)
	}
	done, _ := p.db.Done(outputs)
	return done
}

func (p processing) Wanted(raw frame.Series, frames frame.Set) frame.Set {
	if frames.Empty() {
		return nil
	}
	if frames = p.tasks.Unprocessed(raw, frames); frames.Empty() || p.db.Problem() != nil ||
		p.farm.Latest().Workers[p.Self.Location].Slots == 0 {
		return nil
	}
	plan := p.db.Plan(raw.Run, frame.Prompt)
	_, claimed := p.db.Claims(frame.Series{Run: raw.Run, Pass: frame.Prompt, Stream: plan.GroupOf(raw.Stream)})
	return frames.Minus(plan.Spans(claimed))
}

func (p processing) WantedLater(raw frame.Series, frames frame.Set) (wanted frame.Set) {
	if frames.Empty() || p.db.Problem() != nil || p.farm.Latest().Workers[p.Self.Location].Slots == 0 {
		return nil
	}
	for _, pass := range p.db.Passes(raw.Run) {
		control := p.db.Control(raw.Run, pass.Name)
		if pass.Name == frame.Prompt || pass.Input != "" || control.Paused || control.Cancelled {
			continue
		}
		plan := p.db.PlanOf(pass)
		read, group := plan.Reads(raw.Stream, frames.Minus(p.view.Summary(raw).BeyondEnd))
		outputs := frame.Series{Run: raw.Run, Pass: pass.Name, Stream: group}
		done, _ := p.db.Done(outputs)
		_, claimed := p.db.Claims(outputs)
		wanted = wanted.Union(read.Minus(plan.Spans(done.Union(claimed))))
	}
	return wanted
}
