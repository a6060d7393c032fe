package worker

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 943.
func TestAnOutputThatASignalCutShortIsMadeAgain(t *testing.T) {
	if !isWholeAfterASignal(t, `trap 'echo partial; exit 0' USR1; `+signalledOnce) {
		t.Error("the partial output was committed")
	}
}

// Bug 1086.
func TestAnOutputThatASignalCutShortInAPipelineIsMadeAgain(t *testing.T) {
	if !isWholeAfterASignal(t, `sh -c '`+signalledOnce+`' | cat`) {
		t.Error("the empty output was committed")
	}
}

// Bug 1086. The worker may hear of the signal only after the program has ended.
func TestAShellThatHidesAChildsDeathIsHeld(t *testing.T) {
	t.Parallel()
	for _, line := range []string{
		`sh -c 'sleep 3; kill $$' | cat`, `x=$(sh -c 'sleep 3; kill -USR1 $$'); true`,
		`trap 'exit 0' INT; (sleep 3; kill -INT 0) & env --default-signal sleep 60`,
		`sh -c 'kill $$' | cat`, `bash -c 'x=$(kill $BASHPID); true'`, `sh -c 'trap "exit 0" TERM; kill $$'; true`,
	} {
		t.Run(line, func(t *testing.T) {
			t.Parallel()
			if !isHeld(t, script(line)) {
				t.Error("its success is not held")
			}
		})
	}
}

// isHeld has a program succeed, and reports whether that is held.
func isHeld(t *testing.T, spec cluster.Program) bool {
	p, task := allowing(t, spec), frameOf("")
	_, err := p.run(t.Context(), "p", task)
	if err != nil {
		t.Fatal(err)
	}
	return task.process.mayHideAStop()
}

// Bug 1086.
func TestAPythonProgramThatCatchesKeyboardInterruptIsHeld(t *testing.T) {
	t.Parallel()
	const catches = "try: signal.raise_signal(signal.SIGINT)\nexcept KeyboardInterrupt: pass"
	if !isHeld(t, served(t, catches, "lambda task: task.data")) {
		t.Error("its success is not held")
	}
}

// Bugs 1086 and 2104.
func TestAPythonProgramThatIsInterruptedFromOutsideHasNotSucceeded(t *testing.T) {
	t.Parallel()
	meet := filepath.Join(t.TempDir(), "meet")
	assert.Must(0, syscall.Mkfifo(meet, 0o600))
	const text = `import os, sys, time
try:
    with open(sys.argv[1], "w") as f: f.write(str(os.getpid()))
    while True: time.sleep(0.1)
except KeyboardInterrupt: pass`
	go func() {
		syscall.Kill(assert.Must(strconv.Atoi(string(assert.Must(os.ReadFile(meet))))), syscall.SIGINT)
	}()
	p := allowing(t, cluster.Program{Command: []string{"python3", "-c", text, meet}, Dir: t.TempDir()})
	if _, err := p.run(t.Context(), "p", frameOf("")); !errors.Is(err, errSignalled) {
		t.Errorf("it gave %v", err)
	}
}

// signalledOnce is a script whose first attempt gets the signal that its worker got.
const signalledOnce = `[ -e told ] || { : >started; until [ -e told ]; do sleep 0.02; done; kill -USR1 $$; }
	echo whole`

// isWholeAfterASignal is not for parallel tests, since every worker in this process would get the signal.
func isWholeAfterASignal(t *testing.T, program string) bool {
	meet := t.TempDir()
	s := newSite(t, 1, 1, script("cd "+meet+"; "+program))
	s.start(keeper0, s.keeper)
	s.start(worker0, Run)
	s.emit(1)
	eventually(t, "the program starts", func() bool {
		_, err := os.Stat(filepath.Join(meet, "started"))
		return err == nil
	})
	syscall.Kill(os.Getpid(), syscall.SIGUSR1)
	os.WriteFile(filepath.Join(meet, "told"), nil, 0o600)
	key := raw.At(0).InPass(frame.Prompt)
	return s.awaitResults()[key].Sum == key.SumOf([]byte("whole\n"))
}

func TestAHandlerThatAnotherThreadUncatchesHoldsNothing(t *testing.T) {
	t.Parallel()
	task := frameOf("uncatch")
	_, err := allowing(t, goProgram(t, true)).run(t.Context(), "p", task)
	if err != nil || task.process.mayHideAStop() {
		t.Errorf("its success is held: %v", err)
	}
}
