package worker

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func sharing(t *testing.T) (p runner, pid func() string) {
	spec := goProgram(t, false)
	spec.Shared = true
	p = allowing(t, spec)
	return p, func() string {
		t.Helper()
		output, err := p.run(t.Context(), "p", frameOf("pid"))
		if err != nil {
			t.Fatal(err)
		}
		return string(output)
	}
}

// hold has the program begin a frame, and wait with it until finish is called.
func hold(ctx context.Context, t *testing.T, p runner) (finish func() (pid string, err error)) {
	file := filepath.Join(t.TempDir(), "held")
	var output []byte
	done := make(chan error, 1)
	go func() {
		var err error
		output, err = p.run(ctx, "p", frameOf("hold "+file))
		done <- err
	}()
	eventually(t, "the program has the frame", func() bool { _, err := os.Stat(file); return err == nil })
	eventually(t, "the worker has seen the program load", func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		h := p.shared[sharedKey{program: "p"}]
		return h == nil || clock.Signalled(h.loaded)
	})
	return func() (string, error) {
		os.WriteFile(file+".go", nil, 0o644)
		err := <-done
		return string(output), err
	}
}

func TestASharedProgramWorksOnFramesAtOnce(t *testing.T) {
	p, pid := sharing(t)
	finish, first := hold(t.Context(), t, p), pid()
	output, err := p.run(t.Context(), "p", frameOf(strings.Repeat("x", 1<<20)))
	if want := "7 s001 4 again a-1 map[gain.adc:2] 1048576"; err != nil || string(output) != want {
		t.Errorf("got %q, %v", output, err)
	}
	if _, err := p.run(t.Context(), "p", frameOf("refuse")); err == nil || err.Error() != "bad pedestal" {
		t.Errorf("a refusal gave %v", err)
	}
	if held, err := finish(); err != nil || held != first || pid() != first {
		t.Errorf("process %s answered for %s: %v", held, first, err)
	}
}

func TestASharedProgramKeepsItsStandardOutputOpen(t *testing.T) {
	p, _ := sharing(t)
	if _, err := p.run(t.Context(), "p", frameOf("collect")); err != nil {
		t.Error(err)
	}
}

func TestASharedProgramsCrashFailsOnlyTheFrameThatCausedIt(t *testing.T) {
	p, pid := sharing(t)
	finish, first := hold(t.Context(), t, p), pid()
	if _, err := p.run(t.Context(), "p", frameOf("crash")); err == nil || !strings.Contains(err.Error(), "last words") {
		t.Errorf("the crash gave %v", err)
	}
	if held, err := finish(); err != nil || held == first {
		t.Errorf("its neighbour was answered by process %q after %s: %v", held, first, err)
	}
}

// A keeper counts such ends against a frame, so they must be its own.
func TestASignalThatEndsASharedProgramIsReportedOnlyForTheFrameThatCausedIt(t *testing.T) {
	p, _ := sharing(t)
	finish := hold(t.Context(), t, p)
	if _, err := p.run(t.Context(), "p", frameOf("signal")); !errors.Is(err, errSignalled) {
		t.Errorf("the signal gave %v", err)
	}
	if _, err := finish(); err != nil {
		t.Errorf("its neighbour got %v", err)
	}
}

func TestASharedProgramIsReplacedOnlyIfItMayBeStuck(t *testing.T) {
	p, pid := sharing(t)
	first := pid()
	ctx, cancel := context.WithCancel(t.Context())
	finish := hold(ctx, t, p)
	pid()
	cancel()
	time.Sleep(50 * time.Millisecond)
	if finish(); pid() != first {
		t.Error("a program that answers was replaced")
	}

	stuck := p.shared[sharedKey{program: "p"}]
	syscall.Kill(stuck.cmd.Process.Pid, syscall.SIGSTOP)
	ctx, cancel = context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if p.run(ctx, "p", frameOf("hang")); stuck.alive() || pid() == first {
		t.Error("a program that answers nothing was kept")
	}
}

// A process that is stuck in the kernel outlives SIGKILL. Its worker must not fall silent until it has gone.
func TestASharedProgramThatIsSlowToDieHoldsUpNothingElse(t *testing.T) {
	p, pid := sharing(t)
	ctx, cancel := context.WithCancel(t.Context())
	finish := hold(ctx, t, p)
	dying, dead := make(chan struct{}), make(chan struct{})
	p.mu.Lock()
	stop := p.shared[sharedKey{program: "p"}].stop
	p.shared[sharedKey{program: "p"}].stop = func() { close(dying); <-dead; stop() }
	p.mu.Unlock()
	cancel()
	<-dying
	giveUp := time.AfterFunc(time.Minute, func() { close(dead) })
	p.offered()
	pid()
	if !giveUp.Stop() {
		t.Fatal("heartbeats and other frames waited for it")
	}
	close(dead)
	finish()
}

