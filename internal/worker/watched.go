package worker

import (
	"os"
	"sync/atomic"
	"time"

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
	// seeksOutput says that standard output must be a file. Otherwise it is a pipe, which bounds what a program
	// can write, and loses nothing when that opens /dev/stdout anew.
	seeksOutput atomic.Bool
	// A resident program leavesFiles once it has left one. One that writesLate gets a new process for each task.
	leavesFiles, writesLate atomic.Bool
	patience                atomic.Int32 // see checkWear
}

func (h *habits) watchable() bool { return h.disturbed.Load() < maxDisturbed }

func (h *habits) noteUndisturbed() {
	if n := h.disturbed.Load(); 0 < n && n < maxDisturbed {
		h.disturbed.CompareAndSwap(n, 0)
	}
}

var errDisturbed = &handBack{text: "it may not have worked as it would have by hand"}

// note takes in what one of a program's processes does.
func (p *process) note(e watch.Event) {
	switch p.family.Note(e); e.Kind {
	case watch.Inspects:
		if p.space.work.MayBeAStandIn(e.Path) {
			p.lookUp(e, p.space.work.NoteLook)
		}
	case watch.Lists:
		p.lookUp(e, func(path string) bool { p.space.work.NoteListing(path); return false })
	case watch.Writes:
		p.lookUp(e, func(path string) bool { p.space.work.NoteWrite(path); return false })
	case watch.Runs:
		p.lookUp(e, p.noteRun)
	case watch.Seeks:
		if p.isOutputPipe(e.Path) {
			p.build.seeksOutput.Store(true)
			p.abandon(e, 0)
		}
	case watch.Forwards:
		p.forwards.Store(true)
	case watch.Wakes:
		if p.family.Ignores(e.Thread, e.Signal) {
			p.abandon(e, 1)
		}
	case watch.Starts:
		if p.unconfined && wasDeniedPrivileges(e.Thread) {
			p.abandon(e, maxDisturbed)
		}
	case watch.Unobservable:
		p.abandon(e, maxDisturbed)
	}
}

// isOutputPipe reports whether a path leads to a pipe that stands for the file to which a trial by hand would write.
func (p *process) isOutputPipe(path string) bool {
	if !p.printsOutput {
		return false
	}
	ours, _ := p.stdout.Stat()
	theirs, err := os.Stat(path)
	return err == nil && os.SameFile(ours, theirs)
}

// tookFrame is told when a process has given its output for a frame.
func (p *process) tookFrame(frame *handover.Delivery) {
	if p.watched && !p.forwards.Load() {
		frame.Copied()
	}
}

// lookUp follows an event's path, and halts the program if it is told to. The path may be on a FUSE filesystem whose
// server is one of the program's own processes, and that may be waiting for the worker.
func (p *process) lookUp(e watch.Event, mustHalt func(path string) bool) {
	const deadlockedAfter = 10 * time.Second
	answer := make(chan bool, 1)
	go func() { answer <- mustHalt(e.Path) }()
	select {
	case halt := <-answer:
		if halt {
			p.family.Kill()
		}
	case <-time.After(deadlockedAfter):
		p.abandon(e, 1)
	}
}

func (p *process) abandon(e watch.Event, weight int32) {
	if p.abandoned.CompareAndSwap(nil, &e) {
		p.build.disturbed.Add(weight)
	}
	p.family.Kill()
}

func whyAbandoned(at watch.Event) string {
	switch at.Kind {
	case watch.Wakes:
		return "an ignored signal cut a call short: " + at.Signal.String()
	case watch.Seeks:
		return "it seeks in its standard output, which is a file from now on"
	case watch.Starts:
		return "it needs a setuid helper"
	case watch.Unobservable:
		return "it hides its memory, has 32-bit calls, or is a debugger"
	}
	return "the worker could not look up " + at.Path
}
