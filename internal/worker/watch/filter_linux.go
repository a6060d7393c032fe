//go:build amd64 || arm64

package watch

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/preempt"
)

// The offsets in the kernel's struct seccomp_data.
const numberAt, architectureAt, argumentsAt = 0, 4, 16

// A check is a piece of a filter that ends with a verdict.
type check = []unix.SockFilter

var (
	tell  = unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF}
	allow = unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW}
)

func load(offset uint32) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}
}

// when passes over a check unless a comparison of what was loaded last holds.
func when(comparison uint16, value uint32, then ...unix.SockFilter) check {
	return append(check{{Code: unix.BPF_JMP | comparison, K: value, Jf: uint8(len(then))}}, then...)
}

func ifSignal(argument uint32, signals ...syscall.Signal) check {
	c := check{load(argumentsAt + 8*argument)}
	for _, s := range signals {
		c = append(c, when(unix.BPF_JEQ, uint32(s), tell)...)
	}
	return append(c, allow)
}

func ifFlag(argument, flags uint32) check {
	c := append(check{load(argumentsAt + 8*argument)}, when(unix.BPF_JSET, flags, tell)...)
	return append(c, allow)
}

// filter names the calls that notice.event knows.
//
// A call that is waiting for the worker fails with EINTR if a handler without SA_RESTART runs meanwhile.
// So unless it must, it names none that a shell makes while its children run and would not try again.
func filter(extras Extras) check {
	var preemption []syscall.Signal
	for _, s := range preempt.Signals {
		preemption = append(preemption, s.(syscall.Signal))
	}
	own := check{load(numberAt)}
	add := func(c check, calls ...uint32) {
		for _, call := range calls {
			own = append(own, when(unix.BPF_JEQ, call, c...)...)
		}
	}
	add(check{tell}, unix.SYS_SET_TID_ADDRESS, unix.SYS_WAIT4, unix.SYS_WAITID, sysLstat)
	add(check{tell}, unix.SYS_RT_SIGTIMEDWAIT, unix.SYS_SIGNALFD4, unix.SYS_RT_SIGPENDING)
	add(ifSignal(0, preemption...), unix.SYS_RT_SIGACTION)
	add(ifSignal(1, unix.SIGINT), unix.SYS_KILL, unix.SYS_TKILL, unix.SYS_PIDFD_SEND_SIGNAL)
	add(ifSignal(2, unix.SIGINT), unix.SYS_TGKILL)
	add(ifFlag(2, unix.AT_SYMLINK_NOFOLLOW), unix.SYS_STATX)
	add(ifFlag(3, unix.AT_SYMLINK_NOFOLLOW), unix.SYS_NEWFSTATAT)
	if extras.Writes {
		add(ifFlag(2, unix.O_WRONLY|unix.O_RDWR), unix.SYS_OPENAT)
		add(ifFlag(1, unix.O_WRONLY|unix.O_RDWR), sysOpen)
		add(check{tell}, sysCreat)
	}
	if extras.Lists {
		add(check{tell}, unix.SYS_GETDENTS64)
	}

	all := append(check{load(architectureAt)}, when(unix.BPF_JEQ, ownArchitecture, append(own, allow)...)...)
	all = append(append(all, load(numberAt)), when(unix.BPF_JEQ, foreignStart, tell)...)
	return append(all, allow)
}

// Submit puts the calling thread, and all that it starts or becomes, under the watch of whoever has a socket's other
// end. It takes CAP_SYS_ADMIN, or else gives up the gain of privileges by setuid programs.
func Submit(socket int, extras Extras) error {
	listener, err := install(extras)
	if err == unix.EACCES && unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == nil {
		listener, err = install(extras)
	}
	if err != 0 {
		return err
	}
	unix.CloseOnExec(socket) // as the listener is
	return unix.Sendmsg(socket, []byte{0}, unix.UnixRights(int(listener)), nil, 0)
}

func install(extras Extras) (listener uintptr, err syscall.Errno) {
	code := filter(extras)
	program := unix.SockFprog{Len: uint16(len(code)), Filter: &code[0]}
	// Without the second, Linux before 5.16 would slow the program down to guard it against its own speculation.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	listener, _, err = unix.Syscall(unix.SYS_SECCOMP,
		unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	return listener, err
}
