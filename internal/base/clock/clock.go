// Package clock is a node's only source of wall-clock time, and has helpers for loops that wait.
//
// The wall clock labels things for people and decides nothing, so no two nodes need agree
// on it. Drills prove that by skewing it: Now adds an offset, which it reads from a file.
package clock

import (
	"context"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// OffsetFileEnv names a file that holds a Go duration, which is added to the
// wall clock. The file may change or be absent while the process runs.
// That lets one machine play nodes whose clocks differ; there is no gain to measure. It is unset because it falsifies the times that a node
// records. Set it only in tests and drills. No journal entry is about it.
const OffsetFileEnv = "BUTTERFLY_CLOCK_OFFSET_FILE"

const pollEvery = 200 * time.Millisecond

var (
	offset atomic.Int64
	follow = sync.OnceFunc(func() {
		path := os.Getenv(OffsetFileEnv)
		if path == "" {
			return
		}
		readOffset(path)
		go func() {
			for range time.Tick(pollEvery) {
				readOffset(path)
			}
		}()
	})
)

// Now is the wall-clock time. It has no monotonic reading: measure intervals with time.Now.
func Now() time.Time {
	follow()
	return time.Now().Round(0).Add(time.Duration(offset.Load()))
}

// Sleep waits for d on the monotonic clock, or until ctx ends. It reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool { return SleepUntil(ctx, nil, d) }

// SleepUntil is Sleep, cut short by a signal.
func SleepUntil(ctx context.Context, signal <-chan struct{}, d time.Duration) bool {
	select {
	case <-signal:
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Tick is Sleep until the next multiple of a period. Loops that tick then wake their process together, and waking it
// costs far more than most of them do.
func Tick(ctx context.Context, period time.Duration) bool { return Sleep(ctx, UntilTick(period)) }

// UntilTick is how long Tick would sleep. It passes over a multiple that is at hand, so that a wall clock which lags
// cannot bring the same one twice.
func UntilTick(period time.Duration) time.Duration {
	margin := period / 8
	return period + margin - (time.Duration(time.Now().UnixNano())+margin)%period
}

// Pace is Sleep until a gap has passed since some time. It sets no timer if that is so already.
func Pace(ctx context.Context, since time.Time, gap time.Duration) bool {
	if left := gap - time.Since(since); left > 0 {
		return Sleep(ctx, left)
	}
	return ctx.Err() == nil
}

// Await waits for a signal, however long it takes. It reports false if ctx ended first.
func Await(ctx context.Context, signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	case <-ctx.Done():
		return false
	}
}

// Signalled takes a signal that has come, and never waits for one. A closed channel is always signalled.
func Signalled(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// Wake wakes the loop that waits on a channel with room for one, unless a wake-up is already waiting there. It never blocks.
func Wake(loop chan<- struct{}) {
	select {
	case loop <- struct{}{}:
	default:
	}
}

func readOffset(path string) {
	text, _ := os.ReadFile(path)                                // absent means no offset,
	d, _ := time.ParseDuration(strings.TrimSpace(string(text))) // and so does empty
	offset.Store(int64(d))
}
