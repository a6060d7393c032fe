package worker

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// beingWritten reports whether any process has a file open for writing, since only then is a lease to read it refused so.
func beingWritten(file *os.File) bool {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // closing the file ends it too
	}
	return errors.Is(err, unix.EAGAIN)
}

// watchWriters gives a queue that has something unread once a writer has closed the file. It is nil if the kernel has none to give.
func watchWriters(path string) *os.File {
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	if err != nil {
		return nil
	}
	queue := os.NewFile(uintptr(fd), path)
	if _, err := unix.InotifyAddWatch(fd, path, unix.IN_CLOSE_WRITE); err != nil {
		queue.Close()
		return nil
	}
	return queue
}

// unread counts the bytes that wait in a pipe, asked at either end, or in a socket. A closed one has none.
func unread(file *os.File) (bytes int) {
	if conn, err := file.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) {
			count, _ := unix.IoctlGetUint32(int(fd), unix.TIOCINQ)
			bytes = int(count)
		})
	}
	return bytes
}

// blockedOn reports whether a process, or one that it started, is seen to be blocked in reading a pipe.
func blockedOn(pipe *os.File, pid int) bool {
	ours, err := pipe.Stat()
	if err != nil {
		return false
	}
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // it may have gone
	for _, thread := range threads {
		dir, call, fd := fmt.Sprintf("/proc/%d/task/%s/", pid, thread.Name()), -1, 0
		text, _ := os.ReadFile(dir + "syscall")
		if _, err := fmt.Sscanf(string(text), "%d 0x%x", &call, &fd); err == nil && (call == unix.SYS_READ || call == unix.SYS_READV) {
			if theirs, err := os.Stat(dir + "fd/" + strconv.Itoa(fd)); err == nil && os.SameFile(ours, theirs) {
				return true
			}
		}
		children, _ := os.ReadFile(dir + "children")
		for child := range strings.FieldsSeq(string(children)) {
			if pid, err := strconv.Atoi(child); err == nil && blockedOn(pipe, pid) {
				return true
			}
		}
	}
	return false
}
