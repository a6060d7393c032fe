package worker

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
)

// A program's `timeout` bounds the work on one task. The time in which a resident or shared process loads does not
// count. That may take as long as the cluster's `deadline`, after which a keeper would stop the attempt anyway.

var errTimeout = errors.New("the program was stopped at its timeout")

// A taskTimer stops a task.
type taskTimer struct {
	*time.Timer
	forWork, forLoading time.Duration
	stoppedLoading      bool
}

// runInTime is run, within the program's timeout if it has one.
func (p *programs) runInTime(ctx context.Context, name string, t *task) ([]byte, error) {
	timeout := p.installationFor(t, name).spec.Timeout
	if timeout == 0 {
		return p.run(ctx, name, t)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stop := time.AfterFunc(timeout, func() { cancel(errTimeout) })
	t.timer = &taskTimer{Timer: stop, forWork: timeout, forLoading: max(p.deadline(), timeout)}
	defer t.timer.Stop()
	output, err := p.run(ctx, name, t)
	if err == nil || !errors.Is(context.Cause(ctx), errTimeout) {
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
