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
		e.Original = new(atomic.Pointer[unix.Stat_t])
	}
	switch t.note(e); {
	case e.Pending != nil && e.Pending.Load():
		t.corrections[n.thread] = func(*unix.PtraceRegs) { e.Pending.Store(false) }
	case e.Original != nil && e.Original.Load() != nil:
		t.corrections[n.thread] = func(r *unix.PtraceRegs) {
			if lastCall(r).result == 0 {
				n.resemble(n.arguments[a.status-1], e.Original.Load())
			}
		}
	}
}

// resemble gives a copy's status what no call can set.
func (n *call) resemble(address uint64, o *unix.Stat_t) {
	isDir := o.Mode&unix.S_IFMT == unix.S_IFDIR
	if n.number != unix.SYS_STATX {
		edit(n, address, func(s *unix.Stat_t) {
			if s.Ctim, s.Blocks = o.Ctim, o.Blocks; isDir {
				s.Nlink, s.Size = o.Nlink, o.Size
			}
		})
		return
	}
	edit(n, address, func(s *unix.Statx_t) {
		s.Ctime.Sec, s.Ctime.Nsec, s.Blocks = o.Ctim.Sec, uint32(o.Ctim.Nsec), uint64(o.Blocks)
		if isDir {
			s.Nlink, s.Size = uint32(o.Nlink), uint64(o.Size)
		}
	})
}

// edit changes a struct in a thread's memory.
func edit[T any](n *call, address uint64, change func(*T)) {
	value := new(T)
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
	if n.read(address, bytes) == nil {
		change(value)
		from := []unix.Iovec{{Base: &bytes[0], Len: uint64(len(bytes))}}
		to := []unix.RemoteIovec{{Base: uintptr(address), Len: len(bytes)}}
		_, _ = unix.ProcessVMWritev(n.thread, from, to, 0) // it may have gone
	}
}
