package resultdb

import (
	"context"
	"fmt"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

var (
	errNotEmpty  = fmt.Errorf("%w: it is not empty. Either it was never lost, or it has been restored already", results.ErrRefused)
	errOvertaken = fmt.Errorf("%w: another restore has begun meanwhile", results.ErrRefused)
)

// Export copies the mirror. It needs no ledger, so it also works after the ledger
// is lost, for as long as this keeper runs.
func (db *DB) Export(ctx context.Context, cluster string) (*results.Export, error) {
	db.mu.RLock()
	e, problem := db.core.Export(), db.problem()
	db.mu.RUnlock()
	e.Cluster, e.Taken = cluster, clock.Now().UnixMilli()
	if problem != nil {
		e.Problem = problem.Error()
	}
	e.AddResults(func(run uint64, pass string, position uint64) []*results.Result {
		packed, _, err := db.from(ctx, run, pass, position)
		if len(packed) == 0 {
			db.log.Warn("an export leaves out results whose pack cannot be read", "run", run, "pass", pass, "error", err)
		}
		return packed
	})
	return e, ctx.Err()
}

// Restore fills an empty ledger with all that the evidence proves, and then gives it
// an identity that names the ledgers it replaces. Keepers use it only from that last
// write on, so a restore that stops halfway has no effect, and can be begun again.
//
// gather is called once the ledger is known to be empty, when nothing can add to the evidence any more.
func (db *DB) Restore(ctx context.Context, gather func() results.Evidence) (client.Restored, error) {
	if _, err := db.restoreStep(ctx, results.CheckEmpty(), errNotEmpty); err != nil {
		return client.Restored{}, err
	}
	plan, err := results.PlanRestore(ctx, gather(), db.archive)
	if err != nil {
		return client.Restored{}, err
	}
	began, err := db.restoreStep(ctx, results.BeginRestore(), errNotEmpty)
	if err != nil {
		return client.Restored{}, err
	}
	for _, t := range plan.Txns(began, nonce()) {
		if _, err := db.restoreStep(ctx, t, errOvertaken); err != nil {
			return client.Restored{}, err
		}
	}
	return plan.Restored, nil
}

func (db *DB) restoreStep(ctx context.Context, t results.Txn, ifRefused error) (revision int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, compactionTimeout)
	defer cancel()
	made, revision, err := db.ledger.Write(ctx, t)
	switch {
	case err != nil:
		return 0, fmt.Errorf("cannot write to the ledger, whose first start needs every member: %w", err)
	case !made:
		return 0, ifRefused
	}
	return revision, nil
}
