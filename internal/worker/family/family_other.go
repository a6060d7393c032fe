//go:build !linux

package family

import (
	"os"
	"os/exec"
	"syscall"

	"github.com/halcyon-daq/butterfly/internal/worker/watch"
)

// New returns a family that has yet to Start.
func New() *Family { return &Family{} }

// Start starts the first process.
func (*Family) Start(cmd *exec.Cmd, _ bool) error { return cmd.Start() }

// Wait waits for the first process.
func (*Family) Wait(cmd *exec.Cmd) { _ = cmd.Wait() }

// Note does nothing here.
func (*Family) Note(watch.Event) {}

// Orphans knows of none here.
func (*Family) Orphans() (left int, busy bool, failure error) { return 0, false, nil }

// End cannot tell here that nothing is left.
func (*Family) End() (gone bool) { return false }

// Sweep does nothing here.
func Sweep() {}

// OpenFiles knows of none here.
func (*Family) OpenFiles() []string { return nil }

// Ignores cannot tell here.
func (*Family) Ignores(int, syscall.Signal) bool { return false }

// Writes cannot tell here.
func (*Family) Writes(*os.File) bool { return false }
