//go:build amd64 || arm64

package watch

import (
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A correction puts right the answer to a call that has ended, where a copy or a pipe cannot give the true one.
type correction func(*unix.PtraceRegs)

// correct reports whether a thread's call was followed to its end for that.
func (t *tracer) correct(thread int) bool {
	c, wanted := t.corrections[thread]
	delete(t.corrections, thread)
	if registers := new(unix.PtraceRegs); wanted && unix.PtraceGetRegs(thread, registers) == nil {
		c(registers)
	}
	return wanted
}

// noteTelling reports whether a call only asks for a position.
func (t *tracer) noteTelling(n *call) bool {
	if n.number != unix.SYS_LSEEK || n.arguments[1] != 0 || uint32(n.arguments[2]) == unix.SEEK_SET {
		return false
	}
	e := Event{Kind: Tells, Thread: n.thread, Path: n.descriptor(), Position: new(atomic.Pointer[int64])}
	e.FromEnd = uint32(n.arguments[2]) != unix.SEEK_CUR
	if t.note(e); e.Position.Load() != nil {
		t.corrections[n.thread] = func(r *unix.PtraceRegs) {
			setResult(r, *e.Position.Load())
			_ = unix.PtraceSetRegs(n.thread, r) // it may have been killed
		}
	}
	return true
}

func (t *tracer) noteUse(n *call, a pathArgument, e Event) {
	if e.Use <= Reads {
		e.Pending = new(atomic.Bool)
	}
	if a.status != 0 {
		e.Amend = new(atomic.Pointer[func(*Status)])
	}
	switch t.note(e); {
	case e.Pending != nil && e.Pending.Load():
		t.corrections[n.thread] = func(*unix.PtraceRegs) { e.Pending.Store(false) }
	case e.Amend != nil && e.Amend.Load() != nil:
		t.corrections[n.thread] = func(r *unix.PtraceRegs) {
			if lastCall(r).result == 0 {
				n.amend(n.arguments[a.status-1], e.Amend.Load())
			}
		}
	}
}

// amend changes the status that a call has put at an address.
func (n *call) amend(address uint64, change *func(*Status)) {
	if n.number != unix.SYS_STATX {
		edit(n, address, func(s *unix.Stat_t) {
			a := Status{s.Dev, s.Ino, 0, s.Size, s.Blocks, s.Ctim}
			set(&a.Links, s.Nlink)
			(*change)(&a)
			s.Dev, s.Ino, s.Size, s.Blocks, s.Ctim = a.Device, a.Inode, a.Size, a.Blocks, a.Changed
			set(&s.Nlink, a.Links)
		})
		return
	}
	edit(n, address, func(s *unix.Statx_t) {
		device := unix.Mkdev(s.Dev_major, s.Dev_minor)
		changed := unix.Timespec{Sec: s.Ctime.Sec, Nsec: int64(s.Ctime.Nsec)}
		a := Status{device, s.Ino, uint64(s.Nlink), int64(s.Size), int64(s.Blocks), changed}
		(*change)(&a)
		s.Dev_major, s.Dev_minor, s.Ino = unix.Major(a.Device), unix.Minor(a.Device), a.Inode
		s.Nlink, s.Size, s.Blocks = uint32(a.Links), uint64(a.Size), uint64(a.Blocks)
		s.Ctime.Sec, s.Ctime.Nsec = a.Changed.Sec, uint32(a.Changed.Nsec)
	})
}

// set is for a field whose size differs between architectures.
func set[To, From uint32 | uint64](to *To, from From) { *to = To(from) }

// edit changes a struct in a thread's memory.
func edit[T any](n *call, address uint64, change func(*T)) {
	value := new(T)
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
	if n.read(address, bytes) == nil {
		change(value)
		n.write(address, bytes) // it may have gone
	}
}
