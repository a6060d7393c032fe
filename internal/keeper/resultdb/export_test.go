package resultdb

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// A bareEtcd has no members to ask, and is taken never to have restarted.
type bareEtcd struct{ *etcd }

func (bareEtcd) Unchecked(context.Context) func(context.Context) error { return nil }

func NewEtcd(client *clientv3.Client, cluster string) results.Ledger {
	return bareEtcd{newEtcd(client, cluster)}
}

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
