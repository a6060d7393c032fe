package worker

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
)

// A program's `timeout` bounds the work on one task. The time in which a resident or shared process loads does not
// count. That may take as long as the cluster's `deadline`, after which a keeper would stop the attempt anyway.
// Nor does the time in which the watch holds the process up.

var errTimeout = errors.New("the program was stopped at its timeout")

// A taskTimer stops a task.
type taskTimer struct {
	*time.Timer
	forWork, forLoading time.Duration
	stoppedLoading      bool
	// held gives the time for which the watch has held up the task's process. extended is what has been added for that.
	held     atomic.Pointer[func() time.Duration]
	extended atomic.Int64
}

// maxExtension, in timeouts, bounds what is added. A program that loops on a watched call would never meet its own.
const maxExtension = 9

var errSlowed = unwatchable("it stops for the watch so often that it has taken ten times its timeout")

// discountWatch is called when a task is given to a process.
func (t *task) discountWatch(p *process) {
	if t.timer != nil {
		before := p.held.Total() - time.Duration(t.timer.extended.Load())
		t.timer.held.Store(new(func() time.Duration { return p.held.Total() - before }))
	}
}

// expire stops the task, unless the watch owes it some time.
func (t *taskTimer) expire(stop context.CancelCauseFunc) {
	owed, extended := time.Duration(0), time.Duration(t.extended.Load())
	if held := t.held.Load(); held != nil {
		owed = (*held)() - extended
	}
	switch left := maxExtension*t.forWork - extended; {
	case owed <= 0:
		stop(errTimeout)
	case left <= 0:
		stop(errSlowed)
	default:
		t.extended.Add(int64(min(owed, left)))
		t.Reset(min(owed, left))
	}
}

// runInTime is run, within the program's timeout if it has one.
func (p *programs) runInTime(ctx context.Context, name string, t *task) ([]byte, error) {
	timeout := p.installationFor(t, name).spec.Timeout
	if timeout == 0 {
		return p.run(ctx, name, t)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := &taskTimer{forWork: timeout, forLoading: max(p.deadline(), timeout)}
	timer.Timer, t.timer = time.AfterFunc(math.MaxInt64, func() { timer.expire(cancel) }), timer
	timer.Reset(timeout) // only now, since expire uses the Timer
	defer t.timer.Stop()
	output, err := p.run(ctx, name, t)
	if err != nil && errors.Is(context.Cause(ctx), errSlowed) {
		return nil, errSlowed
	} else if err == nil || !errors.Is(context.Cause(ctx), errTimeout) {
		return output, err
	}
	why := fmt.Errorf("%w of %s", errTimeout, timeout)
	if t.timer.stoppedLoading {
		why = fmt.Errorf("%w for loading, since it had read no task after %s", errTimeout, t.timer.forLoading)
	}
	return nil, fmt.Errorf("%w: %v", why, err) //nolint:errorlint // however it then died, this is a failure
}

// whileLoading calls a function that waits for a process to load. The task's timeout then begins anew.
func (t *task) whileLoading(wait func()) {
	if t.timer != nil && t.timer.Stop() {
		t.timer.Reset(t.timer.forLoading)
		defer func() { t.timer.stoppedLoading = !t.timer.Reset(t.timer.forWork) }()
	}
	wait()
}

// awaitLoading is whileLoading for a signal. It reports false if ctx ends first.
func (t *task) awaitLoading(ctx context.Context, signal chan struct{}) bool {
	if !clock.Signalled(signal) {
		t.whileLoading(func() { clock.Await(ctx, signal) })
	}
	return clock.Signalled(signal)
}
