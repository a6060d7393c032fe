package resultdb

import (
	"context"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Annexed covers the results that have an annex, and those that have files. It may cover others too.
func (db *DB) Annexed(s frame.Series) (annexed, filed frame.Set) {
	db.mu.RLock()
	defer db.mu.RUnlock()
	return db.core.Annexed(s)
}

// AsServed describes a store's copy as its readers get it, which is without any annex.
func (db *DB) AsServed(ctx context.Context, c frame.Copy) (frame.Copy, error) {
	if annexed, _ := db.Annexed(c.Key.Series()); !annexed.Has(c.Key.N) {
		return c, nil
	}
	r, found, err := db.Lookup(ctx, c.Key)
	if found && r.Sum == c.Sum {
		c = r.Annex.Output(c)
	}
	return c, err
}
