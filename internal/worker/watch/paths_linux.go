//go:build amd64 || arm64

package watch

import (
	"bytes"
	"encoding/binary"
	"maps"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// A pathArgument is one of a call's. Arguments are counted from 1, so that zero is none.
type pathArgument struct {
	dir, path int
	use       Use  // zero if the call opens it, and its flags say
	flags     int  // they may have AT_SYMLINK_NOFOLLOW
	status    int  // where it puts the file's
	stays     bool // it never follows a link at its end
	asks      bool // the next argument is a mode of access
}

// Ways to open a path.
const (
	writing = unix.O_WRONLY | unix.O_RDWR | unix.O_CREAT
	asStart = unix.O_DIRECTORY | unix.O_PATH
)

// pathCalls has all those that take a path, by their numbers.
var pathCalls = func() map[uint32][]pathArgument {
	all := map[uint32][]pathArgument{
		unix.SYS_OPENAT:            {{dir: 1, path: 2}},
		unix.SYS_OPENAT2:           {{dir: 1, path: 2}},
		unix.SYS_NEWFSTATAT:        {{dir: 1, path: 2, use: Looks, flags: 4, status: 3}},
		unix.SYS_FSTAT:             {{dir: 1, use: Looks, status: 2}},
		unix.SYS_STATX:             {{dir: 1, path: 2, use: Looks, flags: 3, status: 5}},
		unix.SYS_FACCESSAT:         {{dir: 1, path: 2, use: Looks, asks: true}},
		unix.SYS_FACCESSAT2:        {{dir: 1, path: 2, use: Looks, asks: true, flags: 4}},
		unix.SYS_READLINKAT:        {{dir: 1, path: 2, use: Looks, stays: true}},
		unix.SYS_CHDIR:             {{path: 1, use: Enters}},
		unix.SYS_FCHDIR:            {{dir: 1, use: Enters}},
		unix.SYS_STATFS:            {{path: 1, use: Looks}},
		unix.SYS_GETXATTR:          {{path: 1, use: Looks}},
		unix.SYS_LGETXATTR:         {{path: 1, use: Looks, stays: true}},
		unix.SYS_LISTXATTR:         {{path: 1, use: Looks}},
		unix.SYS_LLISTXATTR:        {{path: 1, use: Looks, stays: true}},
		unix.SYS_INOTIFY_ADD_WATCH: {{path: 2, use: Looks}},
		unix.SYS_EXECVE:            {{path: 1, use: Reads}},
		unix.SYS_EXECVEAT:          {{dir: 1, path: 2, use: Reads}},
		unix.SYS_MKDIRAT:           {{dir: 1, path: 2, use: Creates, stays: true}},
		unix.SYS_MKNODAT:           {{dir: 1, path: 2, use: Creates, stays: true}},
		unix.SYS_SYMLINKAT:         {{dir: 2, path: 3, use: Links, stays: true}},
		unix.SYS_TRUNCATE:          {{path: 1, use: Changes}},
		unix.SYS_FCHMODAT:          {{dir: 1, path: 2, use: Changes}},
		unix.SYS_FCHMODAT2:         {{dir: 1, path: 2, use: Changes, flags: 4}},
		unix.SYS_FCHOWNAT:          {{dir: 1, path: 2, use: Changes, flags: 5}},
		unix.SYS_UTIMENSAT:         {{dir: 1, path: 2, use: Changes, flags: 4}},
		unix.SYS_UNLINKAT:          {{dir: 1, path: 2, use: Removes, stays: true}},

		unix.SYS_LINKAT:    {{dir: 1, path: 2, use: Changes}, {dir: 3, path: 4, use: Creates, stays: true}},
		unix.SYS_RENAMEAT:  {{dir: 1, path: 2, use: Moves, stays: true}, {dir: 3, path: 4, use: Moves, stays: true}},
		unix.SYS_RENAMEAT2: {{dir: 1, path: 2, use: Moves, stays: true}, {dir: 3, path: 4, use: Moves, stays: true}},
	}
	maps.Copy(all, olderPathCalls)
	return all
}()

// mounting are the calls after which paths may mean something else to a process than to the worker.
var mounting = []uint32{unix.SYS_MOUNT, unix.SYS_OPEN_TREE, unix.SYS_CHROOT}

// notePaths tells of those that a call uses. It reports whether there is no more to say of the call.
func (t *tracer) notePaths(n *call) bool {
	if n.number == unix.SYS_FLOCK || n.number == unix.SYS_FCNTL {
		path, _ := os.Readlink(n.descriptor()) // the call then fails
		t.note(Event{Kind: Uses, Thread: n.thread, Use: Locks, Path: path})
		return true
	}
	mounts := slices.Contains(mounting, uint32(n.number))
	if mounts || n.number == unix.SYS_IO_URING_SETUP || n.number == unix.SYS_CONNECT && n.connectsLocally() {
		t.note(Event{Kind: Uses, Thread: n.thread, Use: Escapes})
	}
	arguments := pathCalls[uint32(n.number)]
	for i, a := range arguments {
		if e, err := n.aboutPath(a); hidesACall(err) {
			t.note(Event{Kind: Unobservable, Thread: n.thread})
		} else if e.Path != "" {
			if e.Second = i > 0; e.Second && e.Use == Moves {
				e.Use = n.useOfTarget()
			}
			t.noteUse(n, a, e)
		}
	}
	return mounts || arguments != nil
}

// useOfTarget is for a call that renames. mv tries a directory as that, before it moves a file into it.
func (n *call) useOfTarget() Use {
	switch flags := n.arguments[4]; {
	case n.number != unix.SYS_RENAMEAT2:
	case flags&unix.RENAME_EXCHANGE != 0:
		return Moves
	case flags&unix.RENAME_NOREPLACE != 0:
		return Creates
	}
	return Empties
}

func (n *call) connectsLocally() bool {
	var family [2]byte
	_ = n.read(n.arguments[1], family[:]) // the call then fails
	return binary.NativeEndian.Uint16(family[:]) == unix.AF_UNIX && n.connection() == Connects
}

// aboutPath gives an event with no Path if the call changes or runs what a descriptor leads to.
func (n *call) aboutPath(a pathArgument) (Event, error) {
	e := Event{Kind: Uses, Thread: n.thread, Use: a.use}
	e.Runs = a.use == Reads || a.asks && n.arguments[a.path]&unix.X_OK != 0
	e.Follows = !a.stays && (a.flags == 0 || n.arguments[a.flags-1]&unix.AT_SYMLINK_NOFOLLOW == 0)
	path, err := n.pathIn(a)
	if a.examines(path) && !hidesACall(err) {
		e.Use = Examines
		e.Path, _ = os.Readlink(n.descriptor()) // the call then fails
		return e, nil
	} else if path == "" {
		return e, err
	}
	if a.use == 0 {
		flags := n.openFlags(n.arguments[a.path])
		e.Use, e.Follows = useOfOpening(flags), flags&unix.O_NOFOLLOW == 0
	}
	if e.Path = path; path[0] == '/' {
		return e, nil
	}
	return n.aboutRelativePath(a, e)
}

// aboutRelativePath makes an event's Path absolute, and notes where it starts.
func (n *call) aboutRelativePath(a pathArgument, e Event) (_ Event, err error) {
	path, start, link := e.Path, "", "cwd"
	if e.From.Open = a.dir > 0 && int32(n.arguments[a.dir-1]) != unix.AT_FDCWD; e.From.Open {
		start = strconv.Itoa(int(int32(n.arguments[a.dir-1])))
		link = "fd/" + start
	}
	if e.From.Dir, err = os.Readlink("/proc/" + strconv.Itoa(n.thread) + "/" + link); os.IsNotExist(err) {
		return Event{}, nil // the call comes to nothing
	}
	if e.Path = e.From.Dir + "/" + path; e.From.Open && a.use != Looks && !n.wasOpenedAsStart(start) {
		e.From = Start{}
	}
	return e, err
}

// examines reports whether a call with some path asks for the status of a descriptor.
func (a pathArgument) examines(path string) bool {
	return a.status > 0 && a.dir > 0 && (a.path == 0 || path == "")
}

func (n *call) pathIn(a pathArgument) (string, error) {
	if a.path == 0 {
		return ".", nil
	}
	var memory [unix.PathMax]byte
	err := n.read(n.arguments[a.path-1], memory[:])
	path, _, _ := bytes.Cut(memory[:], []byte{0})
	return string(path), err
}

func (n *call) wasOpenedAsStart(descriptor string) bool {
	flags, _ := strconv.ParseUint(describe(n.thread, "fdinfo/"+descriptor).line("flags"), 8, 64) // it may have gone
	return flags&asStart != 0
}

func (n *call) openFlags(argument uint64) uint64 {
	if n.number != unix.SYS_OPENAT2 {
		return argument
	}
	var how [8]byte
	_ = n.read(argument, how[:]) // the call then fails
	return binary.NativeEndian.Uint64(how[:])
}

func useOfOpening(flags uint64) Use {
	switch {
	case flags&unix.O_PATH != 0, flags&unix.O_TMPFILE == unix.O_TMPFILE:
		return Looks
	case flags&writing == 0:
		return Reads
	case flags&(unix.O_CREAT|unix.O_EXCL) == unix.O_CREAT|unix.O_EXCL:
		return Creates
	case flags&unix.O_TRUNC != 0:
		return Empties
	}
	return Changes
}

// pathChecks is the part of a filter that stops at the uses that are asked for.
func pathChecks(extras Extras) (all check) {
	for _, number := range slices.Sorted(maps.Keys(pathCalls)) {
		c := check{tell}
		switch a := pathCalls[number][0]; {
		case extras.Reads, extras.Writes && (a.use >= Creates || a.use == Enters || number == unix.SYS_OPENAT2):
		case extras.Writes && a.use == 0:
			c = ifFlag(uint32(a.path), writing|asStart)
		default:
			continue
		}
		all = append(all, when(unix.BPF_JEQ, number, c...)...)
	}
	return all
}
