package resultdb

import (
	"context"

	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

var (
	NewEtcd = newEtcd
)

const MemoryFile = memoryFile

// Forget purges a run in one step.
func (db *DB) Forget(ctx context.Context, run uint64) error {
	return db.ChangeDeletion(ctx, run, func(d *inventory.Deletion) { d.Purged = true })
}

// ChangeDeletion takes one step in a run's deletion, and waits for its backup.
func (db *DB) ChangeDeletion(ctx context.Context, run uint64, step func(*inventory.Deletion)) error {
	_, err := db.change(ctx, func() (*results.Txn, error) {
		stored := db.core.StoredRun(run)
		next := stored.RunRecord
		step(&next.Deletion)
		next.Deletion.Step++
		return db.core.SwapRun(run, stored, next), nil
	})
	return err
}
