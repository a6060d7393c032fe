//go:build amd64 || arm64

package trace

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Linux drops a signal that a process ignores, unless the process is traced. Then it wakes the process, and most calls
// start again by themselves. This file is about those that do not.

// An endedCall is the system call from which a thread was returning when a signal stopped it.
type endedCall struct {
	number, result int64
	// The first argument is not known on every architecture, and is then -1.
	first, second, third, fourth int64
}

// endedEarly reports whether the signal at which a thread has stopped may have cut a call short, beyond repair.
func endedEarly(thread int) bool {
	var registers unix.PtraceRegs
	if unix.PtraceGetRegs(thread, &registers) != nil {
		return false
	}
	c := lastCall(&registers)
	if c.number >= 0 && c.result == -int64(unix.EINTR) {
		return !resumeWait(thread, &registers)
	}
	return c.result > 0 && c.mayBeShort(thread)
}

// mayBeShort is for a call that has moved some bytes, and would have gone on until it had moved all.
func (c endedCall) mayBeShort(thread int) bool {
	switch c.number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_SENDTO:
		return c.result < c.third
	case unix.SYS_SENDFILE:
		return c.result < c.fourth
	case unix.SYS_GETRANDOM:
		return c.result < c.second
	case unix.SYS_RECVFROM:
		return c.result < c.third && c.fourth&unix.MSG_WAITALL != 0
	case unix.SYS_RECVMSG:
		return c.third&unix.MSG_WAITALL != 0
	case unix.SYS_READ, unix.SYS_PREAD64: // from /dev/zero or /dev/urandom
		info, err := os.Stat("/proc/" + strconv.Itoa(thread) + "/fd/" + strconv.FormatInt(c.first, 10))
		return c.result < c.third && (err != nil || info.Mode()&os.ModeCharDevice != 0)
	case unix.SYS_WRITEV, unix.SYS_PWRITEV2, unix.SYS_SENDMSG, unix.SYS_SENDMMSG, unix.SYS_RECVMMSG,
		unix.SYS_SPLICE, unix.SYS_VMSPLICE, unix.SYS_COPY_FILE_RANGE, unix.SYS_IO_GETEVENTS:
		return true
	}
	return false
}
