package results

import (
	"context"
	"errors"
	"math"
)

// ErrLapsed is returned by a Ledger for a session that has expired.
var ErrLapsed = errors.New("the ledger session has lapsed")

// A Ledger is the little that this package needs of etcd.
type Ledger interface {
	// Write makes a transaction, unless a condition refuses it, and returns the
	// ledger's revision afterwards. After an error it may still take effect.
	Write(ctx context.Context, t Txn) (made bool, revision int64, err error)
	// Follow gives the follower every key that begins with Mirrored, as of a
	// revision no older than the call, and then each later change in order. It
	// returns as soon as it cannot be sure of having missed none.
	Follow(ctx context.Context, f Follower) error
	// Latest is the ledger's revision. It asks a majority, so no keeper had seen a later one before the call.
	Latest(ctx context.Context) (revision int64, err error)
	// Unchecked returns nil if most members have run ever since the ledger was last known to be whole. Otherwise they
	// may all have old disks. The caller must then compare the ledger with its backups, and call vouch if it is whole.
	Unchecked(ctx context.Context) (vouch func(context.Context) error)
	Reader

	// Grant opens a session. Its keys are deleted when it is revoked, or goes
	// timing.LedgerSession without renewal.
	Grant(ctx context.Context) (session int64, err error)
	Renew(ctx context.Context, session int64) error
	Revoke(ctx context.Context, session int64) error
}

// A Reader reads the ledger's packs and indexes.
type Reader interface {
	// Read returns a value that never changes, or nil. It needs no majority.
	Read(ctx context.Context, key string) ([]byte, error)
}

// A Follower is told what the ledger holds.
type Follower interface {
	Load(revision int64, records []Record) error
	// Apply is given whole revisions.
	Apply(records []Record) error
	// Behind reports that the follower knows of a revision that it was not given.
	Behind() bool
}

// A Record is a key in the ledger, or a change to one.
type Record struct {
	Key      string
	Value    []byte
	Created  int64 // the revision at which the key appeared
	Revision int64 // the revision of this change
	Session  int64
	Deleted  bool
}

// A Txn makes all of Then, at one revision, if all of If holds.
type Txn struct {
	If   []Condition
	Then []Op
}

// A Condition holds if the key, or every key from Key up to End, was last
// written at a revision from Min to Max. No key at all counts as revision 0.
type Condition struct {
	Key, End string
	Min, Max int64
}

// An Op writes a key, or deletes the key or those from Key up to End.
type Op struct {
	Key, End string
	Value    []byte
	Session  int64
	Delete   bool
}

func writtenAt(key string, revision int64) Condition {
	return Condition{Key: key, Min: revision, Max: revision}
}

func writtenSince(key string, revision int64) Condition {
	return Condition{Key: key, Min: revision, Max: math.MaxInt64}
}

func absent(key string) Condition  { return writtenAt(key, 0) }
func present(key string) Condition { return writtenSince(key, 1) }

func deleteAll(directory string) Op { return Op{Key: directory, End: endOf(directory), Delete: true} }

// endOf is the lowest key above all that are in a directory.
func endOf(directory string) string { return directory[:len(directory)-1] + string('/'+1) }
