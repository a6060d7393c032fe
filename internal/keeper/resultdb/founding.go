package resultdb

import (
	"context"
	"errors"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

// ErrUsed refuses to found a cluster in a ledger that has been used, or at a keeper that remembers one.
var ErrUsed = errors.New("the cluster has been founded already: the ledger's members or this keeper remember it")

// Found records a new cluster's incarnation in an empty ledger. It may be repeated.
func (db *DB) Found(ctx context.Context, incarnation uint64) error {
	if len(db.seen()) == 0 {
		if _, _, err := db.write(ctx, results.Found(incarnation), writeTimeout); err != nil {
			return err
		}
	}
	recorded, err := db.readFounding(ctx)
	if err == nil && recorded != incarnation {
		return ErrUsed
	}
	return err
}

func (db *DB) readFounding(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	return results.ReadFounding(ctx, db.ledger)
}

// finishFounding stamps stores with the incarnation that Found has recorded, and returns that, or 0 if there is none.
// The ledger gets its identity only afterwards, so one whose incarnation is on no disk is from before a wipe.
func (db *DB) finishFounding(ctx context.Context) (uint64, error) {
	incarnation, err := db.readFounding(ctx)
	if incarnation == 0 {
		return 0, err
	}
	return incarnation, db.archive.Found(ctx, incarnation)
}
