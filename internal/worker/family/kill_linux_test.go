package family

import (
	"os/exec"
	"syscall"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

// Bug 2506.
func TestAStrangerWithTheFirstProcessesNumberIsSpared(t *testing.T) {
	f, first, stranger := New(), exec.Command("true"), exec.Command("sleep", "999")
	first.SysProcAttr, stranger.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}, &syscall.SysProcAttr{Setpgid: true}
	assert.Must(0, f.Start(first))
	f.Wait(first)
	assert.Must(0, stranger.Start())
	f.first = stranger.Process.Pid // as when the numbers wrap
	f.Kill()
	f.End()
	assert.Must(0, stranger.Process.Signal(syscall.SIGTERM))
	if err := stranger.Wait(); err.Error() != "signal: terminated" {
		t.Errorf("the stranger ended with %v", err)
	}
}
