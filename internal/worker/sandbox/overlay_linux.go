package sandbox

import (
	"errors"
	"os"
	"os/exec"
	"sync"

	"golang.org/x/sys/unix"
)

// CanOverlay reports whether a program that works in a directory can be given Layers. Linux may still refuse them.
func (s *Sandbox) CanOverlay(dir string) bool {
	return s.Kind == Namespaces && !s.wouldPinData() && !s.HasMounts(dir)
}

// An Overlay is the worker's hold on the one that a launcher mounts.
type Overlay struct {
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
	o := &Overlay{}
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
