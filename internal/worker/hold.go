package worker

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/model/preempt"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/worker/family"
)

// A program that gets SIGTERM may close its output early and exit with status 0. If the signal is seen to come from
// outside, that is no success: see checkEnd. Where it may have come unseen, a batch system sends it to the worker too,
// perhaps a little later. So the success of such a program is held for timing.StopNotice, and counts only if the
// worker has had no signal from the program's start until then.

// checkEnd takes what a task ended with, and the losses among its processes. It returns the task's error.
func (p *process) checkEnd(t *task, losses family.Losses, err error) error {
	if signal := p.family.StoppedBy(); signal != 0 {
		return fmt.Errorf("%w: signal: %s", errSignalled, signal)
	}
	if loss := losses.Err(len(t.made) > 0); err == nil && loss != nil {
		return p.explain(fmt.Errorf("%w: %w", errLostProcess, loss))
	}
	return err
}

var errLostProcess = errors.New("the program's output may not be whole")

// hearSignals counts the signals of preemption that the worker gets, until stop is called.
func (p *programs) hearSignals() (stop func()) {
	heard := make(chan os.Signal, 1)
	for _, s := range preempt.Signals {
		if !signal.Ignored(s) { // as under nohup, which programs are to inherit
			signal.Notify(heard, s)
		}
	}
	go func() {
		for s := range heard {
			p.signals.Add(1)
			p.log.Info("got a signal, so the tasks that are running will be done again", "signal", s.String())
		}
	}()
	return func() {
		signal.Stop(heard)
		close(heard)
	}
}

// mayHideAStop reports whether a process could seem to succeed after it was told to stop.
func (p *process) mayHideAStop() bool { return !p.watched || p.family.MayHideAStop() }

// toldToStop reports whether none of a process's outputs can be trusted any more.
func (p *programs) toldToStop(proc *process) bool {
	return p.signals.Load() != proc.signalsBefore || proc.family.StoppedBy() != 0
}

// hold returns what to report of an attempt that has finished, once that is known. Its slots are free meanwhile.
func (w *worker) hold(ctx context.Context, l *lease, finished work.Report) work.Report {
	if l.madeBy == nil {
		return finished
	}
	if l.madeBy.mayHideAStop() {
		w.report(l, work.Report{Lease: finished.Lease, State: work.Running, Held: true})
		clock.Sleep(ctx, timing.StopNotice)
	}
	if w.programs.toldToStop(l.madeBy) {
		return ended(finished.Lease, "", fmt.Errorf("%w: it came to the worker, or as the task ended", errSignalled))
	}
	return finished
}
