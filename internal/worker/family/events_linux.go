package family

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/halcyon-daq/butterfly/internal/worker/watch"
)

// maxHandlers bounds what is remembered of a resident program that starts process after process.
const maxHandlers = 1024

// Note takes in what one of the processes is about to do.
func (f *Family) Note(e watch.Event) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch e.Kind {
	case watch.Begins:
		f.follow(e.Thread)
		f.noteOutput(e.Thread)
	case watch.Waits:
		f.noteDeaths()
		for _, child := range childrenOf(e.Thread) {
			f.follow(child)
		}
		f.noteOutput(e.Thread)
	case watch.Catches:
		if len(f.handlers) < maxHandlers && (e.Signal != syscall.SIGINT || !isBashThatCannotTrap(e.Thread)) {
			f.handlers[handler{e.Thread, e.Signal}] = true
		}
	case watch.Uncatches:
		f.follow(e.Thread) // it has no C library to say that it Begins
		delete(f.handlers, handler{e.Thread, e.Signal})
	}
}

// isBashThatCannotTrap recognises the handler for SIGINT that bash installs for an instant whenever it waits.
// A shell that was started with a signal ignored lets no script catch it.
func isBashThatCannotTrap(pid int) bool {
	file, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid)) // in doubt, it is not
	return strings.HasSuffix(file, "/bash") && statusOf(pid).ignored.has(syscall.SIGINT)
}

// noteOutput looks where a process's standard output leads. The caller holds mu.
func (f *Family) noteOutput(pid int) {
	if _, followed := f.followed[pid]; !followed {
		return
	}
	if out, err := os.Stat(fmt.Sprintf("/proc/%d/fd/1", pid)); err == nil {
		f.aside[pid] = slices.ContainsFunc(f.Sinks, func(s os.FileInfo) bool { return os.SameFile(s, out) })
	}
}
