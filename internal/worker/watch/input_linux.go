//go:build amd64 || arm64

package watch

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// nameOfPipe is what a descriptor's link in /proc says. It is empty for no pipe.
func nameOfPipe(pipe *os.File) string {
	info, err := pipe.Stat()
	if err != nil {
		return ""
	}
	return fmt.Sprintf("pipe:[%d]", info.Sys().(*syscall.Stat_t).Ino)
}

// noteMeasuring reports whether a call asks how many bytes can be read. For the input, that is all the rest.
func (t *tracer) noteMeasuring(n *call) bool {
	if n.number != unix.SYS_IOCTL {
		return false
	}
	if name, _ := os.Readlink(n.descriptor()); t.input != nil && name == t.inputName {
		t.corrections[n.thread] = func(*unix.PtraceRegs) {
			n.write(n.arguments[2], binary.NativeEndian.AppendUint32(nil, uint32(t.inputLeft())))
		}
	}
	return true
}

// fillRead has a read of a pipe give all that was asked for, as one of a file does.
func (n *call) fillRead(pipe io.Reader) correction {
	return func(r *unix.PtraceRegs) {
		got := lastCall(r).result
		if got <= 0 {
			return
		}
		filled := uint64(got)
		for _, b := range n.buffers() {
			skipped := min(filled, b.Size)
			filled -= skipped
			more, _ := io.CopyN(&memory{n, b.Address + skipped}, pipe, int64(b.Size-skipped)) // it may end
			got += more
		}
		setResult(r, got)
		_ = unix.PtraceSetRegs(n.thread, r) // it may have been killed
	}
}

// A buffer is a struct iovec.
type buffer struct{ Address, Size uint64 }

// buffers are those of a call that has read something.
func (n *call) buffers() []buffer {
	if n.number == unix.SYS_READ {
		return []buffer{{n.arguments[1], n.arguments[2]}}
	}
	all := make([]buffer, uint32(n.arguments[2]))
	table := make([]byte, binary.Size(all))
	_ = n.read(n.arguments[1], table)                     // it may have been killed
	_, _ = binary.Decode(table, binary.NativeEndian, all) // it has the right size
	return all
}

// A memory is a thread's, from an address on.
type memory struct {
	*call
	address uint64
}

func (m *memory) Write(bytes []byte) (int, error) {
	if !m.write(m.address, bytes) {
		return 0, unix.EFAULT
	}
	m.address += uint64(len(bytes))
	return len(bytes), nil
}
