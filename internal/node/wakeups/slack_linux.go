//go:build !cgo

package wakeups

import "syscall"

// SetSlack gives every thread the slack, which new ones inherit. If it fails, the process only costs more.
func SetSlack() {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack), 0)
}
