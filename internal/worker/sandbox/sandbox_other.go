//go:build !linux

package sandbox

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// New returns a sandbox of the kind None, and says why.
func New(...string) (*Sandbox, error) {
	return &Sandbox{Kind: None}, errors.New("only Linux can hide files from a program")
}

// KeepUnmountable does nothing here.
func (s *Sandbox) KeepUnmountable([]string) {}

// Confine only limits memory here. With no launcher, that takes a shell.
func (s *Sandbox) Confine(cmd *exec.Cmd, t Task) (admit func()) {
	if t.Memory > 0 {
		limit := fmt.Sprintf(`ulimit -d %d && exec "$@"`, t.Memory>>10)
		cmd.Path, cmd.Args = "/bin/sh", append([]string{"sh", "-c", limit, "sh"}, cmd.Args...)
	}
	return func() {}
}

// Hides reports that nothing is hidden here.
func (s *Sandbox) Hides(*os.File) bool { return false }

// OwnGroup starts a child in a process group of its own. Here it cannot be made to die with its parent.
func OwnGroup() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// CanOverlay is never so here.
func (*Sandbox) CanOverlay(string) bool { return false }

// HasMounts knows of none here.
func (*Sandbox) HasMounts(string) bool { return false }

// An Overlay does not exist here.
type Overlay struct{}

// Hold has nothing to hold here.
func Hold(*exec.Cmd, *Task) (*Overlay, error) { return &Overlay{}, nil }

// Forget does nothing here.
func (*Overlay) Forget() error { return nil }

// Close does nothing here.
func (*Overlay) Close() {}

// HidesBelow is never so here.
func (*Sandbox) HidesBelow(string) bool { return false }

// Protect does nothing here.
func (*Sandbox) Protect([]string, string) {}
