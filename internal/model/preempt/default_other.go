//go:build !linux

package preempt

import "syscall"

// setDefault does nothing here, since only Linux shows a worker what a program catches.
func setDefault(syscall.Signal) {}
