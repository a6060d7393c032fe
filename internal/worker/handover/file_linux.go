package handover

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// fileTime is that of every File, in seconds. gzip puts it into its output, and refuses zero.
const fileTime = 1e9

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
	if err := unix.Futimes(fd, []unix.Timeval{{Sec: fileTime}, {Sec: fileTime}}); err != nil {
		return nil, err
	}
	return os.Open("/proc/self/fd/" + strconv.Itoa(fd))
}
