package family

import (
	"fmt"
	"maps"
	"math/bits"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/halcyon-daq/butterfly/internal/preempt"
)

// python matches the interpreters that have a handler for SIGINT whatever their script does.
var python = regexp.MustCompile(`(python|pypy)[^/]*$`)

// Look notes what the processes catch, and where they write. The kernel gives no notice, so it is called often.
func (f *Family) Look() {
	f.mu.Lock()
	defer f.mu.Unlock()
	members := f.members()
	maps.DeleteFunc(f.aside, func(pid int, _ bool) bool { return syscall.Kill(pid, 0) == syscall.ESRCH })
	f.noteDeaths()
	for _, pid := range members {
		f.follow(pid)
		f.noteHandlers(pid, statusOf(pid))
		if out, err := os.Stat(fmt.Sprintf("/proc/%d/fd/1", pid)); err == nil {
			f.aside[pid] = slices.ContainsFunc(f.Sinks, func(s os.FileInfo) bool { return os.SameFile(s, out) })
		}
	}
}

// members lists the processes that are left. The caller holds mu.
func (f *Family) members() []int {
	pids := f.reap()
	if !f.ended {
		pids = append(pids, f.first)
	}
	for i := 0; i < len(pids); i++ {
		pids = append(pids, childrenOf(pids[i])...)
	}
	return pids
}

// noteHandlers takes in one process's signals. The caller holds mu.
func (f *Family) noteHandlers(pid int, s status) {
	if !s.found || s.mayBeStartingGo() {
		return
	}
	delete(f.mayCatch, pid)
	for _, each := range preempt.Signals {
		signal := each.(syscall.Signal)
		switch {
		case s.caught.has(signal) && s.caught.isBlanket():
			// Go's runtime begins so, in the sandbox's launcher too, and preempt.Uncatch may be still to come.
			f.mayCatch[pid] = true
		case s.caught.has(signal) && signal != syscall.SIGINT:
			f.catches = true
		case s.caught.has(syscall.SIGCHLD):
			// A shell catches SIGINT whatever its script does, and blocks signals around each fork.
		case s.caught.has(signal):
			f.catches = f.catches || askedForInterrupt(pid)
		case s.blocked.has(signal) && !s.blocked.isBlanket():
			// It may take the signal with sigwait or signalfd.
			f.mayCatch[pid] = true
		}
	}
}

func askedForInterrupt(pid int) bool {
	file, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid))
	// It may have called exec since its status was read.
	return err == nil && !python.MatchString(file) && statusOf(pid).caught.has(syscall.SIGINT)
}

// A mask is a set of signals.
type mask uint64

func (m mask) has(signal syscall.Signal) bool { return m>>(signal-1)&1 == 1 }

// isBlanket recognises a mask that was made of all signals, by two that no program would choose together.
func (m mask) isBlanket() bool { return m.has(syscall.SIGURG) && m.has(syscall.SIGPWR) }

// A status is a part of /proc/PID/status.
type status struct {
	found, asleep, running            bool
	pending, blocked, caught, ignored mask
}

// mayBeStartingGo recognises Go's runtime half way through installing its handlers, which it does in order.
func (s status) mayBeStartingGo() bool {
	const passedOver = 1<<(syscall.SIGKILL-1) | 0b11111<<(syscall.SIGCONT-1) // the five are for job control
	upToLast := mask(1)<<bits.Len64(uint64(s.caught)) - 1
	return s.running && s.caught != 0 && !s.caught.isBlanket() && (s.caught|s.ignored|passedOver)&upToLast == upToLast
}

func statusOf(pid int) status {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	field := func(name string) string {
		_, rest, _ := strings.Cut(string(text), "\n"+name+":\t")
		value, _, _ := strings.Cut(rest, "\n")
		return value
	}
	signals := func(name string) mask {
		set, _ := strconv.ParseUint(field(name), 16, 64) // the kernel wrote it
		return mask(set)
	}
	return status{
		found:   err == nil && field("Threads") != "0", // one that is being reaped shows no signals
		asleep:  strings.HasPrefix(field("State"), "S"),
		running: strings.ContainsAny(field("State"), "RD"), ignored: signals("SigIgn"),
		pending: signals("ShdPnd"), blocked: signals("SigBlk"), caught: signals("SigCgt"),
	}
}

func childrenOf(pid int) (children []int) {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // it may have gone
	for _, thread := range threads {
		children = append(children, readPIDs(fmt.Sprintf("/proc/%d/task/%s/children", pid, thread.Name()))...)
	}
	return children
}

func readPIDs(path string) (pids []int) {
	list, _ := os.ReadFile(path) // its process may have gone
	for word := range strings.FieldsSeq(string(list)) {
		if pid, err := strconv.Atoi(word); err == nil {
			pids = append(pids, pid)
		}
	}
	return pids
}
