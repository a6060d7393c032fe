package node

import (
	"os"
	"os/signal"
	"syscall"
)

// OnHangUp has SIGHUP call a function until stop is called. It would otherwise end the process without a word.
// Under nohup, the signal stays ignored.
func OnHangUp(react func()) (stop func()) {
	signals := make(chan os.Signal, 1)
	if !signal.Ignored(syscall.SIGHUP) {
		signal.Notify(signals, syscall.SIGHUP)
	}
	go func() {
		for range signals {
			react()
		}
	}()
	return func() {
		signal.Stop(signals)
		close(signals)
	}
}
