//go:build !linux

package worker

import "syscall"

// ownGroup cannot have the program killed with the worker here. It finds its pipes closed.
func ownGroup() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
