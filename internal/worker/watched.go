package worker

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/worker/handover"
	"github.com/halcyon-daq/butterfly/internal/worker/trace"
)

// The worker watches a program's signals and exits, unless the program is declared `unwatched`: see package trace.
// What it sees can only void or fail a task.

// habits are what a build's processes have shown.
type habits struct {
	readsSignals atomic.Bool  // from a descriptor, so that the watch must stop each read
	leavesFiles  atomic.Bool  // see awaitThreads
	hasSetup     atomic.Bool  // of a shared program: see greet
	patience     atomic.Int32 // see checkWear
}

// errDisturbed has a task run again at once, up to maxTries times.
var errDisturbed = &handBack{work.LargeDir, "the program was disturbed"}

func disturbed(why string) error { return fmt.Errorf("%w: %s", errDisturbed, why) }

const addUnwatched = "add `unwatched: true` to the program, which accepts that a killed stage may go unnoticed"

func unwatchable(why string) error {
	return &handBack{work.LargeDir, "the worker cannot watch the program, since " + why + ": " + addUnwatched}
}

var errSeeks = errors.New(
	"the program seeks in its standard output, which is a pipe: have it write to $BUTTERFLY_OUTPUT",
)

// note takes in what one of a program's processes does.
func (p *process) note(e trace.Event) {
	switch p.family.Note(e); e.Kind {
	case trace.Forwards:
		p.forwards.Store(true)
	case trace.Seeks:
		if p.seeksInOutput(e) {
			p.abandon(errSeeks)
		}
	case trace.Queues:
		if p.build.readsSignals.Store(true); !p.watchesReads {
			p.void(disturbed("it reads signals from a descriptor, so its reads are watched from now on"))
		}
	case trace.Wakes:
		if p.family.Ignores(e.Thread, e.Signal) {
			p.abandon(disturbed(fmt.Sprintf("the ignored signal %q cut a call short; if that recurs, %s",
				e.Signal, addUnwatched)))
		}
	case trace.Starts:
		p.noteEarlierWrites(e.Thread)
		if p.unconfined && wasDeniedPrivileges(e.Thread) {
			p.abandon(unwatchable("it needs a setuid helper"))
		}
	case trace.Unobservable:
		p.abandon(unwatchable("it hides its memory, has 32-bit calls, or is a debugger"))
	}
}

// seeksInOutput reports whether a seek is in the task's output, and would have changed it had that been a file.
// Before the first byte, a seek that does not go forward only asks whether it is a file, as zip's to -1 does.
func (p *process) seeksInOutput(e trace.Event) bool {
	if e.Offset <= 0 && unread(p.stdout) == 0 && !p.hasPrinted.Load() {
		return false
	}
	// Its name is read, since to ask the file could hang with its mount.
	name, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", e.Thread, e.Descriptor))
	return name == p.family.Output
}

// tookFrame is told when a process has given its output for a frame.
func (p *process) tookFrame(frame *handover.Delivery) {
	if p.watched && !p.forwards.Load() {
		frame.Copied()
	}
}

// void gives a process's tasks an error. It runs on, since it may hold a lock.
func (p *process) void(why error) { p.abandoned.CompareAndSwap(nil, &why) }

// abandon is void, and kills the program before any thread that is being watched goes on.
func (p *process) abandon(why error) {
	p.void(why)
	p.family.Kill()
}
