//go:build amd64 || arm64

package trace

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/model/preempt"
)

// A call is the kernel's struct ptrace_syscall_info, and whose it is.
type call struct {
	_, architecture uint32
	_, _, number    uint64
	arguments       [6]uint64

	thread int
}

// calls tells of the call at which the filter has stopped a thread, and returns how that is to go on.
func (t *tracer) calls(thread int) (request int) {
	n, e := call{thread: thread}, Event{Kind: Unobservable, Thread: thread}
	_, _, failure := unix.RawSyscall6(unix.SYS_PTRACE, unix.PTRACE_GET_SYSCALL_INFO,
		uintptr(thread), unsafe.Offsetof(n.thread), uintptr(unsafe.Pointer(&n)), 0, 0)
	switch {
	case failure == unix.ESRCH:
	case n.architecture != ownArchitecture:
		t.note(e)
	case t.noteSending(&n), t.noteReading(&n):
		if _, wanted := t.readings[thread]; wanted {
			return unix.PTRACE_SYSCALL
		}
	default:
		if e = n.explain(e); e.Kind != 0 {
			t.note(e)
		}
		if e.Kind == Catches && n.number == unix.SYS_SIGNALFD4 {
			t.note(Event{Kind: Queues, Thread: thread})
		}
		if e.Kind == Catches && (n.number == unix.SYS_RT_SIGTIMEDWAIT || n.number == unix.SYS_RT_SIGPENDING) {
			return unix.PTRACE_SYSCALL // only its end shows which signal it finds
		}
	}
	return unix.PTRACE_CONT
}

// explain fills in an event that is Unobservable so far.
func (n *call) explain(e Event) Event {
	var err error
	switch n.number {
	case unix.SYS_CLONE: // as LeakSanitizer starts its debugger
	case unix.SYS_PTRACE:
		if n.isForABacktrace() {
			return Event{}
		}
	case unix.SYS_RT_SIGACTION:
		e.Signal = syscall.Signal(uint32(n.arguments[0]))
		e.Kind, err = n.action(n.arguments[1])
	case unix.SYS_SPLICE, unix.SYS_TEE, unix.SYS_SENDFILE, unix.SYS_IO_URING_SETUP:
		e.Kind = Forwards
	case unix.SYS_CONNECT:
		e.Kind = n.connection()
	case unix.SYS_RT_SIGPENDING:
		e.Kind = Catches
	case unix.SYS_RT_SIGTIMEDWAIT:
		e.Kind, err = n.awaited(n.arguments[0])
	case unix.SYS_SIGNALFD4:
		e.Kind, err = n.awaited(n.arguments[1])
	case unix.SYS_LSEEK:
		e.Kind, e.Descriptor, e.Offset = Seeks, int(int32(n.arguments[0])), int64(n.arguments[1])
	case unix.SYS_PWRITE64, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		if int64(n.arguments[3]) == -1 { // pwritev2 then writes as writev does
			return Event{}
		}
		e.Kind, e.Descriptor, e.Offset = Seeks, int(int32(n.arguments[0])), int64(n.arguments[3])
	case unix.SYS_EXIT_GROUP:
		e.Kind, e.Status = Exits, int(uint8(n.arguments[0]))
	}
	if hidesACall(err) {
		e.Kind = Unobservable
	}
	return e
}

// hidesACall passes over the two errors with which the call itself comes to nothing.
func hidesACall(err error) bool {
	return err != nil && !errors.Is(err, unix.EFAULT) && !errors.Is(err, unix.ESRCH)
}

// isForABacktrace recognises the gdb that ROOT attaches to itself when it has crashed. That is left to fail.
func (n *call) isForABacktrace() bool {
	file, _ := os.Readlink("/proc/" + strconv.Itoa(n.thread) + "/exe") // in doubt, it is not
	return filepath.Base(file) == "gdb"
}

// read gives some of the thread's memory, and zeros beyond the end of what is mapped.
func (n *call) read(address uint64, into []byte) error {
	local := []unix.Iovec{{Base: &into[0], Len: uint64(len(into))}}
	_, err := unix.ProcessVMReadv(n.thread, local, []unix.RemoteIovec{{Base: uintptr(address), Len: len(into)}}, 0)
	return err
}

// action reads a struct sigaction.
func (n *call) action(address uint64) (Kind, error) {
	const ignore = 1 // SIG_IGN, which is above SIG_DFL and below every handler
	var action [32]byte
	if address == 0 {
		return 0, nil // it only asks
	} else if err := n.read(address, action[:]); err != nil {
		return 0, err
	}
	switch {
	case binary.NativeEndian.Uint64(action[:]) > ignore:
		return Catches, nil
	case action == [32]byte{}: // a C library always sets a flag
		return Uncatches, nil
	}
	return 0, nil
}

// systemSocket matches the addresses to which the C library connects unasked.
var systemSocket = regexp.MustCompile(`^\x01\x00((/var)?/run/(nscd|systemd/userdb)/|/var/lib/sss/|/dev/log\x00)`)

// connection reads a struct sockaddr.
func (n *call) connection() Kind {
	var address [32]byte
	if n.read(n.arguments[1], address[:]) == nil && systemSocket.Match(address[:]) {
		return 0
	}
	return Connects
}

// awaited reads a set of signals that the thread takes without a handler.
func (n *call) awaited(address uint64) (Kind, error) {
	var set [8]byte
	err := n.read(address, set[:])
	has := func(s os.Signal) bool { return binary.NativeEndian.Uint64(set[:])>>(s.(syscall.Signal)-1)&1 == 1 }
	if slices.ContainsFunc(preempt.Signals, has) {
		return Catches, nil
	}
	return 0, err
}
