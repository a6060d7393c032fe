package trace

import "golang.org/x/sys/unix"

const (
	ownArchitecture = unix.AUDIT_ARCH_X86_64
	foreignStart    = 243 // set_thread_area, with which every 32-bit program begins
)

func lastCall(r *unix.PtraceRegs) endedCall {
	return endedCall{int64(r.Orig_rax), int64(r.Rax), int64(r.Rdi), int64(r.Rsi), int64(r.Rdx), int64(r.R10)}
}

// resumeWait has an event loop's wait start again, unless the signal has a handler. It reports whether it could.
func resumeWait(thread int, r *unix.PtraceRegs) bool {
	const restartUnlessHandled = 1<<64 - 514 // -ERESTARTNOHAND
	switch r.Orig_rax {
	case unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT, unix.SYS_EPOLL_PWAIT2:
		r.Rax = restartUnlessHandled
		return unix.PtraceSetRegs(thread, r) == nil
	}
	return false
}
