package wakeups

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAThreadThatIsAlreadyRunningGetsTheSlack(t *testing.T) {
	ready, done := make(chan struct{}), make(chan bool)
	go func() {
		runtime.LockOSThread()
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0)
		close(ready)
		got := 0
		for began := time.Now(); got != int(slack) && time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
			got, _ = unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		}
		done <- got == int(slack)
	}()
	<-ready
	SetSlack()
	if !<-done {
		t.Error("the thread kept its own")
	}
}
