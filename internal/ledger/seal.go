package ledger

import (
	"bytes"
	"errors"
	"math"
	"os"
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// etcd's database has no checksums, though it holds the list of voters and the place in the log
// as well as the keys. So every commit of it gets a seal, which is checked when the member starts:
//
//	the small buckets' sum u64, the revisions' sum u64, the compaction that left them u64, the last revision
//
// Revisions are only added, so a commit reads just the new ones, unless a compaction is deleting some.
var sealKey = []byte("butterfly-seal")

const (
	sealSize   = 24 // without the last revision
	compacting = math.MaxUint64
)

// metaKeys are all that the meta bucket has besides.
var metaKeys = []string{"consistent_index", "term", "confState", "storageVersion", "scheduledCompactRev", "finishedCompactRev"}

// A sealer is etcd's hook before each commit, with the seal added.
type sealer struct{ cindex.ConsistentIndexer }

func (s sealer) UnsafeSave(tx backend.UnsafeReadWriter) {
	s.ConsistentIndexer.UnsafeSave(tx)
	var small uint64
	var old []byte
	for _, b := range schema.AllBuckets {
		if b.ID() != schema.Key.ID() {
			_ = tx.UnsafeForEach(b, func(key, value []byte) error { // only the visitor can fail
				if small += entrySum(b.Name(), key, value); isSeal(b.Name(), key) {
					old = value
				}
				return nil
			})
		}
	}

	scheduled, _ := mvcc.UnsafeReadScheduledCompact(tx)
	finished, _ := mvcc.UnsafeReadFinishedCompact(tx)
	var revisions uint64
	var last []byte
	compaction := uint64(finished)
	if finished != scheduled {
		compaction = compacting
	} else if len(old) >= sealSize && native.Uint64(old[16:]) == compaction {
		revisions, last = native.Uint64(old[8:]), old[sealSize:]
	}
	keys, values := tx.UnsafeRange(schema.Key, append(slices.Clone(last), 0), []byte{0xff}, 0)
	for i, key := range keys {
		revisions, last = revisions+entrySum(schema.Key.Name(), key, values[i]), key
	}

	var seal []byte
	for _, n := range []uint64{small, revisions, compaction} {
		seal = native.AppendUint64(seal, n)
	}
	tx.UnsafePut(schema.Meta, sealKey, append(seal, last...))
}

func isSeal(bucket, key []byte) bool { return isMeta(bucket, key, sealKey) }

func isMeta(bucket, key, name []byte) bool {
	return bytes.Equal(key, name) && bytes.Equal(bucket, schema.Meta.Name())
}

// entrySum is 0 for confState, which etcd writes after the hook, and does not use.
func entrySum(bucket, key, value []byte) uint64 {
	if isSeal(bucket, key) || isMeta(bucket, key, schema.MetaConfStateName) {
		return 0
	}
	return xxh3.HashSeed(value, xxh3.HashSeed(key, xxh3.Hash(bucket)))
}

// checkDatabase finds damage to a database's pages, and to all that its seal covers.
func checkDatabase(file []byte) error {
	var seal []byte
	var small, revisions uint64
	var placed, stranger bool
	err := readPages(file, func(bucket, key, value []byte) {
		switch {
		case bytes.Equal(bucket, schema.Key.Name()):
			mvcc.BytesToRev(key) // it panics at a malformed one: better here than in etcd's goroutine
			revisions += entrySum(bucket, key, value)
		case isSeal(bucket, key):
			seal = value
		case slices.ContainsFunc(schema.AllBuckets, func(b backend.Bucket) bool { return bytes.Equal(b.Name(), bucket) }):
			small += entrySum(bucket, key, value)
			placed = placed || isMeta(bucket, key, schema.MetaConsistentIndexKeyName)
			stranger = stranger || bytes.Equal(bucket, schema.Meta.Name()) && !slices.Contains(metaKeys, string(key))
		}
	})
	switch {
	case err != nil:
		return err
	case seal == nil && (stranger || small+revisions != 0 && !placed): // or it died at birth, with nothing to lose
		return errors.New("its seal is damaged, or gone with its place in the log")
	case seal != nil && (len(seal) < sealSize || native.Uint64(seal) != small || native.Uint64(seal[8:]) != revisions):
		return errors.New("it does not match its seal")
	}
	return nil
}

// unseal takes the seal off a database that has been checked, since etcd commits while it opens, before it has a sealer.
func unseal(path string) error {
	info, err := os.Stat(path)
	if err != nil || info.Size() == 0 {
		return err
	}
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{NoFreelistSync: true})
	if err != nil {
		return err
	}
	defer db.Close()
	return db.Update(func(tx *bbolt.Tx) error {
		if meta := tx.Bucket(schema.Meta.Name()); meta != nil {
			return meta.Delete(sealKey)
		}
		return nil
	})
}
