package worker

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// Bug 943. It is not parallel, since every worker in this process would get the signal.
func TestAnOutputThatASignalCutShortIsMadeAgain(t *testing.T) {
	meet := t.TempDir()
	s := newSite(t, 1, 1, script("cd "+meet+`; trap 'echo partial; exit 0' USR1
		[ -e told ] || { : >started; until [ -e told ]; do sleep 0.02; done; kill -USR1 $$; }
		echo whole`))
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
	if r := s.awaitResults()[key]; r.Sum != key.SumOf([]byte("whole\n")) {
		t.Errorf("%+v was committed", r)
	}
}
