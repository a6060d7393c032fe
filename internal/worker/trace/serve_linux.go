//go:build amd64 || arm64

package trace

import (
	"encoding/binary"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	options = unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACEVFORK | unix.PTRACE_O_TRACECLONE |
		unix.PTRACE_O_TRACEEXEC | unix.PTRACE_O_TRACESECCOMP | unix.PTRACE_O_EXITKILL | unix.PTRACE_O_TRACESYSGOOD
	// ownTracees keeps a wait to the threads that this thread traces.
	ownTracees = unix.WNOTHREAD | unix.WCLONE
)

// Serve tells what a child and all its descendants do, one event at a time, until the last has ended.
// The child waits at the other end of gate for the filter that it must install. Serve closes that.
//
// Any thread's wait could take one of their stops from Serve. So nobody else may wait for one until it has ended.
func Serve(child int, gate *os.File, extra Extra, held *Stopwatch, note func(Event)) {
	runtime.LockOSThread() // a tracer is a thread
	defer runtime.UnlockOSThread()
	err := ptrace(unix.PTRACE_SEIZE, child, 0, options)
	if err == 0 {
		_ = binary.Write(gate, binary.NativeEndian, filter(extra)) // if it has died, that is told below
	}
	if gate.Close(); err != 0 {
		note(Event{Kind: Ends, Thread: child})
		return
	}
	held.queuedBefore.Store(queuedTime(int64(unix.Gettid())))
	held.tracer.Store(int64(unix.Gettid()))
	defer held.tracer.Store(0)
	t := &tracer{note: note, held: held, living: map[int]bool{child: true}, readings: map[int]call{}}
	for t.next() {
	}
}

// A tracer follows one program.
type tracer struct {
	note   func(Event)
	held   *Stopwatch
	living map[int]bool // its threads
	ended  recent[int]
	sent   recent[sending]

	readings map[int]call // of signals from a descriptor, by the thread that has begun them
}

// meet is told of a thread by its maker and by the thread itself, in either order.
func (t *tracer) meet(thread int) {
	if !t.living[thread] {
		t.living[thread] = true
		t.note(Event{Kind: Appears, Thread: thread})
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
func (t *tracer) next() bool {
	const exited, trapped = 1, 4 // CLD_EXITED and CLD_TRAPPED
	var info unix.Siginfo
	if err := unix.Waitid(unix.P_ALL, 0, &info, unix.WEXITED|unix.WNOWAIT|ownTracees, nil); err != nil {
		return err == unix.EINTR
	}
	defer t.count(time.Now())
	c := (*change)(unsafe.Pointer(&info))
	if thread := int(c.thread); c.code == trapped {
		t.meet(thread)
		request, signal := t.stopped(thread, int(c.status>>8), syscall.Signal(c.status&0xff))
		if c.status>>8 == unix.PTRACE_EVENT_EXEC { // if it has taken its leader's number, Linux insists on this
			_ = unix.Waitid(unix.P_PID, thread, nil, unix.WSTOPPED|unix.WNOHANG|ownTracees, nil)
		}
		_ = ptrace(request, thread, 0, uintptr(signal)) // it may have been killed
	} else {
		if c.code != exited {
			t.died(thread, syscall.Signal(c.status))
		}
		delete(t.living, thread)
		delete(t.readings, thread)
		t.ended.add(thread)
		t.note(Event{Kind: Ends, Thread: thread})
		_, _ = unix.Wait4(thread, nil, unix.WNOHANG|ownTracees, nil) // its parent hears of it only now
	}
	return true
}

// count is called when a stop has been handled.
func (t *tracer) count(began time.Time) {
	const switches = 50 * time.Microsecond // to the tracer and back; a whole brief stop was measured at 28
	t.held.handling.Add(int64(time.Since(began) + switches))
}

// stopped tells why a thread has stopped, and returns how it is to go on.
func (t *tracer) stopped(thread, event int, signal syscall.Signal) (request int, deliver syscall.Signal) {
	switch event {
	case 0:
		return unix.PTRACE_CONT, t.signalled(thread, signal)
	case unix.PTRACE_EVENT_STOP:
		if signal != unix.SIGTRAP { // it stays stopped, as it would have, until SIGCONT
			return unix.PTRACE_LISTEN, 0
		}
	case unix.PTRACE_EVENT_SECCOMP:
		return t.calls(thread), 0
	case unix.PTRACE_EVENT_CLONE, unix.PTRACE_EVENT_FORK, unix.PTRACE_EVENT_VFORK:
		if made, err := unix.PtraceGetEventMsg(thread); err == nil && !t.ended.has(int(made)) {
			t.meet(int(made))
		}
		if event != unix.PTRACE_EVENT_CLONE {
			t.note(Event{Kind: Starts, Thread: thread})
		}
	case unix.PTRACE_EVENT_EXEC:
		delete(t.readings, thread) // of a leader whose number it has taken
		t.note(Event{Kind: Starts, Thread: thread})
	}
	return unix.PTRACE_CONT, 0
}
