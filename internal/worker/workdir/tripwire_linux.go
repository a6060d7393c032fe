package workdir

import (
	"encoding/binary"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

// notices is this process's one inotify queue, which is made when it is first needed.
var notices struct {
	sync.Mutex
	queue int
	armed map[int32]*tripwire
}

func keepsAccessTimes(dir string) bool {
	var disk unix.Statfs_t
	err := unix.Statfs(dir, &disk)
	switch uint32(disk.Type) { // a network's filesystem may answer from its cache
	case unix.TMPFS_MAGIC, unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC,
		unix.OVERLAYFS_SUPER_MAGIC:
		return err == nil && disk.Flags&(unix.ST_NOATIME|unix.ST_NODIRATIME) == 0
	}
	return false
}

func armForOpening(path string) (_ *tripwire, err error) {
	takeNotices()
	notices.Lock()
	defer notices.Unlock()
	if notices.armed == nil {
		if notices.queue, err = unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK); err != nil {
			return nil, fmt.Errorf("inotify: %w; raise fs.inotify.max_user_instances", err)
		}
		notices.armed = map[int32]*tripwire{}
	}
	// Linux merges like notices that follow each other, so the closings keep the openings apart.
	id, err := unix.InotifyAddWatch(notices.queue, path, unix.IN_OPEN|unix.IN_CLOSE_WRITE|unix.IN_DONT_FOLLOW)
	if err != nil {
		return nil, fmt.Errorf("inotify of %s: %w", path, err)
	}
	notices.armed[int32(id)] = &tripwire{}
	return notices.armed[int32(id)], nil
}

// takeNotices trips the wires of all that has been opened until now.
func takeNotices() {
	notices.Lock()
	defer notices.Unlock()
	var buffer [4096]byte
	for notices.armed != nil {
		n, err := unix.Read(notices.queue, buffer[:])
		if err != nil {
			return
		}
		for rest := buffer[:n]; len(rest) > 0; {
			var e unix.InotifyEvent
			size, _ := binary.Decode(rest, binary.NativeEndian, &e) // the kernel wrote it
			takeNotice(e)
			rest = rest[size+int(e.Len):]
		}
	}
}

func takeNotice(e unix.InotifyEvent) {
	switch t := notices.armed[e.Wd]; {
	case e.Mask&unix.IN_Q_OVERFLOW != 0:
		for _, t := range notices.armed {
			t.opened.Add(2)
		}
	case e.Mask&unix.IN_IGNORED != 0:
		delete(notices.armed, e.Wd)
	case t != nil && e.Mask&unix.IN_OPEN != 0 && e.Len == 0: // with a name, it is of one of a directory's entries
		t.opened.Add(1)
	}
}
