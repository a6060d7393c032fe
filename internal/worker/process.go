package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/work"
	"github.com/halcyon-daq/butterfly/internal/worker/sandbox"
)

// stderrKept is how much of a program's last words explain its failure.
const stderrKept = 400

// lastWordsWithin is how long they are waited for after it has exited, if a child keeps standard error open.
const lastWordsWithin = time.Second

// errEnvironment marks a failure that says nothing about the frame or the program.
var errEnvironment = errors.New("not the program's fault")

// errSignalled is an errEnvironment as far as one worker can tell. Its keeper sees whether it keeps befalling one frame.
var errSignalled error = signalled{}

type signalled struct{}

func (signalled) Error() string { return work.Signalled }
func (signalled) Unwrap() error { return errEnvironment }

// A process is a program and whatever it starts, in a process group of their own.
type process struct {
	cmd    *exec.Cmd
	stdin  *os.File
	stdout *os.File
	stderr tail
	exited chan struct{}
	build  *build // what was installed when it started, if it serves several frames
	stop   func() // kills the group, waits and closes the pipes; safe to repeat
}

// command prepares a program's process, with some more variables in its environment.
func (p *programs) command(spec cluster.Program, env ...string) *exec.Cmd {
	command := spec.Command
	if spec.Memory > 0 {
		// Go cannot set a child's limits before it runs, and a shell can. Files that are mapped to be read do not count as data.
		limit := fmt.Sprintf(`ulimit -d %d && exec "$@"`, spec.Memory/frame.KiB)
		command = append([]string{"/bin/sh", "-c", limit, "sh"}, command...)
	}
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Dir, cmd.Env, cmd.SysProcAttr = spec.Dir, slices.Concat(p.env, env), sandbox.OwnGroup()
	if !spec.Unconfined {
		p.sandbox.Confine(cmd)
	}
	return cmd
}

// start starts a process, with pipes to its standard input, output and error. They stay open until stop, since
// the first process may leave its work to others, which would take a closed pipe for the end of the frame or die of it.
func start(cmd *exec.Cmd, extra ...*os.File) (*process, error) {
	// Our own pipes, because Wait would close the package's.
	theirStdin, stdin, errIn := os.Pipe()
	stdout, theirStdout, errOut := os.Pipe()
	stderr, theirStderr, errErr := os.Pipe()
	defer closeAll(theirStdin, theirStdout, theirStderr)
	// The output goes first, so that nothing is read which was made from part of a frame.
	hangUp := func() { closeAll(stdout, stdin, stderr) }
	if err := cmp.Or(errIn, errOut, errErr); err != nil {
		hangUp()
		return nil, fmt.Errorf("%w: %w", errEnvironment, err)
	}
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = theirStdin, theirStdout, theirStderr, extra
	if err := cmd.Start(); err != nil {
		hangUp()
		for _, shortage := range []error{syscall.EAGAIN, syscall.ENOMEM, syscall.EMFILE, syscall.ENFILE} {
			if errors.Is(err, shortage) {
				return nil, fmt.Errorf("%w: %w", errEnvironment, err)
			}
		}
		return nil, err
	}

	p := &process{cmd: cmd, stdin: stdin, stdout: stdout, exited: make(chan struct{})}
	// Once only: when the group is gone, its number may come to mean another.
	kill := sync.OnceFunc(func() { _ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) })
	p.stop = sync.OnceFunc(func() {
		kill()
		_ = cmd.Process.Kill() // in case it left its group
		<-p.exited
		hangUp()
	})
	heard := make(chan struct{})
	go func() {
		_, _ = io.Copy(&p.stderr, stderr) // it ends with the last writer, or with stop
		close(heard)
	}()
	go func() {
		_ = cmd.Wait() // ProcessState says more
		clock.SleepUntil(context.Background(), heard, lastWordsWithin)
		close(p.exited)
		if !cmd.ProcessState.Success() {
			kill() // its children must not keep the output open
		}
	}()
	return p, nil
}

// closeAll passes over those that are nil or closed.
func closeAll(files ...*os.File) {
	for _, f := range files {
		f.Close()
	}
}

func (p *process) alive() bool { return !clock.Signalled(p.exited) }

// wait returns nil if the process exits with status 0.
func (p *process) wait() error {
	<-p.exited
	state := p.cmd.ProcessState
	switch {
	case state.Success():
		return nil
	case preempted(state.Sys().(syscall.WaitStatus)):
		return fmt.Errorf("%w: %s", errSignalled, state)
	}
	return p.explain(errors.New(state.String()))
}

// preempted recognises preemption. A batch system signals every process of a job,
// and the program may die before the worker hears. SIGKILL is not among these:
// it is also how a frame dies that needs too much memory.
func preempted(status syscall.WaitStatus) bool {
	const byShell = 128 // a shell whose child died of a signal exits with this plus its number
	signal := syscall.Signal(status.ExitStatus() - byShell)
	if status.Signaled() {
		signal = status.Signal()
	}
	return signal == syscall.SIGTERM || signal == syscall.SIGINT || signal == syscall.SIGHUP
}

// explain adds to an error the last that the process wrote to standard error.
func (p *process) explain(err error) error {
	if words := p.stderr.String(); words != "" {
		return fmt.Errorf("%w: %s", err, summarize(words))
	}
	return err
}

// summarize repeats the last of several lines in front of them. That is the one in which a traceback gives its reason.
func summarize(words string) string {
	words = strings.TrimSpace(words)
	if i := strings.LastIndexByte(words, '\n'); i >= 0 {
		return strings.TrimSpace(words[i:]) + "\n" + words
	}
	return words
}

// A tail keeps the last of what is written to it.
type tail struct {
	mu   sync.Mutex
	last []byte
}

func (t *tail) Write(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last = append(t.last, p[max(0, len(p)-stderrKept):]...)
	t.last = t.last[max(0, len(t.last)-stderrKept):]
	return len(p), nil
}

func (t *tail) reset() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last = nil
}

func (t *tail) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return strings.TrimSpace(string(t.last))
}

// await waits, until ctx ends, for something of which the kernel gives no notice. Mostly it has happened, or is just about to.
func await(ctx context.Context, happened func() bool) {
	for pause := 50 * time.Microsecond; !happened() && clock.Sleep(ctx, pause); {
		pause = min(2*pause, 20*time.Millisecond)
	}
}
