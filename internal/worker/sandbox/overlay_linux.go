package sandbox

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// CanOverlay finds out, by one trial, whether a program can be given a Task with this Dir and Scratch.
// Linux refuses some, such as a directory that has mounts below it.
func (s *Sandbox) CanOverlay(dir, scratch string) bool {
	if s.Kind != Namespaces || s.wouldPinData() {
		return false
	}
	if can, tried := s.overlays.Load(dir); tried {
		return can.(bool)
	}
	own, err := os.MkdirTemp(scratch, "trial")
	if err != nil {
		return false
	}
	defer os.RemoveAll(own)
	trial := &exec.Cmd{Dir: filepath.Join(own, "dir")}
	s.Confine(trial, Task{Dir: dir, Scratch: scratch, Own: []string{own}})
	err = errors.Join(os.Mkdir(trial.Dir, 0o700), trial.Run())
	if err == nil || trial.ProcessState.ExitCode() == cannotRun {
		s.overlays.Store(dir, err == nil)
	}
	return err == nil
}

// An Overlay is the worker's hold on the one that a launcher mounts.
type Overlay struct {
	// Upper is the directory that has what the program has written.
	Upper string

	mu           sync.Mutex
	ours, theirs *os.File // the launcher sends its mount through these sockets
	mount        *os.File
}

// Hold has a command's launcher give the worker a hold on its overlay. It is called before Confine.
func Hold(cmd *exec.Cmd, t *Task) (*Overlay, error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	o := &Overlay{Upper: filepath.Join(t.Own[0], "overlay/upper")}
	o.ours, o.theirs = os.NewFile(uintptr(ends[0]), "overlay"), os.NewFile(uintptr(ends[1]), "overlay")
	t.holder, cmd.ExtraFiles = 3+len(cmd.ExtraFiles), append(cmd.ExtraFiles, o.theirs)
	return o, nil
}

// Forget has the overlay look names up anew, but for those in use. Otherwise it never sees a file added or replaced.
func (o *Overlay) Forget() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.mount == nil {
		control := make([]byte, unix.CmsgSpace(4))
		_, n, _, _, err := unix.Recvmsg(int(o.ours.Fd()), []byte{0}, control, unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC)
		if errors.Is(err, unix.EAGAIN) {
			return nil // the program has not begun
		}
		messages, _ := unix.ParseSocketControlMessage(control[:n]) // the kernel wrote it
		if len(messages) == 0 {
			return errors.Join(errors.New("the launcher has sent no mount"), err)
		}
		fds, _ := unix.ParseUnixRights(&messages[0])
		o.mount = os.NewFile(uintptr(fds[0]), "overlay")
	}
	return unix.FsconfigReconfigure(int(o.mount.Fd())) // it changes nothing, but empties the cache of names
}

// Close lets the overlay go with its processes. It may be nil.
func (o *Overlay) Close() {
	if o != nil {
		o.mu.Lock()
		defer o.mu.Unlock()
		_ = errors.Join(o.mount.Close(), o.ours.Close(), o.theirs.Close()) // nothing was written
	}
}

// handOver sends the mount at a path through a socket, which it closes.
func handOver(path string, socket int) error {
	name, _ := unix.BytePtrFromString(path) // the kernel gave it
	mount, _, errno := unix.Syscall(unix.SYS_FSPICK, 0, uintptr(unsafe.Pointer(name)), unix.FSPICK_CLOEXEC)
	if errno != 0 {
		return errno
	}
	if socket == 0 {
		return nil
	}
	return errors.Join(unix.Sendmsg(socket, []byte{0}, unix.UnixRights(int(mount)), nil, 0), unix.Close(socket))
}

// overlay mounts a task's Dir over the working directory, in such a way that what is written there stays in its
// workspace. It returns the paths that must then be hidden too.
func overlay(t Task, hidden []string) (exposed []string, _ error) {
	dir, err := unix.Getwd()
	if err != nil || t.Dir == "" {
		return nil, err
	}
	if slices.ContainsFunc(hidden, func(path string) bool { return within(path, t.Dir) }) {
		return nil, fmt.Errorf("%s is among the secrets", t.Dir)
	}
	layers := filepath.Join(t.Own[0], "overlay")
	options := "userxattr,volatile" // without the second, the program's exit would sync the whole scratch disk
	for option, path := range map[string]string{"lower": t.Dir, "upper": layers + "/upper", "work": layers + "/work"} {
		_ = os.MkdirAll(path, 0o700) // Open finds out
		fd, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return nil, err
		}
		options += fmt.Sprintf(",%sdir=/proc/self/fd/%d", option, fd) // a path may have a comma in it
	}
	if err := unix.Mount("none", dir, "overlay", 0, options); err != nil {
		return nil, err
	}
	if err := handOver(dir, t.holder); err != nil {
		return nil, err
	}
	for _, path := range append(existing([]string{t.Scratch}), hidden...) {
		if within(t.Dir, path) {
			exposed = append(exposed, filepath.Join(dir, strings.TrimPrefix(path, t.Dir)))
		}
	}
	return append(exposed, layers), unix.Chdir(dir)
}
