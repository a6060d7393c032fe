package ledger

import (
	"bytes"
	"encoding/binary"
	"slices"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
)

// The database's checksum is checked only at a start, but a running member reads its revisions from the disk whenever
// it answers, or judges a transaction's conditions. So each revision ends in a checksum of its own.
// To etcd that is a protobuf field that it does not know: number 15, of 64 bits.
const (
	checksumTag  = 15<<3 | 1
	checksumSize = 1 + 8
)

func checksum(revision, value []byte) []byte {
	return binary.LittleEndian.AppendUint64([]byte{checksumTag}, entrySum(schema.Key.Name(), revision, value))
}

// checkedKeys are etcd's keys, over a backend that ends the member rather than give out a rotten revision.
type checkedKeys struct {
	mvcc.WatchableKV
	log *zap.Logger
}

// Restore is also how etcd takes up a database that the leader has sent.
func (k checkedKeys) Restore(b backend.Backend) error {
	return k.WatchableKV.Restore(checkedBackend{b, k.log})
}

type checkedBackend struct {
	backend.Backend
	log *zap.Logger
}

func (b checkedBackend) ReadTx() backend.ReadTx { return checkedRead{b.Backend.ReadTx(), b.log} }

func (b checkedBackend) ConcurrentReadTx() backend.ReadTx {
	return checkedRead{b.Backend.ConcurrentReadTx(), b.log}
}

func (b checkedBackend) BatchTx() backend.BatchTx { return checkedBatch{b.Backend.BatchTx(), b.log} }

type checkedRead struct {
	backend.ReadTx
	log *zap.Logger
}

func (t checkedRead) UnsafeRange(bucket backend.Bucket, from, to []byte, limit int64) (keys, values [][]byte) {
	return checkedRange(t.ReadTx, t.log, bucket, from, to, limit)
}

type checkedBatch struct {
	backend.BatchTx
	log *zap.Logger
}

func (t checkedBatch) UnsafeRange(bucket backend.Bucket, from, to []byte, limit int64) (keys, values [][]byte) {
	return checkedRange(t.BatchTx, t.log, bucket, from, to, limit)
}

// UnsafeSeqPut is the only way in which etcd writes a revision.
func (t checkedBatch) UnsafeSeqPut(bucket backend.Bucket, key, value []byte) {
	if bucket.ID() == schema.Key.ID() {
		value = slices.Concat(value, checksum(key, value))
	}
	t.BatchTx.UnsafeSeqPut(bucket, key, value)
}

func checkedRange(tx backend.UnsafeReader, log *zap.Logger, bucket backend.Bucket, from, to []byte, limit int64) (keys, values [][]byte) {
	keys, values = tx.UnsafeRange(bucket, from, to, limit)
	if bucket.ID() != schema.Key.ID() {
		return keys, values
	}
	for i, value := range values {
		if !bytes.HasSuffix(value, checksum(keys[i], value[:max(0, len(value)-checksumSize)])) {
			log.Fatal("a revision does not match its checksum", zap.Error(errDamaged))
		}
	}
	return keys, values
}
