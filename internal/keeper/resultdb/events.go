package resultdb

import (
	"context"
	"errors"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

var errEventsChanged = errors.New("the log of events has just been changed")

// An EventVersion tells one state of the log of events from every other.
type EventVersion struct {
	// Ledger is the ledger's identity, which is empty until it has one and has been read.
	Ledger string
	// Restores is 0 in a cluster's first ledger.
	Restores int
	Revision int64
}

func eventVersion(c *results.Core) EventVersion {
	return EventVersion{Ledger: c.Identity(), Restores: c.Restores(), Revision: c.EventRevision()}
}

// EventVersion is that of the log in the mirror.
func (db *DB) EventVersion() EventVersion { return read(db, eventVersion) }

// Events is the log in the mirror. None of it may be shown before AwaitEventBackup.
func (db *DB) Events() (EventVersion, results.EventValues) {
	db.mu.RLock()
	defer db.mu.RUnlock()
	return eventVersion(db.core), db.core.EventValues()
}

// AwaitEventBackup returns once a version of the log is in a backup.
func (db *DB) AwaitEventBackup(ctx context.Context, v EventVersion) error {
	return db.awaitBackup(ctx, v.Ledger, func(c *results.Core) bool { return c.BackedUp(v.Revision) })
}

// SwapEvents writes some of the log's values, unless the log is no longer that version. After an error they may have
// been written all the same, or may yet be.
func (db *DB) SwapEvents(ctx context.Context, was EventVersion, values map[string]any) error {
	ops := results.EventOps(values)
	t := read(db, func(c *results.Core) *results.Txn {
		if eventVersion(c) != was {
			return nil
		}
		return c.SwapEvents(was.Revision, ops)
	})
	if t == nil {
		return errEventsChanged
	}
	made, _, err := db.writeAndSee(ctx, *t, writeTimeout)
	if err == nil && !made {
		return errEventsChanged
	}
	return err
}
