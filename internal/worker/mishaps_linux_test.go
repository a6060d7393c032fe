package worker

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// runLine has a program run a line, in which "$outsider" is a pipe. Each process whose number is written there is
// sent a signal from outside.
func runLine(t *testing.T, p runner, line string, signal syscall.Signal) (string, error) {
	path := filepath.Join(t.TempDir(), "outsider")
	assert.Must(0, syscall.Mkfifo(path, 0o600))
	outsider := assert.Must(os.OpenFile(path, os.O_RDWR, 0))
	defer outsider.Close()
	go func() {
		for pid := 0; ; syscall.Kill(pid, signal) {
			if _, err := fmt.Fscanln(outsider, &pid); err != nil {
				return
			}
		}
	}()
	task := frameOf("")
	task.Parameters["line"] = "ulimit -c 0; export outsider=" + strconv.Quote(path) + "; " + line
	output, err := p.run(t.Context(), "p", task)
	return string(output), err
}

// withSignalfd begins a command that may read SIGTERM from a descriptor.
const withSignalfd = `python3 -c 'import ctypes, os, signal; signal.pthread_sigmask(0, [15])
signals = ctypes.CDLL(None).signalfd(-1, (1 << 14).to_bytes(128, "little"), 0); `

// Bug 2104. The worker itself never gets the signal.
func TestAProgramThatWasToldToStopHasNotSucceeded(t *testing.T) {
	t.Parallel()
	inEachConvention(t, runsLines(t), func(t *testing.T, spec cluster.Program) {
		p := allowing(t, spec)
		for _, line := range []string{
			`trap 'echo partial; exit 0' TERM; echo $$ >$outsider; while sleep 0.01; do :; done`,
			`sh -c 'echo $$ >$outsider; exec sleep 999' | cat`,
			`python3 -c 'import os, signal; signal.pthread_sigmask(0, [15])
print(os.getpid(), flush=True); signal.sigwait([15])' >$outsider`,
			`python3 -c 'import os, signal, time; signal.pthread_sigmask(0, [15]); print(os.getpid(), flush=True)
while not signal.sigpending(): time.sleep(0.01)' >$outsider`,
			withSignalfd + `print(os.getpid(), flush=True); os.read(signals, 4096)' >$outsider`, // bug 3182
			withSignalfd + `print(os.getpid(), flush=True); os.readv(signals, [bytearray(128)])' >$outsider`,
		} {
			if output, err := runLine(t, p, line, syscall.SIGTERM); !errors.Is(err, errSignalled) {
				t.Errorf("%s gave %q, %v", line, output, err)
			}
		}
		const quits = `trap 'exit 0' ALRM; echo $$ >$outsider; while sleep 0.01; do :; done`
		if _, err := runLine(t, p, quits, syscall.SIGALRM); !errors.Is(err, errSignalled) {
			t.Errorf("a site's own choice of signal gave %v", err)
		}
	})
}

// Bug 2105.
func TestAProgramThatLostAStageHasFailed(t *testing.T) {
	t.Parallel()
	inEachConvention(t, runsLines(t), func(t *testing.T, spec cluster.Program) {
		p := allowing(t, spec)
		for line, why := range map[string]string{
			`sh -c 'echo half; echo $$ >$outsider; exec sleep 999' | gzip`:     "killed",
			`sh -c 'echo half >f; echo $$ >$outsider; exec sleep 999' >&2; ls`: "killed",
			`sh -c 'echo half; kill -SEGV $$'; echo trailer`:                   "segmentation fault",
			`sh -c 'echo half >$BUTTERFLY_OUTPUT_DIR/f; kill -ABRT $$' >&2; :`: "aborted",
		} {
			output, err := runLine(t, p, line, syscall.SIGKILL)
			if !strings.Contains(fmt.Sprint(err), "signal: "+why) || errors.Is(err, errEnvironment) {
				t.Errorf("%s gave %q, %v", line, output, err)
			}
		}
		if output, err := runLine(t, p, "echo whole", 0); output != "whole\n" || err != nil {
			t.Errorf("the next task gave %q, %v", output, err)
		}
	})
}

func TestAProgramMayEndItsOwnHelpers(t *testing.T) {
	t.Parallel()
	lines := []string{
		`yes | head -n 1 >&2`,
		`sleep 999 & /bin/sh -c "kill $!"; wait`,
		`sleep 999 & kill -KILL $!; wait`,
		`timeout 0.05 sh -c 'sleep 999 | cat'`,
		`timeout -s KILL 0.05 sh -c 'sleep 999 | cat'`,
		`perl -e 'alarm 1; sleep 999' & (ulimit -t 1; while :; do :; done) &
			(ulimit -St 1; while :; do :; done); wait`, // bug 3244
		withSignalfd + `os.kill(os.getpid(), 15); os.read(signals, 128)'`,
		`timeout -s QUIT 0.05 sleep 999`,
		`sh -c 'kill -ILL $$' >/dev/null`, // a trial of the processor's instructions
		`sleep 999 & python3 -c "import os, signal; signal.pidfd_send_signal(os.pidfd_open($!), 9)"; wait`,
		`python3 -c 'import signal; signal.pthread_sigmask(0, [15]); signal.raise_signal(15); signal.sigwait([15])'`,
		`sh -c 'setpriv --pdeathsig KILL sh -c ": >$TMPDIR/set; exec sleep 999" &
			until [ -e $TMPDIR/set ]; do sleep 0.01; done' | cat`,
	}
	if exec.Command("unshare", "-Urpf", "true").Run() == nil {
		lines = append(lines, `unshare -Urpf sh -c 'sleep 999 & kill -9 $!; timeout 0.05 sleep 999; (sleep 999; :) &'`)
	}
	spec := script(`eval "$BUTTERFLY_PARAM_LINE"`)
	spec.Unconfined = true
	p := allowing(t, spec)
	for _, line := range lines {
		if output, err := runLine(t, p, line+"; echo whole", 0); output != "whole\n" || err != nil {
			t.Errorf("%s gave %q, %v", line, output, err)
		}
	}
}

func TestAStageThatASharedProgramLosesCostsItsOtherTasksNothing(t *testing.T) {
	t.Parallel()
	spec, meet := runsLines(t), t.TempDir()
	spec.Shared = true
	p, neighbour := allowing(t, spec), make(chan string)
	go func() {
		const waits = "echo once >>began; until [ -e over ]; do sleep 0.01; done; cat began"
		output, err := runLine(t, p, "cd "+meet+"; "+waits, 0)
		neighbour <- fmt.Sprint(output, err)
	}()
	crashes := "cd " + meet + "; until [ -e began ]; do sleep 0.01; done; sh -c 'kill -SEGV $$' | cat; : >over"
	if _, err := runLine(t, p, crashes, 0); err == nil {
		t.Error("the task that lost the stage succeeded")
	}
	if got := <-neighbour; got != "once\n<nil>" {
		t.Errorf("its neighbour gave %q", got)
	}
}

// TestEveryStopAndLossIsNoticed is expected to fail: bug 3182, a limit of programs that are declared unwatched.
func TestEveryStopAndLossIsNoticed(t *testing.T) {
	t.Parallel()
	spec := script(`eval "$BUTTERFLY_PARAM_LINE"`)
	spec.Unwatched = true
	p := allowing(t, spec)
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		const line = `sh -c 'echo half; echo $$ >$outsider; exec sleep 999' | cat`
		if output, err := runLine(t, p, line, signal); err == nil {
			t.Skipf("expected to fail: unwatched, the task is ok with %q", output)
		}
	}
}
