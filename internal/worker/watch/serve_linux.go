//go:build amd64 || arm64

package watch

import (
	"encoding/binary"
	"os"
	"runtime"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/preempt"
)

const (
	options = unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACEVFORK | unix.PTRACE_O_TRACECLONE |
		unix.PTRACE_O_TRACEEXEC | unix.PTRACE_O_TRACESECCOMP | unix.PTRACE_O_EXITKILL
	// ownTracees keeps a wait to the threads that this thread traces.
	ownTracees = unix.WNOTHREAD | unix.WCLONE
)

// Serve tells what a child and all its descendants do, one event at a time, until the last has ended.
// The child waits at the other end of gate for the filter that it must install. Serve closes that.
//
// Any thread's wait could take one of their stops from Serve. So nobody else may wait for one until it has ended.
func Serve(child int, gate *os.File, extras Extras, note func(Event)) {
	runtime.LockOSThread() // a tracer is a thread
	defer runtime.UnlockOSThread()
	err := ptrace(unix.PTRACE_SEIZE, child, 0, options)
	if err == 0 {
		_ = binary.Write(gate, binary.NativeEndian, filter(extras)) // if it has died, that is told below
	}
	if gate.Close(); err != 0 {
		note(Event{Kind: Ends, Thread: child})
		return
	}
	for next(note) {
	}
}

func ptrace(request, thread int, address, data uintptr) syscall.Errno {
	_, _, err := unix.RawSyscall6(unix.SYS_PTRACE, uintptr(request), uintptr(thread), address, data, 0, 0)
	return err
}

// A change is the kernel's siginfo_t, as waitid fills it in.
type change struct {
	_, _, code, _     int32
	thread, _, status int32
}

// next handles one stop or end. It reports whether any thread was left.
func next(note func(Event)) bool {
	const trapped = 4 // CLD_TRAPPED
	var info unix.Siginfo
	if err := unix.Waitid(unix.P_ALL, 0, &info, unix.WEXITED|unix.WNOWAIT|ownTracees, nil); err != nil {
		return err == unix.EINTR
	}
	c := (*change)(unsafe.Pointer(&info))
	if thread := int(c.thread); c.code == trapped {
		request, signal := stopped(thread, int(c.status>>8), syscall.Signal(c.status&0xff), note)
		if c.status>>8 == unix.PTRACE_EVENT_EXEC { // if it has taken its leader's number, Linux insists on this
			_ = unix.Waitid(unix.P_PID, thread, nil, unix.WSTOPPED|unix.WNOHANG|ownTracees, nil)
		}
		_ = ptrace(request, thread, 0, uintptr(signal)) // it may have been killed
	} else {
		note(Event{Kind: Ends, Thread: thread})
		_, _ = unix.Wait4(thread, nil, unix.WNOHANG|ownTracees, nil) // its parent hears of it only now
	}
	return true
}

// stopped tells why a thread has stopped, and returns how it is to go on.
func stopped(thread, event int, signal syscall.Signal, note func(Event)) (request int, deliver syscall.Signal) {
	switch event {
	case 0:
		if slices.Contains(preempt.Signals, os.Signal(signal)) {
			note(Event{Kind: Gets, Thread: thread, Signal: signal})
		}
		if signal != unix.SIGPIPE && endedEarly(thread) {
			note(Event{Kind: Wakes, Thread: thread, Signal: signal})
		}
		return unix.PTRACE_CONT, signal
	case unix.PTRACE_EVENT_STOP:
		if signal != unix.SIGTRAP { // it stays stopped, as it would have, until SIGCONT
			return unix.PTRACE_LISTEN, 0
		}
	case unix.PTRACE_EVENT_SECCOMP:
		if e := callOf(thread); e.Kind != 0 {
			note(e)
		}
	case unix.PTRACE_EVENT_EXEC, unix.PTRACE_EVENT_FORK, unix.PTRACE_EVENT_VFORK:
		note(Event{Kind: Starts, Thread: thread})
	}
	return unix.PTRACE_CONT, 0
}
