package main

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

// A writeWatch hears how this machine's processes make a directory's files. A listing cannot tell a rename from a write.
// The kernel's queue is short, so it is emptied all the time, and not only when a frame can be sent.
type writeWatch struct {
	dir     string
	watched os.FileInfo // what dir meant at first
	events  *os.File

	mu       sync.Mutex
	written  map[string]bool // since they were last replaced
	replaced map[string]bool
	err      error
}

func watchWrites(dir string) (*writeWatch, error) {
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("cannot watch %s (see fs.inotify.max_user_instances): %w", dir, err)
	}
	w := &writeWatch{dir: dir, events: os.NewFile(uintptr(fd), "inotify"), written: map[string]bool{}, replaced: map[string]bool{}}
	if w.watched, err = os.Stat(dir); err != nil {
		w.close()
		return nil, err
	}
	if _, err := unix.InotifyAddWatch(fd, dir, unix.IN_CREATE|unix.IN_MODIFY|unix.IN_MOVED_TO|unix.IN_MOVED_FROM|unix.IN_DELETE|unix.IN_MOVE_SELF|unix.IN_EXCL_UNLINK); err != nil {
		w.close()
		return nil, fmt.Errorf("cannot watch %s: %w", dir, err)
	}
	queue := assert.Must(w.events.SyscallConn())
	go queue.Read(func(fd uintptr) (done bool) { w.drain(fd); return false }) //nolint:errcheck // it ends at close
	return w, nil
}

func (w *writeWatch) close() { _ = w.events.Close() }

// since tells of the names that have come to mean another file or none since the last call, and then of those that have been written to.
func (w *writeWatch) since(written, replaced func(name string)) error {
	err := assert.Must(w.events.SyscallConn()).Control(w.drain)
	w.mu.Lock()
	defer w.mu.Unlock()
	if now, err := os.Stat(w.dir); err != nil || !os.SameFile(now, w.watched) {
		w.lose()
	}
	for name := range w.replaced {
		replaced(name)
	}
	for name := range w.written {
		written(name)
	}
	clear(w.replaced)
	clear(w.written)
	return cmp.Or(err, w.err)
}

// drain empties the kernel's queue.
func (w *writeWatch) drain(fd uintptr) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var buffer [1 << 14]byte
	for {
		n, err := unix.Read(int(fd), buffer[:])
		if err != nil {
			if !errors.Is(err, unix.EAGAIN) {
				w.err = fmt.Errorf("watching %s: %w", w.dir, err)
			}
			return
		}
		for events := buffer[:n]; len(events) > 0; {
			mask, end := binary.NativeEndian.Uint32(events[4:]), unix.SizeofInotifyEvent+binary.NativeEndian.Uint32(events[12:])
			name := unix.ByteSliceToString(events[unix.SizeofInotifyEvent:end])
			switch events = events[end:]; {
			case mask&unix.IN_Q_OVERFLOW != 0:
				w.err = fmt.Errorf("%s changed too quickly to follow: run the command again", w.dir)
			case mask&(unix.IN_IGNORED|unix.IN_MOVE_SELF) != 0: // a new directory may have the old one's inode
				w.lose()
			case mask&unix.IN_MODIFY != 0:
				w.written[name] = true
			case mask&unix.IN_CREATE == 0:
				w.replaced[name] = true
				delete(w.written, name)
			case w.empty(name): // a link to a whole file is created too
				w.written[name] = true
			}
		}
	}
}

// lose ends the watch for good, since what is written under the directory's name is no longer heard.
func (w *writeWatch) lose() {
	w.err = fmt.Errorf("%s was removed or replaced, so nothing shows whether its files are whole: run the command again once they are", w.dir)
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