// A goroutine cannot be killed, so only its process's end stops it.
func TestASharedProgramThatKeepsAStoppedTaskIsReplaced(t *testing.T) {
	p, pid := sharing(t)
	p.deadline = func() time.Duration { return 0 }
	ctx, cancel := context.WithCancel(t.Context())
	defer hold(ctx, t, p)()
	finishNeighbour, first := hold(t.Context(), t, p), pid()
	kept := p.shared[sharedKey{program: "p"}]
	cancel()
	eventually(t, "another process answers", func() bool { return pid() != first })
	if held, err := finishNeighbour(); err != nil || held != first {
		t.Errorf("its neighbour was answered by process %q, not %s: %v", held, first, err)
	}
	eventually(t, "the first process is dead", func() bool { return !kept.alive() })
}

// Bug 898: each new process's load made a task late, and so had that process replaced in turn.
func TestASharedProgramIsNotReplacedForATaskThatWasStoppedWhileItLoaded(t *testing.T) {
	t.Parallel()
	gate, spec := filepath.Join(t.TempDir(), "gate"), goProgram(t, false)
	spec.Command = append(
		[]string{"sh", "-c", `until [ -e "$0" ]; do sleep 0.01; done; exec "$@"`, gate},
		spec.Command...)
	spec.Shared, spec.Timeout = true, time.Millisecond
	p, stopped := allowing(t, spec), frameOf("pid")
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := p.run(ctx, "p", stopped); err == nil {
		t.Fatal("a program answered before it had loaded")
	}
	time.Sleep(2 * exitWithin)
	write(t, gate, "", 0o600)
	next := frameOf("pid")
	if _, err := p.run(t.Context(), "p", next); err != nil || next.process != stopped.process {
		t.Errorf("the next task had another process: %v", err)
	}
}

// Bug 875.
func TestATaskOfASharedGoProgramEndsAtItsTimeout(t *testing.T) {
	t.Parallel()
	spec := goProgram(t, false)
	spec.Shared, spec.Timeout = true, 100*time.Millisecond
	p := allowing(t, spec)
	finishNeighbour, late := hold(t.Context(), t, p), frameOf("hang") // run sets the neighbour no timeout
	done := make(chan struct{})
	go func() {
		defer close(done)
		if _, _, err := p.runBuild(t.Context(), "p", "", late); !errors.Is(err, errTimeout) {
			t.Errorf("the task that hangs gave %v", err)
		}
	}()
	for ended := false; !ended; { // so that the process is not taken to be stuck
		ended = clock.Signalled(done)
		_, _ = p.run(t.Context(), "p", frameOf("pid"))
	}
	eventually(t, "the task's process is dead", func() bool { return !late.process.alive() })
	if _, err := finishNeighbour(); err != nil {
		t.Errorf("its neighbour got %v", err)
	}
}

func TestAPythonTaskOfASharedProgramIsKilledWithItsChildren(t *testing.T) {
	// The task keeps Python's lock while it sleeps, as C++ code does. The pipe ends when it and its child are dead.
	const text = `
import ctypes, os, subprocess, sys
sys.path.append(os.environ["BUTTERFLY_DIR"])
from program import serve
def process(task):
    if task.data == b"crash":
        os._exit(0)
    if task.data:
        subprocess.Popen(["sleep", "600"], stdout=(pipe := open(task.data, "wb", 0)))
        pipe.write(b"x")
        ctypes.PyDLL(None).sleep(600)
    return b"%d" % first
first = os.getpid()
serve(process)`
	spec := cluster.Program{Command: []string{"python3", "-B", "-c", text}, Shared: true}
	spec.Dir = "../../python/src/butterfly"
	p := allowing(t, spec)
	fifo := filepath.Join(t.TempDir(), "fifo")
	if err := syscall.Mkfifo(fifo, 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	go p.run(ctx, "p", frameOf(fifo))
	pipe, err := os.Open(fifo)
	if err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	pipe.Read(make([]byte, 1))
	first, err := p.run(t.Context(), "p", frameOf(""))
	if err != nil {
		t.Fatal(err)
	}
	cancel()
	pipe.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := pipe.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the task runs on: %v", err)
	}
	if _, err := p.run(t.Context(), "p", frameOf("crash")); err == nil {
		t.Error("a task that died succeeded")
	}
	if last, err := p.run(t.Context(), "p", frameOf("")); err != nil || string(last) != string(first) {
		t.Errorf("process %s became %q: %v", first, last, err)
	}
}
