// Package wakeups makes a process cheap that wakes often, and has little to do each time.
//
// Go wakes a second thread whenever a goroutine becomes ready, and its monitor thread then looks in every 20 µs.
// In a keeper or a member of the ledger, those two cost more than the work. See journal/keepers-cost.md.
package wakeups

import (
	"context"
	"runtime"
	"syscall"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
)

const (
	// slack is how late the kernel may end any of the process's sleeps.
	slack = time.Millisecond

	lookEvery = 200 * time.Millisecond
	// A process is busy if it has used a third of a processor, or has kept a timer waiting.
	busyFor, lateBy = lookEvery / 3, 20 * time.Millisecond
	// calmLooks is how many must find it not busy, before it does with one processor.
	calmLooks = 10
)

// Run has the process use one processor while it is calm, and all that it began with otherwise, until ctx ends.
func Run(ctx context.Context) {
	SetSlack()
	all, used, calm := runtime.GOMAXPROCS(0), processorTime(), 0
	defer runtime.GOMAXPROCS(all)
	for due := time.Now(); clock.Sleep(ctx, time.Until(due)); due = time.Now().Add(clock.UntilTick(lookEvery)) {
		before := used
		if used, calm = processorTime(), calm+1; used-before > busyFor || time.Since(due) > lateBy {
			calm = 0
		}
		if calm < calmLooks {
			runtime.GOMAXPROCS(all) // which is free if it changes nothing
		} else {
			runtime.GOMAXPROCS(1)
		}
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a wrong argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
