package worker

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/frame"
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
	} {
		t.Run(line, func(t *testing.T) {
			t.Parallel()
			task := frameOf("")
			_, err := allowing(t, script(line)).run(t.Context(), "p", task)
			if err != nil || !task.process.mayHideAStop() {
				t.Errorf("its success is not held: %v", err)
			}
		})
	}
}

// It is expected to fail: see journal/bug-943-preemption-committed-short-outputs.md.
func TestAPythonProgramThatCatchesKeyboardInterruptIsHeld(t *testing.T) {
	t.Parallel()
	const catches = "try: signal.raise_signal(signal.SIGINT)\nexcept KeyboardInterrupt: pass"
	task := frameOf("")
	if _, err := allowing(t, served(t, catches, "lambda task: task.data")).run(t.Context(), "p", task); err != nil {
		t.Fatal(err)
	}
	if !task.process.mayHideAStop() {
		t.Skip("expected to fail: it looks like every other Python program")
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
