package bundle

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A request is overdue after so long, and as much again as its bytes need at slowestRate a second. It is not given up.
const overdueAfter, slowestRate = 30 * time.Second, 10 * frame.MiB

// Waits is what some piece of work is waiting for from an archive.
type Waits struct {
	mu   sync.Mutex
	open []*wait
}

type wait struct {
	what       string
	since, due time.Time
}

type waitsKey struct{}

// Watch has the Waits know of each request that is made with the context.
func (w *Waits) Watch(ctx context.Context) context.Context {
	return context.WithValue(ctx, waitsKey{}, w)
}

// Await notes a request that moves so many bytes, until `over` is called.
func Await(ctx context.Context, what string, size int64) (over func()) {
	w, watched := ctx.Value(waitsKey{}).(*Waits)
	if !watched {
		return func() {}
	}
	this := &wait{what, time.Now(), time.Now().Add(overdueAfter + time.Duration(size/slowestRate)*time.Second)}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.open = append(w.open, this)
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.open = slices.DeleteFunc(w.open, func(other *wait) bool { return other == this })
	}
}

// Overdue names the oldest request that is, or is nil.
func (w *Waits) Overdue() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, open := range w.open {
		if time.Now().After(open.due) {
			return fmt.Errorf("the archive has left %s unfinished for over %v", open.what,
				open.due.Sub(open.since).Round(time.Second))
		}
	}
	return nil
}
