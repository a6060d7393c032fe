package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// tune asks for what saves time; a file that refuses works all the same. With
// access times, a read would have to wait for the filesystem's journal.
func tune(f *os.File, direct bool) {
	flags := 0
	if direct {
		flags = unix.O_DIRECT
	}
	// Only a file's owner may do without access times.
	if _, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, flags|unix.O_NOATIME); errors.Is(err, unix.EPERM) {
		_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, flags)
	}
}

// preferHugePages makes memory cheaper for the kernel to pin in direct I/O.
func preferHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

func (f osFile) syncData() error { return f.explain("fdatasync", unix.Fdatasync(int(f.Fd()))) }

func (f osFile) Allocate(offset, length int64) error { return f.fallocate(0, offset, length) }

func (f osFile) Punch(offset, length int64) error {
	return f.fallocate(unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

func (f osFile) fallocate(mode uint32, offset, length int64) error {
	for {
		switch err := unix.Fallocate(int(f.Fd()), mode, offset, length); {
		case errors.Is(err, unix.EINTR):
		case errors.Is(err, unix.EOPNOTSUPP):
			return nil
		default:
			return f.explain("fallocate", err)
		}
	}
}

func (f osFile) explain(op string, err error) error {
	if err == nil {
		return nil
	}
	return classify(&os.PathError{Op: op, Path: f.Name(), Err: err})
}
