package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// A writeWatch hears how this machine's processes make a directory's files. A listing cannot tell a rename from a write.
type writeWatch struct {
	dir string
	fd  int
}

func watchWrites(dir string) (*writeWatch, error) {
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("cannot watch %s (see fs.inotify.max_user_instances): %w", dir, err)
	}
	w := &writeWatch{dir, fd}
	if _, err := unix.InotifyAddWatch(fd, dir, unix.IN_CREATE|unix.IN_MODIFY|unix.IN_MOVED_TO|unix.IN_MOVED_FROM|unix.IN_DELETE|unix.IN_EXCL_UNLINK); err != nil {
		w.close()
		return nil, fmt.Errorf("cannot watch %s: %w", dir, err)
	}
	return w, nil
}

func (w *writeWatch) close() { _ = unix.Close(w.fd) }

// since tells, in order, of the names that have been written to since the last call, and of those that now mean another file or none.
func (w *writeWatch) since(written, replaced func(name string)) error {
	buffer := make([]byte, 1<<16)
	for {
		n, err := unix.Read(w.fd, buffer)
		if errors.Is(err, unix.EAGAIN) {
			return nil
		} else if err != nil {
			return fmt.Errorf("watching %s: %w", w.dir, err)
		}
		for events := buffer[:n]; len(events) > 0; {
			mask, end := binary.NativeEndian.Uint32(events[4:]), unix.SizeofInotifyEvent+binary.NativeEndian.Uint32(events[12:])
			name := unix.ByteSliceToString(events[unix.SizeofInotifyEvent:end])
			switch events = events[end:]; {
			case mask&unix.IN_Q_OVERFLOW != 0:
				return fmt.Errorf("%s changed too much to follow while frames waited to be sent: run the command again", w.dir)
			case mask&unix.IN_MODIFY != 0:
				written(name)
			case mask&unix.IN_CREATE == 0:
				replaced(name)
			case w.empty(name): // a link to a whole file is created too
				written(name)
			}
		}
	}
}

func (w *writeWatch) empty(name string) bool {
	info, err := os.Stat(filepath.Join(w.dir, name))
	return err == nil && info.Size() == 0
}

// openForWriting reports whether a process is known to have the file open for writing. The kernel then grants no read lease.
func openForWriting(path string) bool {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd) // which ends the lease
	var fs unix.Statfs_t
	if unix.Fstatfs(fd, &fs) != nil {
		return false
	}
	switch uint32(fs.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC:
		_, err = unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_RDLCK)
		return errors.Is(err, unix.EAGAIN)
	}
	return false // a network filesystem refuses leases for reasons of its own
}
