package floor

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// createDirect makes a preallocated file whose writes bypass the page cache.
func createDirect(dir string, reserve int64) (*os.File, error) {
	file, err := os.CreateTemp(dir, "frames")
	if err != nil {
		return nil, err
	}
	if _, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err == nil {
		err = unix.Fallocate(int(file.Fd()), 0, 0, reserve)
	}
	if err != nil {
		_ = file.Close()
		return nil, fmt.Errorf("%s must be on a disk with direct writes and room: %w", dir, err)
	}
	return file, nil
}

func syncData(file *os.File) error { return unix.Fdatasync(int(file.Fd())) }

func preferHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
