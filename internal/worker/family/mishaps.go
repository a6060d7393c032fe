package family

import (
	"cmp"
	"os"
	"slices"
	"syscall"
)

// mishaps are what has befallen a family that is Watched, and what its exit status or its answer may hide.
type mishaps struct {
	stoppedBy syscall.Signal
	all       Losses
	tasks     []*Losses
	doomed    bool
	orphans   map[int][]*Losses // those that live, with the tasks that have left them
	began     func() bool       // see TaskBegins
}

// Losses are the deaths among some processes, of a crash or from outside.
type Losses struct {
	// socket, if set, limits them to the descendants of the processes that have it open.
	socket os.FileInfo
	// grave is the first, but for the crash of one whose standard output was among the Sinks. That is aside.
	grave, aside error
}

// Err says why a task that seems to have succeeded has not. Any process may have been writing one of its files.
func (l Losses) Err(hasFiles bool) error {
	if hasFiles {
		return cmp.Or(l.grave, l.aside)
	}
	return l.grave
}

// StoppedBy is a signal of preemption that one of the processes has had from outside, or zero.
func (f *Family) StoppedBy() syscall.Signal {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.stoppedBy
}

// Losses are those of the whole family.
func (f *Family) Losses() Losses {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.all
}

// TakeLosses is Losses, and begins their count again.
func (f *Family) TakeLosses() (l Losses) {
	f.mu.Lock()
	defer f.mu.Unlock()
	l, f.all = f.all, Losses{}
	return l
}

// LossesBehind counts those of one of a shared program's tasks, until end is called. It is given the task's socket.
// It also gives that task's LeftJobs.
func (f *Family) LossesBehind(socket os.FileInfo) (leftJobs func() bool, end func() Losses) {
	own := &Losses{socket: socket}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.tasks = append(f.tasks, own)
	return func() bool { return f.hasOrphans(own) }, func() Losses {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.tasks = slices.DeleteFunc(f.tasks, func(other *Losses) bool { return other == own })
		return *own
	}
}

// TaskBegins says how to tell whether a resident program has read its next task.
func (f *Family) TaskBegins(began func() bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.began, f.given = began, f.given+1
	clear(f.present)
	for pid := range f.orphans {
		f.orphans[pid] = nil
	}
}

// LeftJobs reports whether a process still runs whose parent has ended during a resident program's present task.
// Nothing can wait for that one, so it is no pool's.
func (f *Family) LeftJobs() bool { return f.hasOrphans(&f.all) }

func (f *Family) hasOrphans(task *Losses) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, tasks := range f.orphans {
		if slices.Contains(tasks, task) {
			return true
		}
	}
	return false
}
