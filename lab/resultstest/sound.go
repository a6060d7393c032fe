package resultstest

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

// A SoundLedger is a results.Ledger in memory, which never fails.
type SoundLedger struct {
	mu     sync.Mutex
	ledger Ledger
}

// Write implements results.Ledger.
func (l *SoundLedger) Write(_ context.Context, t results.Txn) (bool, int64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	made := l.ledger.Write(t)
	return made, l.ledger.Revision(), nil
}

// Follow implements results.Ledger.
func (l *SoundLedger) Follow(ctx context.Context, f results.Follower) error {
	l.mu.Lock()
	seen, records := l.ledger.Snapshot()
	l.mu.Unlock()
	err := f.Load(seen, records)
	for err == nil && clock.Sleep(ctx, 10*time.Millisecond) {
		l.mu.Lock()
		latest := l.ledger.Revision()
		records = l.ledger.Changes(seen, latest)
		l.mu.Unlock()
		if latest > seen {
			seen, err = latest, f.Apply(records)
		}
	}
	return cmp.Or(err, ctx.Err())
}

// Latest implements results.Ledger.
func (l *SoundLedger) Latest(context.Context) (int64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ledger.Revision(), nil
}

// Unchecked implements results.Ledger.
func (*SoundLedger) Unchecked(context.Context) func(context.Context) error { return nil }

// Read implements results.Ledger.
func (l *SoundLedger) Read(ctx context.Context, key string) ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ledger.Read(ctx, key)
}

// Grant implements results.Ledger.
func (l *SoundLedger) Grant(context.Context) (int64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ledger.Grant(), nil
}

// Renew implements results.Ledger.
func (*SoundLedger) Renew(context.Context, int64) error { return nil }

// Revoke implements results.Ledger.
func (*SoundLedger) Revoke(context.Context, int64) error { return nil }
