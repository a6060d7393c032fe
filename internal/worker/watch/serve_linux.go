//go:build amd64 || arm64

package watch

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"strconv"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/preempt"
)

// A notice is the kernel's struct seccomp_notif.
type notice struct {
	id                   uint64
	thread, _            uint32
	number, architecture uint32
	_                    uint64
	arguments            [6]uint64
}

// A reply is the kernel's struct seccomp_notif_resp.
type reply struct {
	id, _    uint64
	_, flags uint32
}

// Serve tells of the calls of those who Submit through a socket, one at a time, until the last of them has been reaped.
// It closes the socket.
func Serve(socket *os.File, note func(Event)) {
	listener, submitted := receive(socket)
	if !submitted {
		return
	}
	defer unix.Close(listener)
	// Since Linux 6.6, the two sides can take turns on one processor.
	_ = unix.IoctlSetInt(listener, unix.SECCOMP_IOCTL_NOTIF_SET_FLAGS, unix.SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP)
	for {
		ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, -1); err == nil && ready[0].Revents&unix.POLLHUP != 0 {
			return
		}
		var n notice
		if ready[0].Revents&unix.POLLIN == 0 || !ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&n)) {
			continue // a signal has interrupted one side
		}
		if e := n.event(); e.Kind != 0 {
			note(e)
		}
		goOn := reply{id: n.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&goOn))
	}
}

func ioctl(fd int, request uintptr, argument unsafe.Pointer) (ok bool) {
	for {
		if _, _, err := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(argument)); err != unix.EINTR {
			return err == 0
		}
	}
}

func receive(socket *os.File) (listener int, ok bool) {
	defer socket.Close()
	control := make([]byte, unix.CmsgSpace(4))
	for {
		_, n, _, _, err := unix.Recvmsg(int(socket.Fd()), []byte{0}, control, unix.MSG_CMSG_CLOEXEC)
		if !errors.Is(err, unix.EINTR) {
			return int(binary.NativeEndian.Uint32(control[unix.CmsgLen(0):])), err == nil && n >= unix.CmsgLen(4)
		}
	}
}

// event has no Kind if the call is of no interest.
func (n *notice) event() Event {
	e := Event{Kind: Unobservable, Thread: int(n.thread)}
	if n.architecture != ownArchitecture {
		return e
	}
	var err error
	switch n.number {
	case unix.SYS_SET_TID_ADDRESS:
		e.Kind = Begins
	case unix.SYS_WAIT4, unix.SYS_WAITID:
		e.Kind = Waits
	case unix.SYS_KILL, unix.SYS_TKILL, unix.SYS_TGKILL, unix.SYS_PIDFD_SEND_SIGNAL:
		e.Kind = Interrupts
	case unix.SYS_RT_SIGACTION:
		e.Signal = syscall.Signal(uint32(n.arguments[0]))
		e.Kind, err = n.action(n.arguments[1])
	case unix.SYS_RT_SIGPENDING:
		e.Kind = Catches
	case unix.SYS_RT_SIGTIMEDWAIT:
		e.Kind, err = n.awaited(n.arguments[0])
	case unix.SYS_SIGNALFD4:
		e.Kind, err = n.awaited(n.arguments[1])
	case unix.SYS_GETDENTS64:
		e.Kind, e.Path = Lists, "/proc/"+strconv.Itoa(e.Thread)+"/fd/"+strconv.Itoa(int(int32(n.arguments[0])))
	default:
		e.Kind, e.Path, err = n.aboutPath()
	}
	// With either of these two, the call comes to nothing.
	if err != nil && !errors.Is(err, unix.EFAULT) && !errors.Is(err, unix.ESRCH) {
		e.Kind = Unobservable
	}
	return e
}

// read gives some of the thread's memory, and zeros beyond the end of what is mapped.
func (n *notice) read(address uint64, into []byte) error {
	local := []unix.Iovec{{Base: &into[0], Len: uint64(len(into))}}
	_, err := unix.ProcessVMReadv(int(n.thread), local, []unix.RemoteIovec{{Base: uintptr(address), Len: len(into)}}, 0)
	return err
}

// action reads a struct sigaction.
func (n *notice) action(address uint64) (Kind, error) {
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

// awaited reads a set of signals that the thread takes without a handler.
func (n *notice) awaited(address uint64) (Kind, error) {
	var set [8]byte
	err := n.read(address, set[:])
	has := func(s os.Signal) bool { return binary.NativeEndian.Uint64(set[:])>>(s.(syscall.Signal)-1)&1 == 1 }
	if slices.ContainsFunc(preempt.Signals, has) {
		return Catches, nil
	}
	return 0, err
}

// aboutPath reads a call that takes a path, which may be relative to one of the thread's descriptors.
func (n *notice) aboutPath() (Kind, string, error) {
	kind, dir, address := Inspects, int32(n.arguments[0]), n.arguments[1]
	switch n.number {
	case sysLstat, sysOpen, sysCreat:
		dir, address = unix.AT_FDCWD, n.arguments[0]
	}
	switch n.number {
	case unix.SYS_OPENAT, sysOpen, sysCreat:
		kind = Writes
	}
	var memory [unix.PathMax]byte
	err := n.read(address, memory[:])
	path, _, _ := bytes.Cut(memory[:], []byte{0})
	start := "fd/" + strconv.Itoa(int(dir))
	switch {
	case len(path) == 0:
		return 0, "", err
	case path[0] == '/':
		start = "root"
	case dir == unix.AT_FDCWD:
		start = "cwd"
	}
	return kind, "/proc/" + strconv.Itoa(int(n.thread)) + "/" + start + "/" + string(path), nil
}
