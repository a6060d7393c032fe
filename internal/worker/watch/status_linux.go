//go:build amd64 || arm64

package watch

import (
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// No call can set a file's time of change. So a copy's is put right in the answer to a thread that asks for it.

// A correction is made when a thread's call has ended.
type correction struct {
	address uintptr
	time    unix.Timespec // a struct statx_timestamp has the same bytes
}

func (t *tracer) noteUse(n *call, a pathArgument, e Event) {
	if a.status == 0 {
		t.note(e)
		return
	}
	e.Changed = new(atomic.Int64)
	t.note(e)
	offset := unsafe.Offsetof(unix.Stat_t{}.Ctim)
	if n.number == unix.SYS_STATX {
		offset = unsafe.Offsetof(unix.Statx_t{}.Ctime)
	}
	if changed := e.Changed.Load(); changed != 0 {
		t.corrections[n.thread] = correction{uintptr(n.arguments[a.status-1]) + offset, unix.NsecToTimespec(changed)}
	}
}

// correct reports whether a thread's call was followed to its end for that.
func (t *tracer) correct(thread int) bool {
	c, wanted := t.corrections[thread]
	delete(t.corrections, thread)
	var registers unix.PtraceRegs
	if wanted && unix.PtraceGetRegs(thread, &registers) == nil && lastCall(&registers).result == 0 {
		const size = unsafe.Sizeof(c.time)
		from := []unix.Iovec{{Base: (*byte)(unsafe.Pointer(&c.time)), Len: uint64(size)}}
		to := []unix.RemoteIovec{{Base: c.address, Len: int(size)}}
		_, _ = unix.ProcessVMWritev(thread, from, to, 0) // it may have gone
	}
	return wanted
}
