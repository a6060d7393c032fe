package namespace

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// Spawn runs fn on a thread of its own, which ends with it. So fn may change
// the thread for good: its namespaces, its priority.
func Spawn(fn func()) {
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() != unix.Getpid() {
			fn()
			return
		}
		// The main thread never ends, and /proc/self describes it. Hold it
		// until fn has been given another.
		defer runtime.UnlockOSThread()
		started := make(chan struct{})
		Spawn(func() { close(started); fn() })
		<-started
	}()
}

// A Net is a network namespace.
type Net struct{ file *os.File }

// NewNet makes a network namespace with no interface up.
func NewNet() (*Net, error) {
	var n *Net
	done := make(chan error)
	Spawn(func() {
		err := unix.Unshare(unix.CLONE_NEWNET)
		if err == nil {
			n, err = currentNet()
		}
		done <- err
	})
	if err := <-done; err != nil {
		return nil, fmt.Errorf("making a network namespace (needs CAP_SYS_ADMIN): %w", err)
	}
	return n, nil
}

func currentNet() (*Net, error) {
	file, err := os.Open("/proc/thread-self/ns/net")
	return &Net{file}, err
}

// Fd identifies the namespace to the kernel.
func (n *Net) Fd() int { return int(n.file.Fd()) }

// Close lets the namespace go once no process or socket is left in it.
func (n *Net) Close() error { return n.file.Close() }

// join moves the calling thread into the namespace. It holds the descriptor
// meanwhile: after a Close, the same number could name another namespace.
func (n *Net) join() (err error) {
	raw, err := n.file.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = unix.Setns(int(fd), unix.CLONE_NEWNET) })
	return errors.Join(closed, err)
}

// enter moves the calling goroutine into the namespace until it calls leave.
func (n *Net) enter() (leave func(), err error) {
	runtime.LockOSThread()
	home, err := currentNet()
	if err == nil {
		err = n.join()
	}
	if err != nil {
		_ = home.Close()
		runtime.UnlockOSThread()
		return nil, fmt.Errorf("entering a network namespace: %w", err)
	}
	return sync.OnceFunc(func() {
		if err := home.join(); err != nil {
			panic(fmt.Sprintf("a thread cannot leave a network namespace: %v", err))
		}
		_ = home.Close()
		runtime.UnlockOSThread()
	}), nil
}

// Do runs fn in the namespace. The sockets and processes that fn makes stay
// there; the goroutines that it starts are outside.
func (n *Net) Do(fn func() error) error {
	leave, err := n.enter()
	if err != nil {
		return err
	}
	defer leave()
	return fn()
}

// Dial connects from the namespace to a numeric address.
func (n *Net) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	leave, err := n.enter()
	if err != nil {
		return nil, err
	}
	defer leave()
	// Leave as soon as the socket exists, so that waiting holds no thread.
	dialer := net.Dialer{Control: func(string, string, syscall.RawConn) error { leave(); return nil }}
	return dialer.DialContext(ctx, network, address)
}

// Mounts is a private mount namespace, and the one thread that lives in it.
type Mounts struct {
	thread int
	work   chan func()
}

// NewMounts makes a mount namespace whose mounts no other namespace sees.
func NewMounts() (*Mounts, error) {
	m := &Mounts{work: make(chan func())}
	ready := make(chan error)
	Spawn(func() {
		m.thread = unix.Gettid()
		err := unix.Unshare(unix.CLONE_FS | unix.CLONE_NEWNS)
		if err == nil {
			err = unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, "")
		}
		if err == nil {
			// Programs get copies of this namespace. A volume that is unmounted here must not live on in them.
			err = unix.Mount("", "/", "", unix.MS_REC|unix.MS_SHARED, "")
		}
		ready <- err
		if err != nil {
			return
		}
		for fn := range m.work {
			fn()
		}
	})
	if err := <-ready; err != nil {
		return nil, fmt.Errorf("making a mount namespace (needs CAP_SYS_ADMIN): %w", err)
	}
	return m, nil
}

// Do runs fn on the namespace's thread, one call at a time. That thread lasts
// until Close, so a process started here may ask to die with its parent.
func (m *Mounts) Do(fn func() error) error {
	done := make(chan error)
	m.work <- func() { done <- fn() }
	return <-done
}

// Path is how any thread reaches what an absolute path names in the namespace.
func (m *Mounts) Path(path string) string {
	return fmt.Sprintf("/proc/%d/task/%d/root%s", os.Getpid(), m.thread, path)
}

// Close ends the thread. The mounts go with the last process that has them.
func (m *Mounts) Close() { close(m.work) }
