package rig

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A process is one life of a node.
type process struct {
	pid   int
	ended chan struct{}

	mu       sync.Mutex
	reaped   bool      // after which pid may be another's
	expected bool      // a fault is ending it
	stopped  time.Time // when it ended by itself, if it did
	usage    Usage
}

// isolated makes a process the first of a PID namespace, so that all that it
// starts dies with it, as on a machine that went away; and it dies with us.
func isolated() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID, Pdeathsig: unix.SIGKILL, Setsid: true}
}

// watch follows a command that has started, and reports an end that no fault asked for.
func watch(cmd *exec.Cmd, crashed func(error)) *process {
	p := &process{pid: cmd.Process.Pid, ended: make(chan struct{})}
	go func() {
		defer close(p.ended)
		// Wait without reaping, so that its CPU time can still be read.
		for errors.Is(unix.Waitid(unix.P_PID, p.pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
			continue
		}
		p.measure()
		p.mu.Lock()
		p.reaped = true
		expected := p.expected
		if !expected {
			p.stopped = time.Now()
		}
		p.mu.Unlock()
		_ = cmd.Wait() // the state says the same
		if !expected {
			crashed(errors.New(cmd.ProcessState.String()))
		}
	}()
	return p
}

func (p *process) running() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.reaped
}

// stoppedSince reports whether the process has ended by itself, after a moment.
func (p *process) stoppedSince(t time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.stopped.After(t)
}

// measure reads /proc, because wait's own figures include a process's children,
// and for memory even its parent.
func (p *process) measure() Usage {
	p.mu.Lock()
	defer p.mu.Unlock()
	proc, err := procfs.NewProc(p.pid)
	if p.reaped || err != nil {
		return p.usage
	}
	if stat, err := proc.Stat(); err == nil {
		p.usage.CPU = time.Duration(stat.CPUTime() * float64(time.Second))
	}
	if status, err := proc.NewStatus(); err == nil {
		p.usage.PeakRSS = max(p.usage.PeakRSS, int64(status.VmHWM))
	}
	return p.usage
}

// end sends a signal that may end the process, which is then no crash.
func (p *process) end(signal unix.Signal) {
	p.measure()
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.reaped {
		p.expected = true
		_ = unix.Kill(p.pid, signal) // fails only if it has just ended
	}
}

// signalAll signals the process and all its descendants.
func (p *process) signalAll(signal unix.Signal) {
	p.visitFamily(func(pid int) { _ = unix.Kill(pid, signal) })
}

// visitFamily calls visit once with the process, and once with each of its descendants.
func (p *process) visitFamily(visit func(pid int)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.reaped {
		return
	}
	// A child may be born during its parent's visit, so look again until nothing is new.
	visited := map[int]bool{}
	for before := -1; len(visited) > before; {
		before = len(visited)
		for family := []int{p.pid}; len(family) > 0; family = family[1:] {
			if pid := family[0]; !visited[pid] {
				visited[pid] = true
				visit(pid)
			}
			family = append(family, children(family[0])...)
		}
	}
}

func children(pid int) []int {
	var pids []int
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		text, _ := os.ReadFile(list) // a thread that has ended has none
		for _, field := range strings.Fields(string(text)) {
			if child, err := strconv.Atoi(field); err == nil {
				pids = append(pids, child)
			}
		}
	}
	return pids
}
