package leasing

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/base/sched"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/attachment"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// After a batch of commits, the next gathers for gatherEach for each of them, up to maxGather. So batches grow with
// the load, and a lone result waits for nothing.
const gatherEach, maxGather = 2 * time.Millisecond, 25 * time.Millisecond

// Results are frequent if they come within frequentWithin of each other.
const frequentWithin = 250 * time.Millisecond

// mayCarry reports whether workers may bring small outputs in their reports, as they do while results are frequent.
// After one could not be stored, they go to the stores themselves for a while, find out why, and report that.
func (d *Dispatcher) mayCarry() bool {
	within := func(at *time.Time, limit time.Duration) bool { return at != nil && time.Since(*at) < limit }
	return within(d.batchBegan.Load(), frequentWithin) && !within(d.putFailed.Load(), commitTimeout)
}

// commitInBatches begins the commits that are due, until ctx ends.
func (d *Dispatcher) commitInBatches(ctx context.Context) {
	for clock.Await(ctx, d.dueNews) {
		d.mu.Lock()
		due := d.due
		d.due = nil
		d.mu.Unlock()
		d.batchBegan.Store(new(time.Now()))
		for left := slices.Clone(due); len(left) > 0; {
			var commits []dispatch.Commit
			first := left[0].Key
			left = slices.DeleteFunc(left, func(c dispatch.Commit) bool {
				joins := c.Key.Run == first.Run && c.Key.Pass == first.Pass && len(commits) < protocol.MaxDeposited
				if joins {
					commits = append(commits, c)
				}
				return joins
			})
			d.calls.Go(func() { d.commitBatch(ctx, commits) })
		}
		clock.Pace(ctx, time.Now(), min(gatherEach*time.Duration(len(due)), maxGather))
	}
}

// A batch is commits of one pass that begin together. Each goes to the ledger as soon as its own output is safe.
type batch struct {
	*Dispatcher
	commits []dispatch.Commit
	objects []frame.Copy   // what each attempt has stored, once that is safe
	closed  func() []int64 // when the last input of each closed
	began   time.Time
}

func (d *Dispatcher) commitBatch(ctx context.Context, commits []dispatch.Commit) {
	sched.GrowStack()
	b := &batch{Dispatcher: d, commits: commits, objects: make([]frame.Copy, len(commits)), began: time.Now()}
	b.closed = sync.OnceValue(func() []int64 {
		inputs := make([]frame.Key, len(commits))
		for i, c := range commits {
			inputs[i] = d.lastInput(c.Lease)
		}
		return d.site.Closed(ctx, inputs)
	})
	d.calls.Go(func() { b.closed() })

	var carried []int
	for i, c := range commits {
		if c.Carries() {
			carried = append(carried, i)
		} else {
			d.calls.Go(func() { b.commitAlone(ctx, i) })
		}
	}
	for _, i := range b.deposit(ctx, b.deposit(ctx, carried)) { // the second try passes over a store that was slow
		d.calls.Go(func() { b.commitAlone(ctx, i) })
	}
}

// deposit stores the carried outputs at some places, and has those committed that are then safe. It returns the rest.
func (b *batch) deposit(ctx context.Context, places []int) (left []int) {
	if len(places) == 0 {
		return nil
	}
	outputs := make([]protocol.Small, len(places))
	for j, i := range places {
		outputs[j] = describe(b.commits[i])
	}
	b.site.Deposit(ctx, outputs, func(deposited []int) {
		safe := make([]int, len(deposited))
		for n, j := range deposited {
			safe[n], b.objects[places[j]] = places[j], outputs[j].Copy
		}
		b.calls.Go(func() { b.commit(ctx, safe) })
	})
	return slices.DeleteFunc(slices.Clone(places), func(i int) bool { return b.objects[i] != frame.Copy{} })
}

// describe gives the output that a report carries.
func describe(c dispatch.Commit) protocol.Small {
	described := frame.Describe(c.Key, c.Output)
	described.Mark, described.Closed = frame.Pending, clock.Now().UnixMilli()
	return protocol.Small{Copy: described, Bytes: c.Output}
}

// commitAlone has one attempt's output copied to a second machine, and then commits its result.
func (b *batch) commitAlone(ctx context.Context, i int) {
	sched.GrowStack()
	c := b.commits[i]
	object, err := b.copyObject(ctx, c)
	if err == nil && hasObject(c) && !c.Annex.Fits(object.Size) {
		err = attachment.ErrMalformed
	}
	if err != nil {
		b.end(ctx, []int{i}, []error{err}, dispatch.NotCopied)
		return
	}
	b.objects[i] = object
	b.commit(ctx, []int{i})
}

