package resultdb

import (
	"context"
	"errors"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

var errRunChanged = errors.New("the run's record has just been changed")

// StoredRun is a run's record in the mirror.
func (db *DB) StoredRun(run uint64) results.StoredRun {
	return read(db, func(c *results.Core) results.StoredRun { return c.StoredRun(run) })
}

// StoredRuns is every run's record in the mirror.
func (db *DB) StoredRuns() []results.StoredRun { return read(db, (*results.Core).StoredRuns) }

// InGrace is the deletions that can still be undone, by run.
func (db *DB) InGrace() map[uint64]inventory.Deletion { return read(db, (*results.Core).InGrace) }

// SwapRun replaces a run's record, unless the ledger's is no longer the one given, and returns once the mirror shows
// that. After an error the record may have been replaced all the same, or may yet be.
func (db *DB) SwapRun(ctx context.Context, run uint64, was results.StoredRun, next inventory.RunRecord) error {
	t := read(db, func(c *results.Core) *results.Txn { return c.SwapRun(run, was, next) })
	made, revision, err := db.writeAndSee(ctx, *t, writeTimeout)
	if err == nil && (!made || read(db, (*results.Core).Revision) < revision) {
		return errRunChanged
	}
	return err
}

// AwaitBackup returns once all that the mirror has by now is in a backup.
func (db *DB) AwaitBackup(ctx context.Context) error {
	_, err := db.change(ctx, func() (none *results.Txn, _ error) { return none, nil })
	return err
}
