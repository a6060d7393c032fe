package worker

import (
	"sync/atomic"
	"syscall"

	"github.com/halcyon-daq/butterfly/internal/worker/family"
	"github.com/halcyon-daq/butterfly/internal/worker/watch"
)

// The worker watches a program's processes: see package watch. A few programs cannot work so, and show that as they
// run. Such a process is stopped, and its task is repeated by one that is not watched.

// maxDisturbed is how many of a build's processes in a row the watch may disturb, before it is given up.
const maxDisturbed = 3

// habits are what a build's processes have shown of that.
type habits struct{ disturbed atomic.Int32 }

func (h *habits) watchable() bool { return h.disturbed.Load() < maxDisturbed }

func (h *habits) noteUndisturbed() {
	if n := h.disturbed.Load(); 0 < n && n < maxDisturbed {
		h.disturbed.CompareAndSwap(n, 0)
	}
}

var errDisturbed = &handBack{text: "it may not have worked as it would have unwatched"}

// note takes in what one of a program's processes does.
func (p *process) note(e watch.Event) {
	switch p.family.Note(e); e.Kind {
	case watch.Inspects:
		if p.space.work.NoteLook(e.Path) {
			p.halt(e.Thread)
		}
	case watch.Lists:
		p.space.work.NoteListing(e.Path)
	case watch.Writes:
		p.space.work.NoteWrite(e.Path)
	case watch.WritesShort:
		if !family.Handles(e.Thread, e.Signal) && e.Signal == syscall.SIGCHLD { // unwatched, it would not have woken
			p.abandon(e.Thread, 1)
		}
	case watch.Starts:
		if p.unconfined && wasDeniedPrivileges(e.Thread) {
			p.abandon(e.Thread, maxDisturbed)
		}
	case watch.Unobservable:
		p.abandon(e.Thread, maxDisturbed)
	}
}

func (p *process) abandon(thread int, weight int32) {
	if !p.abandoned.Swap(true) {
		p.build.disturbed.Add(weight)
	}
	p.halt(thread)
}

// halt kills the program before a thread goes on.
func (p *process) halt(thread int) {
	p.kill()
	_ = syscall.Kill(thread, syscall.SIGKILL) // in case it left its group
}
