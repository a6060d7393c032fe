package preempt

import (
	"os/signal"
	"syscall"
	"unsafe"
)

// setDefault removes the runtime's handler, which signal.Reset leaves in place.
func setDefault(s syscall.Signal) {
	signal.Ignore(s)     // so that the runtime knows to install it again for Notify
	var action [4]uint64 // a struct sigaction, in which SIG_DFL is zero
	const maskSize = 8
	_, _, _ = syscall.RawSyscall6(syscall.SYS_RT_SIGACTION, // it fails only for a signal that cannot be caught
		uintptr(s), uintptr(unsafe.Pointer(&action)), 0, maskSize, 0, 0)
}
