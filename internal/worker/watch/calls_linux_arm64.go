package watch

import "golang.org/x/sys/unix"

const (
	ownArchitecture = unix.AUDIT_ARCH_AARCH64
	foreignStart    = 0xf0005 // set_tls, with which every 32-bit program begins
)

var olderPathCalls map[uint32][]pathArgument // there are none

func lastCall(r *unix.PtraceRegs) endedCall {
	return endedCall{int64(r.Regs[8]), int64(r.Regs[0]), -1, int64(r.Regs[1]), int64(r.Regs[2]), int64(r.Regs[3])}
}

func setResult(r *unix.PtraceRegs, result int64) { r.Regs[0] = uint64(result) }

// resumeWait cannot be done here.
func resumeWait(int, *unix.PtraceRegs) bool { return false }

// No listing is answered here, so no call becomes a seek.
var listingCalls []uint32

func seekInstead(int, int64, int64) correction { return nil }
