package storage

import (
	"context"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// A Bell wakes the keepers who wait for an inventory to change. It is safe for concurrent use.
type Bell struct {
	mu          sync.Mutex
	any, urgent latch
}

// A latch is a version, and a channel that is closed when that rises. There is none while nobody waits.
type latch struct {
	version uint64
	risen   chan struct{}
}

func (l *latch) raise(version uint64) {
	if version > l.version && l.risen != nil {
		close(l.risen)
		l.risen = nil
	}
	l.version = version
}

// Ring must follow each change of the inventory, under the lock that guards it.
func (b *Bell) Ring(inv *inventory.Inventory) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.any.raise(inv.Version())
	b.urgent.raise(inv.Urgent())
}

// Await returns once a keeper that has heard a version is due an answer. That is after a Heartbeat at the latest.
func (b *Bell) Await(ctx context.Context, heard uint64, pace inventory.Pace) {
	asked := time.Now()
	b.await(ctx, &b.urgent, heard, min(pace.Other, timing.Heartbeat))
	clock.Pace(ctx, asked, min(pace.Urgent, timing.Heartbeat))
	b.await(ctx, &b.any, heard, timing.Heartbeat-time.Since(asked))
}

func (b *Bell) await(ctx context.Context, l *latch, heard uint64, limit time.Duration) {
	b.mu.Lock()
	if l.risen == nil {
		l.risen = make(chan struct{})
	}
	risen, behind := l.risen, heard < l.version
	b.mu.Unlock()
	if !behind && limit > 0 {
		clock.SleepUntil(ctx, risen, limit)
	}
}
