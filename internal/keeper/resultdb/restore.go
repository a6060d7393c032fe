package resultdb

import (
	"context"
	"fmt"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

var (
	errNotEmpty  = fmt.Errorf("%w: it is not empty. Either it was never lost, or it has been restored already", results.ErrRefused)
	errOvertaken = fmt.Errorf("%w: another restore has begun meanwhile", results.ErrRefused)
)

// Restore fills an empty ledger from the backups, and then gives it an identity that
// names the ledgers it replaces. Keepers use it only from that last write on, so a
// restore that stops halfway has no effect, and can be begun again.
//
// gather is called once the ledger is known to be empty, when nothing can add to the evidence any more.
func (db *DB) Restore(ctx context.Context, gather func() (results.Evidence, error)) (none client.Restored, _ error) {
	if _, err := db.restoreStep(ctx, results.CheckEmpty(), errNotEmpty); err != nil {
		return none, err
	}
	evidence, err := gather()
	if err != nil {
		return none, err
	}
	incarnation, err := db.archive.Incarnation(0)
	if err != nil {
		return none, err
	}
	evidence.LostPacks = func(s results.PackSet) frame.Set { return results.LostPacks(ctx, db.archive, s) }
	plan, err := results.PlanRestore(evidence, incarnation)
	if err != nil {
		return none, err
	}
	began, err := db.restoreStep(ctx, results.BeginRestore(), errNotEmpty)
	if err != nil {
		return none, err
	}
	// The stores that are silent now have been accounted for, so keepers must not wait for them.
	if vouch := db.ledger.Unchecked(ctx); vouch != nil {
		if err := vouch(ctx); err != nil {
			return none, err
		}
	}
	for _, t := range plan.Txns(began, nonce()) {
		if _, err := db.restoreStep(ctx, t, errOvertaken); err != nil {
			return none, err
		}
	}
	return plan.Restored, nil
}

func (db *DB) restoreStep(ctx context.Context, t results.Txn, ifRefused error) (revision int64, err error) {
	made, revision, err := db.write(ctx, t, compactionTimeout)
	switch {
	case err != nil:
		return 0, fmt.Errorf("cannot write to the ledger, which starts only once every member runs and is empty: %w", err)
	case !made:
		return 0, ifRefused
	}
	return revision, nil
}
