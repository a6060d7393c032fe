package handover

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// createInMemory is createIn for a file that takes no room on any disk.
func createInMemory() (writer, reader *os.File, err error) {
	fd, err := unix.MemfdCreate("frame", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, nil, err
	}
	writer = os.NewFile(uintptr(fd), "frame")
	if reader, err = os.Open("/proc/self/fd/" + strconv.Itoa(fd)); err != nil {
		writer.Close()
	}
	return writer, reader, err
}
