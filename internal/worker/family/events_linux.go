package family

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/halcyon-daq/butterfly/internal/worker/memory"
	"github.com/halcyon-daq/butterfly/internal/worker/trace"
)

// maxHandlers bounds what is remembered of a resident program that starts process after process.
const maxHandlers = 1024

// Note takes in what one of the processes does, if the family is Watched.
func (f *Family) Note(e trace.Event) {
	if e.Kind == trace.Ends && e.Thread == f.first {
		f.reapFirst()
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	switch e.Kind {
	case trace.Starts:
		f.noteOutput(e.Thread)
		f.notePipes(e.Thread)
	case trace.Exits:
		f.peak = max(f.peak, memory.Peak(e.Thread))
		f.noteExit(e.Thread, e.Status)
	case trace.LosesReader:
		f.dismissed[f.processOf(e.Thread)] = true
	case trace.Ends:
		f.noteSpent(e.Thread)
		f.noteOrphans(e.Thread, f.reap())
		delete(f.aside, e.Thread)
		delete(f.outputs, e.Thread)
		delete(f.inputs, e.Thread)
		delete(f.dismissed, e.Thread)
		delete(f.substitutes, e.Thread)
		delete(f.present, e.Thread)
	case trace.Appears:
		if f.noteJob(e.Thread); isProcess(e.Thread) {
			f.living[e.Thread] = true
			f.noteSubstitute(e.Thread)
			f.noteInherited(e.Thread)
		}
	case trace.Dies:
		f.noteDeath(e.Thread, e.Signal)
	case trace.IsStopped:
		if !f.Ignores(e.Thread, e.Signal) {
			f.stoppedBy = e.Signal
		}
	case trace.Gets:
		f.stopped, f.dismissed[f.processOf(e.Thread)] = true, true
	default:
		f.noteHandling(e)
	}
}

// noteHandling takes in what MayHideAStop goes by. The caller holds mu.
func (f *Family) noteHandling(e trace.Event) {
	switch e.Kind {
	case trace.Connects:
		f.connects = true
	case trace.Catches:
		f.stopped = f.stopped || e.Signal == 0 // it takes signals without a handler, which a tracer does not see
		if len(f.handlers) < maxHandlers {
			f.handlers[handler{f.processOf(e.Thread), e.Signal}] = true
		}
	case trace.Uncatches:
		delete(f.handlers, handler{f.processOf(e.Thread), e.Signal})
	}
}

// noteJob passes over what a process in a shell's background starts, such as a wrapper's monitor.
// That process is a job itself, and cannot be the one that reads the frames. The caller holds mu.
func (f *Family) noteJob(thread int) {
	if f.began == nil || !f.began() {
		return
	}
	s := statusOf(thread)
	if s.process == thread {
		s.process = s.parent
	}
	if input, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/0", s.process)); input != os.DevNull {
		f.present[thread] = true
	}
}

// LeftChild reports whether one of the present task's Jobs is a process. Behind a relay, as in `cat | reco`, the first
// task seems to have been read before the program has started. So a process for which its parent waits is no job then.
func (f *Family) LeftChild() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for thread := range f.present {
		if s := statusOf(thread); isProcess(thread) && !s.dead && (f.given > 1 || !waitsForChild(s.parent)) {
			return true
		}
	}
	return false
}

// isProcess reports whether a thread is the first of its process.
func isProcess(thread int) bool { return syscall.Tgkill(thread, thread, 0) == nil }

func waitsForChild(pid int) bool {
	call := -1
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", pid)) // it may have gone
	_, _ = fmt.Sscan(string(text), &call)                        // one that is running has no call
	return call == syscall.SYS_WAIT4 || call == syscall.SYS_WAITID
}

func (f *Family) processOf(thread int) int {
	if thread == f.first {
		return thread
	}
	return cmp.Or(statusOf(thread).process, thread)
}

// Ignores reports whether Linux would have dropped a signal, had the process not been watched.
// If /proc cannot be read, as when the worker has no descriptor left, any may be but Go's constant SIGURG.
func (f *Family) Ignores(pid int, signal syscall.Signal) bool {
	s, byDefault := statusOf(pid), []syscall.Signal{syscall.SIGCHLD, syscall.SIGURG, syscall.SIGWINCH, syscall.SIGCONT}
	if s.process == 0 {
		return signal != syscall.SIGURG || !f.isGo
	}
	f.isGo = f.isGo || s.caught.has(syscall.SIGURG)
	return s.ignored.has(signal) || !s.caught.has(signal) && slices.Contains(byDefault, signal)
}

// noteOutput looks where a process's standard output leads. The caller holds mu.
func (f *Family) noteOutput(pid int) {
	if pid == f.first {
		return
	}
	if aside, known := f.leadsAside(pid); known {
		f.aside[pid] = aside
	}
}

func (f *Family) leadsAside(pid int) (aside, known bool) {
	out, err := os.Stat(fmt.Sprintf("/proc/%d/fd/1", pid))
	return slices.ContainsFunc(f.Sinks, func(s os.FileInfo) bool { return os.SameFile(s, out) }), err == nil
}
