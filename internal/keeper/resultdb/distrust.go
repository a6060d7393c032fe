package resultdb

import (
	"context"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

// Distrust records a distrust, and returns once the ledger and this DB show it.
func (db *DB) Distrust(ctx context.Context, d results.Distrust) error {
	_, err := db.change(ctx, func() (*results.Txn, error) { return db.core.Distrust(d), nil })
	return err
}

// Distrusts lists those that may cover results of a pass. Callers must not change them.
func (db *DB) Distrusts(run uint64, pass string) []results.Distrust {
	return read(db, func(c *results.Core) []results.Distrust { return c.Distrusts(run, pass) })
}
