package family

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/model/preempt"
)

// The worker is a subreaper: a process whose parent exits becomes the worker's child, and so the worker learns its
// status. It must then tell whose it was. A process can leave its group and its session, and a dead one has no
// environment. But it still has its resource limits. So a family's tag is its soft RLIMIT_LOCKS, which Linux ignores.

var (
	// starting is held while a process starts, and by Sweep alone.
	starting sync.RWMutex
	families sync.Map // has those as keys that have started and not ended
	made     atomic.Uint64
)

// ownLimit makes this process a subreaper, and gives its RLIMIT_LOCKS.
var ownLimit = sync.OnceValue(func() (limit unix.Rlimit) {
	_ = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) // Linux has had both since 3.4
	_ = unix.Getrlimit(unix.RLIMIT_LOCKS, &limit)
	return limit
})

// New returns a family that has yet to Start.
func New() *Family {
	tag := aboveTags() - made.Add(1)
	return &Family{
		Tag: tag, handlers: map[handler]bool{}, jobs: jobs{present: map[int]bool{}},
		outlived: map[int]bool{}, aside: map[int]bool{}, reaped: make(chan struct{}),
		stages: stages{
			piped: map[string]bool{}, outputs: map[int]string{}, dismissed: map[int]bool{},
			substitutions: map[string]bool{}, substitutes: map[int]bool{}, inputs: map[int]input{},
		},
		mishaps: mishaps{orphans: map[int][]*Losses{}}, usage: usage{living: map[int]bool{}},
	}
}

// Start starts the first process, which must get a process group of its own, and set its soft RLIMIT_LOCKS to the Tag.
func (f *Family) Start(cmd *exec.Cmd) error {
	starting.RLock()
	defer starting.RUnlock()
	if err := cmd.Start(); err != nil {
		return err
	}
	f.first, f.reapFirst = cmd.Process.Pid, sync.OnceFunc(func() { f.wait(cmd) })
	f.counters, _ = os.Open(fmt.Sprintf("/proc/%d/io", f.first)) // later only root could; nil counts nothing
	f.living[f.first] = true
	families.Store(f, nil)
	return nil
}

// Wait waits for the first process, and sets its ProcessState.
func (f *Family) Wait(*exec.Cmd) {
	if !f.Watched {
		f.reapFirst()
	}
	<-f.reaped
}

func (f *Family) wait(cmd *exec.Cmd) {
	defer close(f.reaped)
	for unix.Waitid(unix.P_PID, f.first, nil, unix.WEXITED|unix.WNOWAIT, nil) == unix.EINTR {
	}
	f.mu.Lock()
	f.countWritten()
	f.counters.Close()
	f.noteSpent(f.first)
	_ = cmd.Wait() // ProcessState says more
	if state := cmd.ProcessState; !f.Watched && state != nil {
		f.spent = state.UserTime() + state.SystemTime() // with the children that it has waited for
	}
	f.ended = true
	f.mu.Unlock()
	_, _ = f.Orphans() // to note which of them outlive it
}

// adopted lists the children of the worker's main thread, to which Linux gives all orphans.
func adopted() []int { return readPIDs(fmt.Sprintf("/proc/self/task/%d/children", os.Getpid())) }

// has goes by the group only for a process that has no tag, since the number may have come to mean another program.
// The caller holds mu.
func (f *Family) has(pid int) bool {
	var limit unix.Rlimit
	if unix.Prlimit(pid, unix.RLIMIT_LOCKS, nil, &limit) == nil && aboveTags()-limit.Cur-1 < made.Load() {
		return limit.Cur == f.Tag
	}
	group, _ := unix.Getpgid(pid)
	return group == f.first && pid != f.first || pid == f.first && !f.ended
}

func aboveTags() uint64 { return min(ownLimit().Cur, 1<<62) }

// Kill kills all the processes, whatever their group or session. Their deaths are no losses.
func (f *Family) Kill() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.doomed = true
	members := f.members()
	if !f.ended {
		members = append(members, -f.first)
	}
	for _, pid := range members {
		_ = syscall.Kill(pid, syscall.SIGKILL) // it may have gone
	}
}

// Gone reports whether none of the processes is left.
func (f *Family) Gone() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.members()) == 0
}

// reap notes how orphans have ended, and lists those that have not. The caller holds mu.
func (f *Family) reap() (left []int) {
	for _, pid := range adopted() {
		if pid == f.first || !f.has(pid) {
			continue
		}
		name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid)) // it is there until it is reaped
		if status, reaped := reapIfDead(pid); reaped {
			if !foundNoMatch(name, status) {
				f.noteEnd(pid, status)
			}
			return f.reap() // it may have left orphans of its own since the list was read
		}
		left = append(left, pid)
	}
	return left
}

// reapIfDead looks first, since to wait for a child that lives could take one of its stops from package watch.
func reapIfDead(pid int) (status syscall.WaitStatus, _ bool) {
	if !statusOf(pid).dead {
		return 0, false
	}
	reaped, _ := syscall.Wait4(pid, &status, syscall.WNOHANG, nil)
	return status, reaped == pid
}

// noteEnd judges an orphan's status. Wrappers often kill a helper as they exit, such as a monitor, which is no failure.
func (f *Family) noteEnd(pid int, status syscall.WaitStatus) {
	switch signal := Signal(status); {
	case slices.Contains(preempt.Signals, os.Signal(signal)):
		f.stopped = true
	case status == 0, signal == syscall.SIGPIPE, signal == syscall.SIGKILL && !f.outlived[pid]:
	case status.Signaled():
		f.failure = cmp.Or(f.failure, fmt.Errorf("signal: %s", signal))
	default:
		f.failure = cmp.Or(f.failure, fmt.Errorf("exit status %d", status.ExitStatus()))
	}
}

// Orphans is for when the first process has exited. It names one that is left, and says how one failed, if any has.
func (f *Family) Orphans() (left string, failure error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, pid := range f.reap() {
		if !statusOf(pid).pending.has(syscall.SIGKILL) {
			f.outlived[pid] = true
		}
		name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid)) // it is there until it is reaped
		left = cmp.Or(string(bytes.TrimSpace(name)), "unnamed")
	}
	return left, f.failure
}

// End leaves what remains of the family to Sweep. It is called after Wait.
func (f *Family) End() { families.Delete(f) }

// Sweep reaps the dead orphans of families that have ended.
func Sweep() {
	strays := slices.DeleteFunc(adopted(), isAwaited)
	if len(strays) == 0 {
		return
	}
	starting.Lock() // one may be a first process that is not listed yet
	defer starting.Unlock()
	for _, pid := range slices.DeleteFunc(strays, isAwaited) {
		reapIfDead(pid) // nobody is left to tell
	}
}

// isAwaited reports whether something else will reap a child: its family, or whatever started it if it is no program.
func isAwaited(pid int) bool {
	for key := range families.Range {
		f := key.(*Family)
		f.mu.Lock()
		has := f.has(pid)
		if f.mu.Unlock(); has {
			return true
		}
	}
	group, err := unix.Getpgid(pid)
	return err != nil || group == unix.Getpgrp()
}
