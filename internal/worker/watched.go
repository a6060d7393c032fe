package worker

import (
	"sync/atomic"
	"syscall"

	"github.com/halcyon-daq/butterfly/internal/worker/watch"
)

// The worker watches a program's processes (see package watch), and starts them with SIGINT ignored, since every shell
// and every Python script would otherwise seem to catch it. A few programs cannot work so, and show that as they run.
// Such a process is stopped, and its task is repeated by one that is started as it needs.

// habits are what a build's processes have shown of that.
type habits struct {
	interrupts  atomic.Bool // they send each other SIGINT
	unwatchable atomic.Bool // they hide from the worker, or need the privileges that a watched process cannot gain
}

var errStartedAmiss = &handBack{text: "it has to be started in another way"}

// note takes in what one of a program's processes is about to do.
func (p *process) note(e watch.Event) {
	switch {
	case e.Kind == watch.Inspects && p.space.work.NoteLook(e.Path):
		p.halt(e.Thread)
	case e.Kind == watch.Lists:
		p.space.work.NoteListing(e.Path)
	case e.Kind == watch.Writes:
		p.space.work.NoteWrite(e.Path)
	case e.Kind == watch.Interrupts && p.deaf:
		p.abandon(e.Thread, &p.build.interrupts)
	case e.Kind == watch.Unobservable, p.unconfined && e.Kind == watch.Begins && wasDeniedPrivileges(e.Thread):
		p.abandon(e.Thread, &p.build.unwatchable)
	default:
		p.family.Note(e)
	}
}

func (p *process) abandon(thread int, habit *atomic.Bool) {
	habit.Store(true)
	p.abandoned.Store(true)
	p.halt(thread)
}

// halt kills the program before a thread's call is carried out.
func (p *process) halt(thread int) {
	p.kill()
	_ = syscall.Kill(thread, syscall.SIGKILL) // in case it left its group
}
