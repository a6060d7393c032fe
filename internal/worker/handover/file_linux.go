package handover

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// File returns one in memory that has a copy of a frame, and is open only for reading.
func File(frame []byte) (*os.File, error) {
	fd, err := unix.MemfdCreate("frame", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "frame")
	defer file.Close()
	if _, err := file.Write(frame); err != nil {
		return nil, err
	}
	return os.Open("/proc/self/fd/" + strconv.Itoa(fd))
}
