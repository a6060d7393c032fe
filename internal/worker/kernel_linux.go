package worker

import (
	"errors"
	"fmt"
	"os"
	"slices"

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

// givesLeases is given a file that nobody is writing. A network filesystem gives them only at its server's whim.
func givesLeases(file *os.File) bool {
	var on unix.Statfs_t
	_ = unix.Fstatfs(int(file.Fd()), &on) // the trial remains
	remote := []uint32{unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	return err == nil && !slices.Contains(remote, uint32(on.Type))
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

// wasDeniedPrivileges reports whether a process runs a file that would have given it some, had it not been watched.
func wasDeniedPrivileges(pid int) bool {
	if denied, _ := unix.PrctlRetInt(unix.PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0); denied == 1 || os.Geteuid() == 0 {
		return false
	}
	file := fmt.Sprintf("/proc/%d/exe", pid)
	info, err := os.Stat(file)
	if err != nil {
		return errors.Is(err, os.ErrPermission)
	}
	_, err = unix.Getxattr(file, "security.capability", nil)
	return err == nil || info.Mode()&(os.ModeSetuid|os.ModeSetgid) != 0
}
