//go:build amd64 || arm64

package trace

import (
	"math"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/model/preempt"
)

// The offsets in the kernel's struct seccomp_data.
const numberAt, architectureAt, argumentsAt = 0, 4, 16

// A check is a piece of a filter that ends with a verdict.
type check = []unix.SockFilter

var (
	tell  = unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_TRACE}
	allow = unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW}
)

func load(offset uint32) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}
}

// when passes over a check unless a comparison of what was loaded last holds.
func when(comparison uint16, value uint32, then ...unix.SockFilter) check {
	return append(check{{Code: unix.BPF_JMP | comparison, K: value, Jf: uint8(len(then))}}, then...)
}

func ifAmong[T ~int](argument uint32, values ...T) check {
	c := check{load(argumentsAt + 8*argument)}
	for _, value := range values {
		c = append(c, when(unix.BPF_JEQ, uint32(value), tell)...)
	}
	return append(c, allow)
}

func ifFlag(argument, flags uint32) check {
	c := append(check{load(argumentsAt + 8*argument)}, when(unix.BPF_JSET, flags, tell)...)
	return append(c, allow)
}

// unlessInput is for a call whose first argument is a descriptor.
func unlessInput(then check) check {
	return slices.Concat(check{load(argumentsAt)}, when(unix.BPF_JEQ, 0, allow), then)
}

// ifMoves is for lseek. It passes over those that only ask for the position or the size.
func ifMoves() check {
	hasOffset := when(unix.BPF_JSET, math.MaxUint32, tell)
	return slices.Concat(check{load(argumentsAt + 8)}, hasOffset, ifAmong(2, unix.SEEK_SET))
}

// filter names the calls that a tracer knows.
func filter(extra Extra) check {
	var preemption []syscall.Signal
	for _, s := range preempt.Signals {
		if s != unix.SIGINT { // every shell and every Python script has a handler for it
			preemption = append(preemption, s.(syscall.Signal))
		}
	}
	own := check{load(numberAt)}
	add := func(c check, calls ...uint32) {
		for _, call := range calls {
			own = append(own, when(unix.BPF_JEQ, call, c...)...)
		}
	}
	add(check{tell}, unix.SYS_PTRACE)
	add(check{tell}, unix.SYS_RT_SIGTIMEDWAIT, unix.SYS_SIGNALFD4, unix.SYS_RT_SIGPENDING, unix.SYS_CONNECT)
	add(ifAmong(0, preemption...), unix.SYS_RT_SIGACTION)
	add(ifFlag(1, math.MaxUint32), unix.SYS_KILL, unix.SYS_PIDFD_SEND_SIGNAL, unix.SYS_RT_SIGQUEUEINFO, unix.SYS_TKILL)
	add(ifAmong(2, append(preemption, unix.SIGINT)...), unix.SYS_TGKILL)
	add(ifAmong(0, unix.PR_SET_PDEATHSIG), unix.SYS_PRCTL)
	add(ifFlag(0, unix.CLONE_UNTRACED), unix.SYS_CLONE)
	add(check{tell}, unix.SYS_SPLICE, unix.SYS_TEE, unix.SYS_SENDFILE, unix.SYS_IO_URING_SETUP)
	add(check{tell}, unix.SYS_EXIT_GROUP)
	if extra.Seeks {
		add(unlessInput(ifMoves()), unix.SYS_LSEEK)
		add(check{tell}, unix.SYS_PWRITE64, unix.SYS_PWRITEV, unix.SYS_PWRITEV2)
	}
	if extra.Reads {
		add(check{tell}, unix.SYS_READ, unix.SYS_READV)
	}

	foreign := slices.Concat(check{load(numberAt)}, when(unix.BPF_JEQ, foreignStart, tell), check{allow})
	unlessOwn := unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ, K: ownArchitecture, Jt: uint8(len(foreign))}
	return slices.Concat(check{load(architectureAt), unlessOwn}, foreign, own, check{allow})
}
