package watch

import "golang.org/x/sys/unix"

const (
	ownArchitecture             = unix.AUDIT_ARCH_AARCH64
	sysLstat, sysOpen, sysCreat = 1 << 20, 1 << 21, 1 << 22 // there are no such calls
	foreignStart                = 0xf0005                   // set_tls, with which every 32-bit program begins
)
