// Package sched makes up for what Go's scheduler lacks, which is chiefly priorities.
//
// Overload causes work of its own, such as refusals and handshakes. Await, Turnstile and Gate keep that work to the
// time that the processors have to spare. The work that would end the overload otherwise waits behind thousands of
// those. See journal/bugs/bug-952-too-many-frames.md.
package sched

import (
	"runtime"
	"runtime/metrics"
	"time"
)

const (
	// A processor has time to spare once no more than fewRunnable goroutines wait for it.
	fewRunnable = 8
	// That is looked at after each pause. The wait ends after patience in any case, so that nothing starves.
	pause, patience = 200 * time.Microsecond, 20 * time.Millisecond
)

// Await returns when the processors have done nearly all that is ready to run. Call it between small batches of work.
func Await() {
	for began := time.Now(); time.Since(began) < patience; {
		time.Sleep(pause)
		if runnable() <= fewRunnable*runtime.GOMAXPROCS(0) {
			return
		}
	}
}

// runnable counts the goroutines that wait for a processor.
func runnable() int {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64())
}

// A Turnstile lets goroutines pass in their order, with an Await between batches.
type Turnstile struct {
	batch  int
	passed chan int // has how many of this batch have passed, unless one is passing
}

// NewTurnstile makes one whose batches have so many goroutines for each processor.
func NewTurnstile(batch int) Turnstile {
	t := Turnstile{batch * runtime.GOMAXPROCS(0), make(chan int, 1)}
	t.passed <- 0
	return t
}

// Pass returns when it is the caller's turn.
func (t Turnstile) Pass() {
	passed := (<-t.passed + 1) % t.batch
	if passed == 0 {
		Await()
	}
	t.passed <- passed
}
