//go:build amd64 || arm64

package trace

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/model/preempt"
)

// This file tells the signals that a program sends itself from those that come from outside.
// Linux names the sender of a signal that it delivers, but not of SIGKILL. So the program's sendings are noted too.

// A sending is a signal, and whom it was sent to, as kill(2) takes that.
type sending struct {
	to     int
	signal syscall.Signal
}

// A recent is a set that forgets its oldest members, since a resident program may start processes without end.
type recent[T comparable] struct{ young, old map[T]bool }

func (r *recent[T]) add(member T) {
	const kept = 4096
	if r.young == nil || len(r.young) == kept {
		r.young, r.old = map[T]bool{}, r.young
	}
	r.young[member] = true
}

func (r *recent[T]) has(member T) bool { return r.young[member] || r.old[member] }

// A description is a file of /proc, with a name and some numbers on each line.
type description string

func describe(thread int, file string) description {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", thread, file)) // it may have gone
	return description(text)
}

func (d description) line(name string) string {
	_, rest, _ := strings.Cut(string(d), "\n"+name+":\t")
	line, _, _ := strings.Cut(rest, "\n")
	return line
}

// has is for a line that is a set of signals.
func (d description) has(name string, signal syscall.Signal) bool {
	set, _ := strconv.ParseUint(d.line(name), 16, 64) // the kernel wrote it
	return set>>(signal-1)&1 == 1
}

// numbers gives one zero for a missing line. An ID has a number for each PID namespace, the innermost last.
func (d description) numbers(name string) (all []int) {
	for word := range strings.SplitSeq(d.line(name), "\t") {
		number, _ := strconv.Atoi(word)
		all = append(all, number)
	}
	return all
}

func (d description) innermost(name string) int {
	all := d.numbers(name)
	return all[len(all)-1]
}

func isStop(signal syscall.Signal) bool { return slices.Contains(preempt.Signals, os.Signal(signal)) }

func isAlarm(signal syscall.Signal) bool {
	return signal == unix.SIGALRM || signal == unix.SIGVTALRM || signal == unix.SIGPROF
}

// metOwnLimit reports whether a process has used up a limit of processor time that is lower than the worker's.
func metOwnLimit(process int) bool {
	var its, ours unix.Rlimit
	var used unix.Timespec
	clock := int32(^process << 3) // the one that Linux holds to the limit
	if errors.Join(unix.Prlimit(process, unix.RLIMIT_CPU, nil, &its), unix.Getrlimit(unix.RLIMIT_CPU, &ours),
		unix.ClockGettime(clock, &used)) != nil {
		return false
	}
	return its.Cur < ours.Cur && uint64(used.Sec)+1 >= its.Cur && used.Sec > 0 // each SIGXCPU adds a second to it
}

// noteSending reports whether a call sends a signal, now or when the caller's parent dies.
func (t *tracer) noteSending(n *call) bool {
	s := sending{int(int32(n.arguments[0])), syscall.Signal(uint32(n.arguments[1]))}
	switch n.number {
	case unix.SYS_KILL, unix.SYS_TKILL, unix.SYS_RT_SIGQUEUEINFO:
		if self := describe(n.thread, "status"); s.to == 0 {
			s.to = -self.numbers("NSpgid")[0]
		} else if s.to == self.innermost("NStgid") && !isStop(s.signal) {
			return true // to kill oneself is to crash
		}
	case unix.SYS_TGKILL:
		s.signal = syscall.Signal(uint32(n.arguments[2]))
	case unix.SYS_PIDFD_SEND_SIGNAL:
		s.to = describe(n.thread, "fdinfo/"+strconv.Itoa(s.to)).innermost("Pid")
	case unix.SYS_PRCTL:
		s.to = describe(n.thread, "status").innermost("Tgid")
	default:
		return false
	}
	t.sent.add(s)
	return true
}

// hasSent reports whether the program has sent a signal to a process, or to its group.
func (t *tracer) hasSent(to description, signal syscall.Signal) bool {
	return slices.ContainsFunc(to.numbers("NStgid"), func(id int) bool { return t.sent.has(sending{id, signal}) }) ||
		slices.ContainsFunc(to.numbers("NSpgid"), func(id int) bool { return t.sent.has(sending{-id, signal}) })
}

// signalled tells of a signal at which a thread has stopped, and returns the one to deliver.
func (t *tracer) signalled(thread int, signal syscall.Signal) (deliver syscall.Signal) {
	const afterCall = unix.SIGTRAP | 0x80
	if signal == afterCall {
		if !t.hasRead(thread) {
			t.hasAsked(thread)
		}
		return 0
	}
	if signal == unix.SIGPIPE {
		t.note(Event{Kind: LosesReader, Thread: thread})
	}
	if isStop(signal) {
		t.gets(thread, signal, t.isOwn(thread, signal))
	} else if !slices.Contains(harmless, signal) && !t.isOwn(thread, signal) {
		if isAlarm(signal) || describe(thread, "status").has("SigCgt", signal) { // or else it Dies
			t.gets(thread, signal, false)
		}
	}
	if signal != unix.SIGPIPE && endedEarly(thread) {
		t.note(Event{Kind: Wakes, Thread: thread, Signal: signal})
	}
	return signal
}

