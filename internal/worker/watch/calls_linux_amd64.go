package watch

import "golang.org/x/sys/unix"

const (
	ownArchitecture = unix.AUDIT_ARCH_X86_64
	sysLstat        = unix.SYS_LSTAT
	sysOpen         = unix.SYS_OPEN
	sysCreat        = unix.SYS_CREAT
	sysReadlink     = unix.SYS_READLINK
	foreignStart    = 243 // set_thread_area, with which every 32-bit program begins
)

func lastCall(r *unix.PtraceRegs) (number, thirdArgument, result uint64) {
	return r.Orig_rax, r.Rdx, r.Rax
}
