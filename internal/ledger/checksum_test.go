package ledger

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
)

// A compaction of over 20,000 revisions takes several commits. The members of the other tests never have so many.
func TestEveryCommitOfALongCompactionMatchesItsChecksum(t *testing.T) {
	config, commits := backend.DefaultBackendConfig(zap.NewNop()), 0
	config.Path, config.BatchInterval = filepath.Join(t.TempDir(), "db"), time.Hour
	config.Hooks = backend.NewHooks(func(tx backend.UnsafeReadWriter) {
		// The file is as the last commit left it.
		file, err := os.ReadFile(config.Path)
		if commits++; err == nil {
			err = checkDatabase(file)
		}
		if err != nil {
			t.Errorf("before commit %d: %v", commits, err)
		}
		tx.UnsafeCreateBucket(schema.Meta)
		tx.UnsafeCreateBucket(schema.Key)
		checksumHook{cindex.NewFakeConsistentIndex(1)}.UnsafeSave(tx)
	})
	db := backend.New(config)
	defer db.Close()
	store := mvcc.NewStore(zap.NewNop(), db, &lease.FakeLessor{}, mvcc.StoreConfig{CompactionBatchLimit: 10})
	defer store.Close()
	for range 2 {
		for i := range 100 {
			store.Put(fmt.Append(nil, i%7), []byte("value"), lease.NoLease)
		}
		done, err := store.Compact(traceutil.TODO(), store.Rev())
		check(t, err)
		<-done
	}
	if db.ForceCommit(); commits < 20 {
		t.Errorf("there were only %d commits", commits)
	}
}