// harmless are the signals that end no process unless it wants them to.
var harmless = []syscall.Signal{
	unix.SIGCHLD, unix.SIGURG, unix.SIGWINCH, unix.SIGCONT, unix.SIGSTOP, unix.SIGTSTP, unix.SIGTTIN, unix.SIGTTOU,
}

// hasAsked tells of the signals that a thread has just taken, or found pending, without a handler.
func (t *tracer) hasAsked(thread int) {
	var registers unix.PtraceRegs
	_ = unix.PtraceGetRegs(thread, &registers) // it may have been killed
	taken, status := syscall.Signal(lastCall(&registers).result), describe(thread, "status")
	for _, s := range preempt.Signals {
		if signal := s.(syscall.Signal); signal == taken || status.has("ShdPnd", signal) {
			t.gets(thread, signal, t.hasSent(status, signal))
		}
	}
}

func (t *tracer) gets(thread int, signal syscall.Signal, own bool) {
	e := Event{Kind: IsStopped, Thread: thread, Signal: signal}
	if own {
		e.Kind = Gets
	}
	t.note(e)
}

// noteReading reports whether a call reads. If it takes signals from a signalfd, hasRead tells them at its end.
func (t *tracer) noteReading(n *call) bool {
	if n.number != unix.SYS_READ && n.number != unix.SYS_READV {
		return false
	}
	name, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", n.thread, int32(n.arguments[0]))) // the call then fails
	if name == "anon_inode:[signalfd]" {
		t.readings[n.thread] = *n
	}
	return true
}

// hasRead reports whether the call that a thread has just ended was such a reading, and tells of its signals.
func (t *tracer) hasRead(thread int) bool {
	n, was := t.readings[thread]
	if !was {
		return false
	}
	delete(t.readings, thread)
	var registers unix.PtraceRegs
	var info unix.SignalfdSiginfo
	_ = unix.PtraceGetRegs(thread, &registers) // it may have been killed
	at, record := n.arguments[1], make([]byte, unsafe.Sizeof(info))
	if n.number == unix.SYS_READV && n.read(at, record[:8]) == nil {
		at = binary.NativeEndian.Uint64(record)
	}
	for end := at + uint64(max(lastCall(&registers).result, 0)); at < end && n.read(at, record) == nil; {
		size, _ := binary.Decode(record, binary.NativeEndian, &info) // it has the right size
		if signal := syscall.Signal(info.Signo); isStop(signal) {
			t.gets(thread, signal, t.isOwnSender(thread, signal, info.Code, int(info.Pid)))
		}
		at += uint64(size)
	}
	return true
}

// isOwn reports whether the signal that a thread is about to get is the program's own doing.
func (t *tracer) isOwn(thread int, signal syscall.Signal) bool {
	var info unix.Siginfo
	_, _, failure := unix.RawSyscall6(unix.SYS_PTRACE, unix.PTRACE_GETSIGINFO,
		uintptr(thread), 0, uintptr(unsafe.Pointer(&info)), 0, 0)
	// If it has been killed, that is judged by itself.
	return failure != 0 || t.isOwnSender(thread, signal, info.Code, int((*change)(unsafe.Pointer(&info)).thread))
}

func (t *tracer) isOwnSender(thread int, signal syscall.Signal, code int32, sender int) bool {
	const byKill, byQueue, byThreadKill = 0, -1, -6 // SI_USER, SI_QUEUE and SI_TKILL
	switch {
	case code != byKill && code != byQueue && code != byThreadKill:
		// Any other is from a timer or a terminal that the program has made.
		return signal != unix.SIGXCPU || metOwnLimit(describe(thread, "status").innermost("Tgid"))
	case sender == 0: // it is in an outer PID namespace
		return t.hasSent(describe(thread, "status"), signal)
	default:
		return t.living[sender] || t.ended.has(sender) || isContained(describe(thread, "status"))
	}
}

// isContained reports whether a process is in a PID namespace that the program has made.
func isContained(status description) bool {
	return len(status.numbers("NStgid")) > len(describe(os.Getpid(), "status").numbers("NStgid"))
}

// died tells of a thread that a signal has killed, unless that is one of the ways in which programs end their helpers.
func (t *tracer) died(thread int, signal syscall.Signal) {
	if signal == unix.SIGPIPE || isStop(signal) || isAlarm(signal) { // one from outside has been told
		return
	}
	status := describe(thread, "status")
	if status.innermost("Tgid") != thread || t.hasSent(status, signal) {
		return
	}
	if own := signal == unix.SIGKILL && (metOwnLimit(thread) || isContained(status) && namespaceEnds(status)); !own {
		t.note(Event{Kind: Dies, Thread: thread, Signal: signal})
	}
}

// namespaceEnds reports whether the first process of another's PID namespace is exiting. Linux then kills the rest.
func namespaceEnds(of description) bool {
	parent := describe(of.innermost("PPid"), "status")
	if parent.innermost("NStgid") <= 1 || !isContained(parent) {
		return !strings.Contains(string(parent), "\nVmSize:") // its memory goes first
	}
	return namespaceEnds(parent)
}
