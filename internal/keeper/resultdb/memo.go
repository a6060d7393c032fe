package resultdb

import (
	"context"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

// Memo reads what a keeper has left in the ledger under a name.
func Memo[T any](db *DB, name string) (_ T, found bool) {
	db.mu.RLock()
	defer db.mu.RUnlock()
	return results.Memo[T](db.core, name)
}

// SetMemo leaves something in the ledger under a name, and returns once this DB shows it.
func (db *DB) SetMemo(ctx context.Context, name string, memo any) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	_, err := db.change(ctx, func() (*results.Txn, error) { return db.core.SetMemo(name, memo), nil })
	return err
}
