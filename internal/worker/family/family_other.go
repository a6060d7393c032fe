//go:build !linux

package family

import (
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/halcyon-daq/butterfly/internal/worker/trace"
)

// New returns a family that has yet to Start.
func New() *Family { return &Family{} }

// Start starts the first process.
func (f *Family) Start(cmd *exec.Cmd) error {
	err := cmd.Start()
	if err == nil {
		f.first = cmd.Process.Pid
	}
	return err
}

// Wait waits for the first process.
func (*Family) Wait(cmd *exec.Cmd) { _ = cmd.Wait() }

// Note does nothing here.
func (*Family) Note(trace.Event) {}

// Orphans knows only of the first process's group here, and nothing of how its members end.
func (f *Family) Orphans() (left string, failure error) {
	if syscall.Kill(-f.first, 0) == nil {
		return "in its process group", nil
	}
	return "", nil
}

type (
	stages struct{}
	usage  struct{}
)

// TakeUsage is not known here.
func (*Family) TakeUsage() (cpu time.Duration, peak int64) { return 0, 0 }

// MeasurePeak does nothing here.
func (*Family) MeasurePeak() {}

// HiddenFailure knows of none here.
func (*Family) HiddenFailure() error { return nil }

// Kill kills only the first process's group here.
func (f *Family) Kill() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.doomed { // once only: when the group is gone, its number may come to mean another
		f.doomed = true
		_ = syscall.Kill(-f.first, syscall.SIGKILL) // it may have gone
	}
}

// End does nothing here.
func (*Family) End() {}

// Sweep does nothing here.
func Sweep() {}

// Ignores cannot tell here.
func (*Family) Ignores(int, syscall.Signal) bool { return false }

// Writes cannot tell here.
func (*Family) Writes(*os.File) bool { return false }

// Gone knows of none that is left here.
func (*Family) Gone() bool { return true }

// Written is not known here.
func (*Family) Written() int64 { return 0 }

// LeftChild is never known here.
func (*Family) LeftChild() bool { return false }

// Members are not known here.
func (*Family) Members() []int { return nil }

// CheckProc has nothing to check here.
func CheckProc() error { return nil }
