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
// as well as the keys. So every commit of it gets a checksum, which is checked when the member starts:
//
//	the small buckets' sum u64, the revisions' sum u64, the compaction that left them u64, the last revision
//
// Revisions are only added, so a commit reads just the new ones, unless a compaction is deleting some.
var dbChecksumKey = []byte("butterfly-checksum")

const (
	dbChecksumSize = 24 // without the last revision
	compacting     = math.MaxUint64
)

// metaKeys are all that the meta bucket has besides.
var metaKeys = []string{"consistent_index", "term", "confState", "storageVersion", "scheduledCompactRev", "finishedCompactRev"}

// A checksumHook is etcd's hook before each commit, with the checksum added.
type checksumHook struct{ cindex.ConsistentIndexer }

func (s checksumHook) UnsafeSave(tx backend.UnsafeReadWriter) {
	s.ConsistentIndexer.UnsafeSave(tx)
	var small uint64
	var old []byte
	for _, b := range schema.AllBuckets {
		if b.ID() != schema.Key.ID() {
			_ = tx.UnsafeForEach(b, func(key, value []byte) error { // only the visitor can fail
				small += entrySum(b.Name(), key, value)
				if isDBChecksum(b.Name(), key) {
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
	} else if len(old) >= dbChecksumSize && native.Uint64(old[16:]) == compaction {
		revisions, last = native.Uint64(old[8:]), old[dbChecksumSize:]
	}
	keys, values := tx.UnsafeRange(schema.Key, append(slices.Clone(last), 0), []byte{0xff}, 0)
	for i, key := range keys {
		revisions, last = revisions+entrySum(schema.Key.Name(), key, values[i]), key
	}

	var dbChecksum []byte
	for _, n := range []uint64{small, revisions, compaction} {
		dbChecksum = native.AppendUint64(dbChecksum, n)
	}
	tx.UnsafePut(schema.Meta, dbChecksumKey, append(dbChecksum, last...))
}

func isDBChecksum(bucket, key []byte) bool { return isMeta(bucket, key, dbChecksumKey) }

func isMeta(bucket, key, name []byte) bool {
	return bytes.Equal(key, name) && bytes.Equal(bucket, schema.Meta.Name())
}

// entrySum is 0 for confState, which etcd writes after the hook, and does not use.
func entrySum(bucket, key, value []byte) uint64 {
	if isDBChecksum(bucket, key) || isMeta(bucket, key, schema.MetaConfStateName) {
		return 0
	}
	return xxh3.HashSeed(value, xxh3.HashSeed(key, xxh3.Hash(bucket)))
}

// checkDatabase finds damage to a database's pages, and to all that its checksum covers.
func checkDatabase(file []byte) error {
	var dbChecksum []byte
	var small, revisions uint64
	var hasPlace, unknownKey bool // it has its place in the log; its meta bucket has a key that etcd does not write
	err := readPages(file, func(bucket, key, value []byte) {
		switch {
		case bytes.Equal(bucket, schema.Key.Name()):
			mvcc.BytesToRev(key) // it panics at a malformed one: better here than in etcd's goroutine
			revisions += entrySum(bucket, key, value)
		case isDBChecksum(bucket, key):
			dbChecksum = value
		case slices.ContainsFunc(schema.AllBuckets, func(b backend.Bucket) bool { return bytes.Equal(b.Name(), bucket) }):
			small += entrySum(bucket, key, value)
			hasPlace = hasPlace || isMeta(bucket, key, schema.MetaConsistentIndexKeyName)
			unknownKey = unknownKey || bytes.Equal(bucket, schema.Meta.Name()) && !slices.Contains(metaKeys, string(key))
		}
	})
	switch {
	case err != nil:
		return err
	case dbChecksum == nil && (unknownKey || small+revisions != 0 && !hasPlace): // otherwise it crashed before its first commit, and has nothing to lose
		return errors.New("its checksum is damaged, or gone with its place in the log")
	case dbChecksum != nil && (len(dbChecksum) < dbChecksumSize || native.Uint64(dbChecksum) != small || native.Uint64(dbChecksum[8:]) != revisions):
		return errors.New("it does not match its checksum")
	}
	return nil
}

// removeChecksum takes the checksum off a database that has been checked, since etcd commits while it opens, before it has the hook.
func removeChecksum(path string) error {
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
			return meta.Delete(dbChecksumKey)
		}
		return nil
	})
}
