package resultdb

import (
	"context"
	"math/rand/v2"

	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

// found has an empty ledger give a new cluster its incarnation, and stamps stores with that. The ledger gets its
// identity only afterwards, so one whose incarnation is on no disk is from before a wipe.
// It returns 0 if no cluster was founded in this ledger.
func (db *DB) found(ctx context.Context) (uint64, error) {
	if db.archive.IsNew() {
		drawn := max(uint64(rand.Int64()), uint64(inventory.MixedIncarnations)+1)
		if _, _, err := db.write(ctx, results.Found(drawn), writeTimeout); err != nil {
			return 0, err
		}
	}
	reading, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	incarnation, err := results.ReadFounding(reading, db.ledger)
	if incarnation == 0 {
		return 0, err
	}
	return incarnation, db.archive.Found(ctx, incarnation)
}
