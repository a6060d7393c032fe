package trace

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
)

// A Stopwatch adds up the time for which the watch has held a program's threads.
type Stopwatch struct {
	handling atomic.Int64
	// tracer is the thread that traces the program, or zero. queuedBefore is its time in the run queue until then.
	tracer, queuedBefore atomic.Int64
}

// Total may be called while the program runs.
//
// On a busy machine a stop mostly waits for a processor: first the tracer's thread does, and then the program's.
// Linux tells the first, which stands for both.
func (s *Stopwatch) Total() time.Duration {
	queued := max(queuedTime(s.tracer.Load())-s.queuedBefore.Load(), 0)
	return time.Duration(s.handling.Load() + 2*queued)
}

// queuedTime is the nanoseconds for which one of this process's threads has waited for a processor, or zero.
func queuedTime(thread int64) (queued int64) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/schedstat", thread))
	_, _ = fmt.Sscan(string(text), new(int64), &queued)
	return queued
}
