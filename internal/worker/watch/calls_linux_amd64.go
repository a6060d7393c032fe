package watch

import "golang.org/x/sys/unix"

const (
	ownArchitecture = unix.AUDIT_ARCH_X86_64
	foreignStart    = 243 // set_thread_area, with which every 32-bit program begins
)

var olderPathCalls = map[uint32][]pathArgument{
	unix.SYS_OPEN:     {{path: 1}},
	unix.SYS_STAT:     {{path: 1, use: Looks, status: 2}},
	unix.SYS_ACCESS:   {{path: 1, use: Looks, asks: true}},
	unix.SYS_LSTAT:    {{path: 1, use: Looks, status: 2, stays: true}},
	unix.SYS_READLINK: {{path: 1, use: Looks, stays: true}},
	unix.SYS_MKDIR:    {{path: 1, use: Creates, stays: true}},
	unix.SYS_MKNOD:    {{path: 1, use: Creates, stays: true}},
	unix.SYS_SYMLINK:  {{path: 2, use: Links, stays: true}},
	unix.SYS_LINK:     {{path: 1, use: Changes}, {path: 2, use: Creates, stays: true}},
	unix.SYS_CHMOD:    {{path: 1, use: Changes}},
	unix.SYS_CHOWN:    {{path: 1, use: Changes}},
	unix.SYS_LCHOWN:   {{path: 1, use: Changes, stays: true}},
	unix.SYS_UTIME:    {{path: 1, use: Changes}},
	unix.SYS_UTIMES:   {{path: 1, use: Changes}},
	unix.SYS_CREAT:    {{path: 1, use: Empties}},
	unix.SYS_UNLINK:   {{path: 1, use: Removes, stays: true}},
	unix.SYS_RMDIR:    {{path: 1, use: Removes, stays: true}},
	unix.SYS_RENAME:   {{path: 1, use: Moves, stays: true}, {path: 2, use: Moves, stays: true}},
}

func lastCall(r *unix.PtraceRegs) endedCall {
	return endedCall{int64(r.Orig_rax), int64(r.Rax), int64(r.Rdi), int64(r.Rsi), int64(r.Rdx), int64(r.R10)}
}

func setResult(r *unix.PtraceRegs, result int64) { r.Rax = uint64(result) }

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

var listingCalls = []uint32{unix.SYS_GETDENTS64, unix.SYS_GETDENTS}

// seekInstead turns the call on a descriptor at which a thread waits into a seek. The correction gives it a result.
func seekInstead(thread int, position, result int64) correction {
	var asked unix.PtraceRegs
	_ = unix.PtraceGetRegs(thread, &asked) // it may have been killed
	seek := asked
	seek.Orig_rax, seek.Rsi, seek.Rdx = unix.SYS_LSEEK, uint64(position), unix.SEEK_SET
	_ = unix.PtraceSetRegs(thread, &seek) // likewise
	return func(r *unix.PtraceRegs) {
		if r.Orig_rax, r.Rsi, r.Rdx = asked.Orig_rax, asked.Rsi, asked.Rdx; lastCall(r).result >= 0 {
			setResult(r, result)
		}
		_ = unix.PtraceSetRegs(thread, r) // likewise
	}
}
