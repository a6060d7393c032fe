package watch

import "golang.org/x/sys/unix"

const (
	ownArchitecture = unix.AUDIT_ARCH_AARCH64
	sysLstat        = 1 << 20 // there is no such call
	foreignStart    = 0xf0005 // set_tls, with which every 32-bit program begins
)
