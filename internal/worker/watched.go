package worker

import (
	"fmt"
	"sync/atomic"

	"github.com/halcyon-daq/butterfly/internal/worker/handover"
	"github.com/halcyon-daq/butterfly/internal/worker/watch"
)

// The worker watches a program's processes: see package watch. A few programs cannot work so, and show that as they
// run. Such a process is stopped, and its task is repeated by one that is not watched.

// maxDisturbed is how many of a build's processes in a row the watch may disturb, before it is given up.
const maxDisturbed = 3

// habits are what a build's processes have shown of that.
type habits struct {
	disturbed atomic.Int32
	inputHabits
	outputHabits
	readsSignals, leavesDaemon atomic.Bool // see extras and awaitLateFiles
	// A resident program leavesFiles once it has left one. One that writesLate gets a new process for each task.
	leavesFiles, writesLate atomic.Bool
	mostFiles               atomic.Int32 // see checkCount
	patience                atomic.Int32 // see checkWear
}

func (h *habits) watchable() bool { return h.disturbed.Load() < maxDisturbed }

func (h *habits) noteUndisturbed() {
	if n := h.disturbed.Load(); 0 < n && n < maxDisturbed {
		h.disturbed.CompareAndSwap(n, 0)
	}
}

var errDisturbed = &handBack{text: "it may not have worked as it would have by hand"}

// extras says what the watch must tell of a process.
func (p *process) extras() watch.Extras {
	needs, piped := p.view.Needs(), p.input.isPipe()
	needs.Reads = needs.Reads || p.scratch.noexec || piped
	needs.Seeks, needs.Signals = p.pipesOutput || piped, p.build.readsSignals.Load()
	if needs.Tells = !p.build.reopensOutput.Load(); piped {
		needs.Input, needs.InputLeft = p.input.File, p.input.left
	}
	return needs
}

// note takes in what one of a program's processes does.
func (p *process) note(e watch.Event) {
	if p.input.isPipe() {
		p.notePipedInput(e)
	}
	switch p.family.Note(e); e.Kind {
	case watch.Uses:
		if e.Use >= watch.Empties {
			p.noteRoom(false)
		}
		p.prepareFor(e)
	case watch.Seeks, watch.Truncates:
		p.noteSeek(e)
	case watch.Tells:
		p.tellPosition(e)
	case watch.Forwards:
		p.forwards.Store(true)
	case watch.Frees:
		p.noteRoom(false)
	default:
		p.noteDisturbance(e)
	}
}

// noteDisturbance takes in what shows that a process is not watched as it should be.
func (p *process) noteDisturbance(e watch.Event) {
	switch e.Kind {
	case watch.Queues:
		if p.build.readsSignals.Store(true); !p.needs.Signals {
			p.void(disturbed("it reads signals from a descriptor, so its reads are watched from now on"))
		}
	case watch.Wakes:
		if p.family.Ignores(e.Thread, e.Signal) {
			p.abandon(disturbed("an ignored signal cut a call short: "+e.Signal.String()), 1)
		}
	case watch.Starts:
		if p.unconfined && wasDeniedPrivileges(e.Thread) {
			p.abandon(disturbed("it needs a setuid helper"), maxDisturbed)
		}
	case watch.Unobservable:
		p.abandon(disturbed("it hides its memory, has 32-bit calls, or is a debugger"), maxDisturbed)
	}
}

func disturbed(why string) error { return fmt.Errorf("%w: %s", errDisturbed, why) }

// tookFrame is told when a process has given its output for a frame.
func (p *process) tookFrame(frame *handover.Delivery) {
	if p.watched && !p.forwards.Load() {
		frame.Copied()
	}
}

// prepareFor tells the process's view of a path that it is about to use. If that is on a mount that hangs, the process
// waits as it would have, and can still be killed.
func (p *process) prepareFor(e watch.Event) {
	heeded, mayNotRun := p.view.Heeds(e), e.Runs && p.noexec
	if !heeded && !mayNotRun {
		return
	}
	answer := make(chan error, 1)
	go func() {
		var err error
		if heeded {
			err = p.view.Note(e)
		}
		if mayNotRun && p.noteRun(e.Path) {
			err = p.errNoexec(e.Path)
		}
		answer <- err
	}()
	select {
	case err := <-answer:
		if err != nil {
			p.abandon(fmt.Errorf("%w: %w", errEnvironment, err), 0)
		}
	case <-p.doomed.Done():
	}
}

// void has a process's tasks repeated. It runs on, since it may hold a lock.
func (p *process) void(why error) { p.abandoned.CompareAndSwap(nil, &why) }

// abandon kills the program before any thread that is being watched goes on, and voids its tasks.
func (p *process) abandon(why error, disturbance int32) {
	if p.abandoned.CompareAndSwap(nil, &why) {
		p.build.disturbed.Add(disturbance)
	}
	p.family.Kill()
}
