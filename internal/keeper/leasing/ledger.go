package leasing

import (
	"context"
	"errors"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/base/sched"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/attachment"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

const (
	// claimTimeout outlasts an election. Slots stand empty for a claim until it is answered.
	claimTimeout = 5 * time.Second
	// commitTimeout bounds how long ago an output was last seen on two machines
	// when its commit is sent. The next try checks that again.
	commitTimeout = 10 * time.Second
)

// beginPrompt begins the prompt pass of a run that has frames, unless opening the run has done so.
// Every keeper tries, and the first wins. The wait is counted on this keeper's own clock from
// when its site had a frame, so no wrong clock can shorten it.
func (d *Dispatcher) beginPrompt(ctx context.Context, run uint64) {
	defer func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.beginning, run)
	}()
	for first, opening := time.Now(), uint64(0); ; {
		if now := d.resultDB.Control(run, frame.Prompt).Opening; now != opening {
			first, opening = time.Now(), now
		}
		if _, begun := d.resultDB.Pass(run, frame.Prompt); begun {
			return
		}
		chain, opened := d.site.Chain(run)
		if len(chain) == 0 {
			return
		}
		wait := timing.OpenWait(d.node.Config.Now().Deadline)
		if (opened || time.Since(first) >= wait) && d.resultDB.Problem() == nil {
			_, fresh, err := d.resultDB.Begin(ctx, chain[0], chain[1:]...)
			if err == nil && fresh && !opened {
				d.node.Log.Warn("nobody has opened a run, so its prompt pass has begun without parameters", "run", run)
			}
			if err == nil || errors.Is(err, results.ErrForgotten) {
				return
			}
			d.node.Log.Warn("cannot begin the prompt pass yet", "run", run, "error", err)
		}
		if !clock.Sleep(ctx, dispatch.Tick) {
			return
		}
	}
}

func (d *Dispatcher) claim(ctx context.Context, keys []frame.Key) {
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	won, err := d.resultDB.Claim(ctx, keys)
	if err != nil {
		d.node.Log.Debug("claim failed", "frames", len(keys), "error", err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.table.Claimed(time.Now(), keys, won)
	d.stepSoon()
}

func (d *Dispatcher) commit(ctx context.Context, c dispatch.Commit) {
	sched.GrowStack()
	start := time.Now()
	outcome, err := d.copyAndCommit(ctx, c)
	if err != nil && ctx.Err() == nil {
		d.metrics.commitLog.Do(func() {
			d.node.Log.Warn("result not committed yet", "frame", c.Key.String(), "attempt", c.Attempt, "error", err)
		})
	} else {
		d.metrics.commitSeconds.Observe(time.Since(start).Seconds())
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.table.Committed(time.Now(), c, outcome)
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

// copyAndCommit has an attempt's output copied to a second machine, and then commits its result.
func (d *Dispatcher) copyAndCommit(ctx context.Context, c dispatch.Commit) (dispatch.Outcome, error) {
	r := results.Result{
		Key: c.Key, Attempt: c.Attempt, Site: d.node.Self.Location, Worker: c.Worker.Name(), ProgramID: c.ProgramID,
		Work: c.Work, Error: c.Error, Scope: c.Scope, Serial: serialOf(c), Annex: c.Annex, Used: c.Used,
	}
	closed := make(chan int64, 1)
	d.calls.Go(func() { closed <- d.site.Closed(ctx, d.lastInput(c.Lease)) })
	if c.State == work.Failed {
		r.Failed, r.Suspect = true, c.Suspect
	}
	object, err := d.copyObject(ctx, c)
	if err == nil && hasObject(c) && !c.Annex.Fits(object.Size) {
		err = attachment.ErrMalformed
	}
	if err != nil {
		return dispatch.NotCopied, err
	}
	r.Sum, r.Adler, r.Size = object.Sum, object.Adler, object.Size
	r.Closed = <-closed
	// An output outlives its worker. But once that is revoked, `butterfly redo` may have listed its results already.
	if heard, ok := c.Connection.(*wire.Connection); ok && !r.Failed {
		if err := d.node.Identity.Revocations.Check(heard.Credentials()...); err != nil {
			return dispatch.ShutOut, err
		}
	}

	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	won, err := d.resultDB.Commit(ctx, r)
	if errors.Is(err, results.ErrDistrusted) {
		return dispatch.ShutOut, err
	} else if err != nil {
		return dispatch.Undecided, err
	}
	d.metrics.committed(r, won)
	if won && r.Failed {
		d.node.Log.Warn("committed a frame's failure", "frame", c.Key.String(), "suspect", r.Suspect, "error", r.Error)
	}
	return dispatch.Decided, nil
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
	return d.site.CopyOutput(ctx, frame.Copy{Key: c.Key, Sum: c.Sum, Size: c.Size}, d.node.Config.Node(c.Store))
}
