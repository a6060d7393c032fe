package results

import (
	"maps"
	"strconv"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/inventory"
)

// A StoredDeletion is the state of a run's deletion, and the revision that wrote it, which is 0 if none has.
type StoredDeletion struct {
	inventory.Deletion
	revision int64
}

// Deletions is the state of every run that was ever deleted in this ledger.
func (c *Core) Deletions() map[uint64]StoredDeletion { return maps.Clone(c.deletions) }

// Guardians are the archives that keepers' cluster files name, by keeper. The ledger lists them, so that a keeper
// with an older file knows that there is one, or that it is another by now.
type Guardians map[string]Guardian

// A Guardian is what one keeper demands of a run before it is deleted. The zero value demands nothing.
type Guardian struct {
	Archive string
	// Serial is that of the keeper's certificate, whose revocation shows that the keeper has left for good.
	Serial int64
}

func (g Guardian) encode() []byte {
	return strconv.AppendInt([]byte(g.Archive+"\n"), g.Serial, 10)
}

func decodeGuardian(value []byte) Guardian {
	archive, text, _ := strings.Cut(string(value), "\n")
	serial, _ := strconv.ParseInt(text, 10, 64) // an earlier version wrote none
	return Guardian{archive, serial}
}

// Guardians is the ledger's list.
func (c *Core) Guardians() Guardians { return maps.Clone(c.guardians) }

// SetGuardian returns the transaction that puts this keeper on the list, or with no archive takes it off. It is nil if the list is right.
func (c *Core) SetGuardian(g Guardian) *Txn {
	if c.guardians[c.keeper] == g {
		return nil
	}
	return c.guarded(Txn{Then: []Op{{Key: nodeKey(kindGuardian, c.keeper), Value: g.encode(), Delete: g == Guardian{}}}})
}

// EmptyWrite returns a transaction that changes nothing, and so only shows that the ledger has a majority.
func (c *Core) EmptyWrite() *Txn { return c.guarded(Txn{}) }

// SetDeletion returns the transaction that takes a run's deletion one step on, unless the ledger's is no
// longer the one in the mirror. A purge also deletes the run's passes and results. Every other write
// to a run is conditional on its pass, which then cannot begin again.
func (c *Core) SetDeletion(run uint64, step func(*inventory.Deletion, Guardians)) *Txn {
	key, next := nodeKey(kindDeletion, strconv.FormatUint(run, 10)), c.deletions[run]
	step(&next.Deletion, c.guardians)
	next.Step++
	t := Txn{If: []Condition{writtenAt(key, next.revision)}, Then: []Op{{Key: key, Value: encode(next.Deletion)}}}
	if next.Purged {
		t.Then = append(t.Then, Op{Key: goneKey(run)}, deleteAll(runDirectory(run)), deleteAll(objectDirectory(run)))
	}
	return c.guarded(t)
}
