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
	// gzip puts the time into its output, and refuses zero.
	if err := unix.Futimes(fd, []unix.Timeval{{Sec: 1e9}, {Sec: 1e9}}); err != nil {
		return nil, err
	}
	return os.Open("/proc/self/fd/" + strconv.Itoa(fd))
}
