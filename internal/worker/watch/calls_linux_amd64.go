package watch

import "golang.org/x/sys/unix"

const (
	ownArchitecture = unix.AUDIT_ARCH_X86_64
	sysLstat        = unix.SYS_LSTAT
	sysOpen         = unix.SYS_OPEN
	sysCreat        = unix.SYS_CREAT
	foreignStart    = 243 // set_thread_area, with which every 32-bit program begins
)
