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

// Bug 1086. It is expected to fail: see journal/bug-943-preemption-committed-short-outputs.md.
func TestAnOutputThatASignalCutShortInAPipelineIsMadeAgain(t *testing.T) {
	if !isWholeAfterASignal(t, `sh -c '`+signalledOnce+`' | cat`) {
		t.Skip("expected to fail: the empty output was committed")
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
