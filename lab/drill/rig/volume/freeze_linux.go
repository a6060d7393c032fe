package volume

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/lab/drill/rig/namespace"
)

// A freeze outlasts the process that asked for it, and a writer that waits for
// it cannot be killed. So each freeze is held by a guard: this same program,
// started under another name, which thaws the file system when its parent dies.
const guardName = "thaw-guard"

const (
	freezeIoctl = 0xc0045877 // FIFREEZE
	thawIoctl   = 0xc0045878 // FITHAW

	// frozenLine is what a guard prints once the file system is frozen.
	frozenLine = "frozen\n"
)

func init() {
	if os.Args[0] != guardName {
		return
	}
	if err := guard(syscall.Stderr + 1); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
	os.Exit(0)
}

// guard keeps the file system of an open directory frozen until a signal comes.
func guard(root int) error {
	ending := make(chan os.Signal, 1)
	signal.Notify(ending, unix.SIGTERM, unix.SIGINT, unix.SIGHUP, unix.SIGQUIT, unix.SIGPIPE)
	if err := unix.IoctlSetInt(root, freezeIoctl, 0); err != nil {
		return err
	}
	fmt.Print(frozenLine)
	<-ending
	return unix.IoctlSetInt(root, thawIoctl, 0)
}

// A freeze is a file system that takes no writes until it is thawed.
type freeze struct {
	root  *os.File
	guard *exec.Cmd
}

// newFreeze freezes the file system that is mounted at a directory of the namespace.
func newFreeze(mounts *namespace.Mounts, at string) (*freeze, error) {
	root, err := os.Open(mounts.Path(at))
	if err != nil {
		return nil, err
	}
	f := &freeze{root: root, guard: &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{guardName}, ExtraFiles: []*os.File{root},
		// In a session of its own, it survives a signal to the drill's whole process group.
		SysProcAttr: &syscall.SysProcAttr{Setsid: true, Pdeathsig: unix.SIGTERM},
	}}
	output, err := f.guard.StdoutPipe()
	if err == nil {
		err = mounts.Do(f.guard.Start)
	}
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	line, err := bufio.NewReader(output).ReadString('\n')
	if line != frozenLine {
		return nil, errors.Join(fmt.Errorf("freezing %s: %s", at, line), err, f.thaw())
	}
	return f, nil
}

// thaw lets the waiting writes complete, even if somebody has killed the guard.
func (f *freeze) thaw() error {
	_ = f.guard.Process.Signal(unix.SIGTERM)
	_ = f.guard.Wait()
	err := unix.IoctlSetInt(int(f.root.Fd()), thawIoctl, 0)
	if errors.Is(err, unix.EINVAL) { // it is not frozen: the guard did its job
		err = nil
	}
	return errors.Join(err, f.root.Close())
}
