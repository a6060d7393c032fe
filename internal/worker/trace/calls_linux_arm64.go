package trace

import "golang.org/x/sys/unix"

const (
	ownArchitecture = unix.AUDIT_ARCH_AARCH64
	foreignStart    = 0xf0005 // set_tls, with which every 32-bit program begins
)

func lastCall(r *unix.PtraceRegs) endedCall {
	return endedCall{int64(r.Regs[8]), int64(r.Regs[0]), -1, int64(r.Regs[1]), int64(r.Regs[2]), int64(r.Regs[3])}
}

// resumeWait cannot be done here.
func resumeWait(int, *unix.PtraceRegs) bool { return false }
