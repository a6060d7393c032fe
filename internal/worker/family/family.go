// Package family follows all the processes of a program: the first, and whatever that starts.
// It finds out whether they catch the signals of preemption, and how they end.
//
// Only Linux shows either. Elsewhere a Family knows nothing.
package family

import (
	"os"
	"sync"
	"syscall"
)

// A Family is a program's first process and its descendants.
type Family struct {
	// Tag is inherited by all of them, and by no other process. See Start.
	Tag   uint64
	first int
	// Watched says that Note is told all that they do.
	Watched   bool
	reapFirst func()
	reaped    chan struct{} // closed by reapFirst
	// Sinks are files that are not the output. A process whose standard output is one of them cannot fail the task.
	Sinks []os.FileInfo
	// Output is the standard output of a process for one task, as /proc names it, or empty. See HiddenFailure.
	Output string
	// Own are the directories that have the task's files and its program's.
	Own  []string
	isGo bool // one has had a handler for SIGURG; only for Ignores

	mu       sync.Mutex
	ended    bool
	handlers map[handler]bool // those that they have had for a signal of preemption
	outlived map[int]bool     // the orphans that the first process left running
	aside    map[int]bool     // those whose standard output was one of Sinks when they were last seen
	counters *os.File         // the first process's, until it has ended
	written  int64            // see Written
	failure  error
	stopped  bool // one has had a signal of preemption, or may have
	connects bool // one has connected to another process
	mishaps
	stages
	jobs
	usage
}

type handler struct {
	process int
	signal  syscall.Signal
}

// MayHideAStop reports whether the first process could exit with status 0 though preemption had cut the work short.
// The watch sees each signal that a handler gets. But a relay, such as srun or docker, has its work done elsewhere.
func (f *Family) MayHideAStop() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.stopped || f.connects && len(f.handlers) > 0
}

// Signal is the one that ended a process, or its child if it is a shell. Otherwise it is not above zero.
func Signal(status syscall.WaitStatus) syscall.Signal {
	if status.Signaled() {
		return status.Signal()
	}
	const byShell = 128 // a shell whose child died of a signal exits with this plus its number
	return syscall.Signal(status.ExitStatus() - byShell)
}
