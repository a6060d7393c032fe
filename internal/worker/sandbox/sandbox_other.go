//go:build !linux

package sandbox

import (
	"errors"
	"os/exec"
	"syscall"
)

// New returns a sandbox of the kind None, and says why.
func New(...string) (*Sandbox, error) {
	return &Sandbox{Kind: None}, errors.New("only Linux can hide files from a program")
}

// KeepUnmountable does nothing here.
func (s *Sandbox) KeepUnmountable([]string) {}

// Confine does nothing here.
func (s *Sandbox) Confine(*exec.Cmd, Task) (admit func()) { return func() {} }

// Hides reports that nothing is hidden here.
func (s *Sandbox) Hides() func(path string) bool { return func(string) bool { return false } }

// OwnGroup starts a child in a process group of its own. Here it cannot be made to die with its parent.
func OwnGroup() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// Protect does nothing here.
func (*Sandbox) Protect(_, _ []string, _ string) {}

// Weakness is nil here, since there is no sandbox to be weak.
func (*Sandbox) Weakness() error { return nil }