// hasObject is false for a failure that has no log, or none that fits max_output.
func hasObject(c dispatch.Commit) bool {
	return c.State != work.Failed || c.Store != "" && c.Annex != nil
}

// copyObject has a second store read what an attempt has stored, and describe it, since the worker's word is not
// enough.
func (d *Dispatcher) copyObject(ctx context.Context, c dispatch.Commit) (frame.Copy, error) {
	if !hasObject(c) {
		return frame.Copy{}, nil
	}
	at := d.node.Config.Node(c.Store)
	if c.Carries() {
		var err error
		if at, err = d.site.PutOutput(ctx, describe(c)); err != nil {
			d.putFailed.Store(new(time.Now()))
			return frame.Copy{}, err
		}
	}
	return d.site.CopyOutput(ctx, frame.Copy{Key: c.Key, Sum: c.Sum, Size: c.Size}, at)
}

// commit puts to the ledger the results at some places, whose objects are safe.
func (b *batch) commit(ctx context.Context, places []int) {
	var sent []int
	all := make([]results.Result, 0, len(places))
	for _, i := range places {
		r := b.result(i)
		// An output outlives its worker. But once that is revoked, `butterfly redo` may have listed its results.
		if heard, ok := b.commits[i].Connection.(*wire.Connection); ok && !r.Failed {
			if err := b.node.Identity.Revocations.Check(heard.Credentials()...); err != nil {
				b.end(ctx, []int{i}, []error{err}, dispatch.ShutOut)
				continue
			}
		}
		sent, all = append(sent, i), append(all, r)
	}
	limited, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	won, errs := b.resultDB.CommitAll(limited, all)
	for j, r := range all {
		if errs[j] == nil {
			b.metrics.committed(r, won[j])
		}
		if won[j] && r.Failed {
			b.node.Log.Warn(
				"committed a frame's failure", "frame", r.Key.String(), "suspect", r.Suspect, "error", r.Error)
		}
	}
	b.end(ctx, sent, errs, dispatch.Undecided)
}

// result waits for the time at which its input closed.
func (b *batch) result(i int) results.Result {
	c, object := b.commits[i], b.objects[i]
	failed := c.State == work.Failed
	return results.Result{
		Key: c.Key, Attempt: c.Attempt, Site: b.node.Self.Location, Worker: c.Worker.Name(), ProgramID: c.ProgramID,
		Work: c.Work, Error: c.Error, Scope: c.Scope, Serial: serialOf(c), Annex: c.Annex, Used: c.Used,
		Failed: failed, Suspect: failed && c.Suspect,
		Sum: object.Sum, Adler: object.Adler, Size: object.Size, Closed: b.closed()[i],
	}
}

// end tells the table what became of the commits at some places. One without an error is decided.
func (b *batch) end(ctx context.Context, places []int, errs []error, failure dispatch.Outcome) {
	outcomes := make([]dispatch.Outcome, len(places))
	for j, err := range errs {
		if errors.Is(err, results.ErrDistrusted) {
			outcomes[j] = dispatch.ShutOut
		} else if err != nil {
			outcomes[j] = failure
		}
		if err == nil || ctx.Err() != nil {
			b.metrics.commitSeconds.Observe(time.Since(b.began).Seconds())
			continue
		}
		b.metrics.commitLog.Do(func() {
			c := b.commits[places[j]]
			b.node.Log.Warn("result not committed yet", "frame", c.Key.String(), "attempt", c.Attempt, "error", err)
		})
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	for j, i := range places {
		b.table.Committed(now, b.commits[i], outcomes[j])
	}
}

// lastInput is the input of an attempt that has the highest number. It is the zero key if all were missing.
func (d *Dispatcher) lastInput(lease work.Lease) (last frame.Key) {
	for in := range d.plan(lease.Key.Run, lease.Key.Pass).Inputs(lease.Key, lease.Scope) {
		if !in.Missing && in.Key.N >= last.N {
			last = in.Key
		}
	}
	return last
}

// serialOf is the Serial of an attempt's result. A lease that another keeper granted comes by way of its worker, so
// it is believed only up to the certificate that the worker has shown here.
func serialOf(c dispatch.Commit) int64 { return min(c.Serial, dispatch.SerialOf(c.Connection)) }
