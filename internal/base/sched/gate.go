package sched

import (
	"runtime"
	"time"
)

// longestAtGate bounds a wait at a Gate, so that a peer does not take the work behind it for stalled.
const longestAtGate = 500 * time.Millisecond

// gatePause is about one step of the work. Looking more often would itself take the processor.
const gatePause = time.Millisecond

// A Gate lets bulk work begin one step at a time, and only when next to nothing else is waiting for a processor.
// Other work then waits behind a step or two, and not behind one of every connection. On idle processors it costs
// nothing.
type Gate chan struct{}

// NewGate makes an open one.
func NewGate() Gate { return make(Gate, 1) }

// Pass returns when the caller's step may begin.
func (g Gate) Pass() {
	select {
	case g <- struct{}{}:
	case <-time.After(longestAtGate):
		return
	}
	for began := time.Now(); runnable() > runtime.GOMAXPROCS(0) && time.Since(began) < patience; {
		time.Sleep(gatePause)
	}
	<-g
}
