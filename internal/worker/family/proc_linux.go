package family

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
)

// CheckProc fails unless /proc is that of this process's PID namespace. In any other, a child's number means something
// else, and a task whose processes still run or have failed would pass for a success.
func CheckProc() error {
	self, _ := os.Readlink("/proc/self") // it leads nowhere in the /proc of a namespace that does not contain this one
	text, _ := os.ReadFile("/proc/self/status")
	// NSpid has a number for each namespace, from that of /proc inward. They may be equal by chance.
	if self != strconv.Itoa(os.Getpid()) || strings.Contains(statusField(text, "NSpid"), "\t") {
		return errors.New("cannot follow a program's processes, since /proc is missing or belongs to another " +
			"PID namespace: mount one for this namespace, as `unshare --pid --fork --mount-proc` does")
	}
	return nil
}

// Members lists the processes that are left.
func (f *Family) Members() []int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.members()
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

// A mask is a set of signals.
type mask uint64

func (m mask) has(signal syscall.Signal) bool { return m>>(signal-1)&1 == 1 }

// A status is a part of /proc/PID/status.
type status struct {
	process, parent          int
	dead                     bool
	pending, caught, ignored mask
}

func statusOf(pid int) status {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // it may have gone
	field := func(name string) string { return statusField(text, name) }
	signals := func(name string) mask {
		set, _ := strconv.ParseUint(field(name), 16, 64) // the kernel wrote it
		return mask(set)
	}
	is := func(state string) bool { return strings.HasPrefix(field("State"), state) }
	process, _ := strconv.Atoi(field("Tgid"))
	parent, _ := strconv.Atoi(field("PPid"))
	return status{process, parent, is("Z"), signals("ShdPnd"), signals("SigCgt"), signals("SigIgn")}
}

func statusField(text []byte, name string) string {
	_, rest, _ := strings.Cut(string(text), "\n"+name+":\t")
	value, _, _ := strings.Cut(rest, "\n")
	return value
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
