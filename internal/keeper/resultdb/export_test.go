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
	return db.ChangeDeletion(ctx, run, func(d *inventory.Deletion, _ results.Guardians) { d.Purged = true })
}
