package local

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/worker/sandbox"
)

// stopGrace is how long a node has after SIGTERM. Killing it then loses nothing.
const stopGrace = 4 * time.Second

type process struct {
	cmd      *exec.Cmd
	expected atomic.Bool // its end was asked for
	done     chan struct{}
}

func (p *process) ended() bool { return clock.Signalled(p.done) }

func (c *Cluster) latest(name string) *process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.processes[name]
}

func (c *Cluster) running(name string) *process {
	if p := c.latest(name); p != nil && !p.ended() {
		return p
	}
	return nil
}

// StartNode starts one node, and does not wait until it is ready.
func (c *Cluster) StartNode(name string) error {
	n := c.Config.Node(name)
	if n == nil {
		return fmt.Errorf("the cluster has no node named %q", name)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.processes[name]; p != nil && !p.ended() {
		return fmt.Errorf("%s is already running", name)
	}
	log, err := os.OpenFile(c.LogPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	argv := c.Argv(n)
	p := &process{cmd: exec.Command(argv[0], argv[1:]...), done: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr, p.cmd.SysProcAttr = log, log, sandbox.OwnGroup()
	if c.Wrap != nil {
		c.Wrap(n, p.cmd)
	}
	started := make(chan error)
	go c.supervise(name, p, started)
	if err := <-started; err != nil {
		return fmt.Errorf("starting %s: %w", name, err)
	}
	c.processes[name] = p
	return nil
}

func (c *Cluster) supervise(name string, p *process, started chan<- error) {
	// Linux kills the node when the thread that started it ends, not the process.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := p.cmd.Start()
	if started <- err; err != nil {
		return
	}
	_ = p.cmd.Wait() // ProcessState says how it went
	close(p.done)
	if c.Exited != nil && !p.expected.Load() {
		c.Exited(name, p.cmd.ProcessState)
	}
}

// Signal sends a signal to a node.
func (c *Cluster) Signal(name string, signal os.Signal) error {
	p := c.running(name)
	if p == nil {
		return fmt.Errorf("%s is not running", name)
	}
	return p.cmd.Process.Signal(signal)
}

// Kill sends SIGKILL to a node and waits until it is gone. One that has already ended is no error.
func (c *Cluster) Kill(name string) error {
	p := c.latest(name)
	if p == nil {
		return fmt.Errorf("%s was never started", name)
	}
	p.signal(syscall.SIGKILL)
	<-p.done
	return nil
}

// StopNode sends SIGTERM to a node, as a service manager would, and waits until it is gone.
func (c *Cluster) StopNode(name string) error {
	if c.running(name) == nil {
		return fmt.Errorf("%s is not running", name)
	}
	c.stopNodes([]*cluster.Node{c.Config.Node(name)})
	return nil
}

// signal asks for the end of a process that may have ended already.
func (p *process) signal(signals ...os.Signal) {
	p.expected.Store(true)
	for _, signal := range signals {
		_ = p.cmd.Process.Signal(signal)
	}
}

// Stop ends every node, and lets go of the directory and the ports.
// Prepare resumes the cluster.
func (c *Cluster) Stop() {
	c.stopped.Do(func() {
		// Workers go first, while there are keepers to hand their leases back to.
		c.stopNodes(c.Config.Select("", cluster.Worker))
		c.stopNodes(c.Config.Nodes)
		c.release()
	})
}

func (c *Cluster) release() {
	_ = os.Remove(c.InfoPath()) // it may never have been written
	c.ports.release()
	c.lock.Close()
}

func (c *Cluster) stopNodes(nodes []*cluster.Node) {
	var stopping []*process
	for _, n := range nodes {
		if p := c.running(n.Name); p != nil {
			p.signal(syscall.SIGTERM, syscall.SIGCONT)
			stopping = append(stopping, p)
		}
	}
	late := time.AfterFunc(stopGrace, func() {
		for _, p := range stopping {
			p.signal(syscall.SIGKILL)
		}
	})
	defer late.Stop()
	for _, p := range stopping {
		<-p.done
	}
}
