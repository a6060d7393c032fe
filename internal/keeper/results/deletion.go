package results

import (
	"fmt"
	"maps"
	"strconv"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/inventory"
)

// A StoredDeletion is the state of a run's deletion, and the revision that wrote it, which is 0 if none has.
type StoredDeletion struct {
	inventory.Deletion
	revision int64
}

// Deletions is the state of every run that was ever deleted in this ledger.
func (c *Core) Deletions() map[uint64]StoredDeletion { return maps.Clone(c.deletions) }

// Guardians are what the keepers' cluster files demand of a deletion, by keeper. The ledger lists them,
// so that a keeper with an older file cannot get round a newer one.
type Guardians map[string]Guardian

// A Guardian is what one keeper demands of a run before it is removed.
type Guardian struct {
	// Archive is where the run must be, if anywhere.
	Archive string
	// Serial is that of the keeper's certificate, whose revocation shows that the keeper has left for good.
	Serial int64
	// Grace is the keeper's delete_grace.
	Grace time.Duration
}

func (g Guardian) encode() []byte {
	return fmt.Appendf(nil, "%s\n%d\n%s", g.Archive, g.Serial, g.Grace)
}

// decodeGuardian gives 0 for the lines that an earlier release did not write.
func decodeGuardian(value []byte) Guardian {
	lines := append(strings.Split(string(value), "\n"), "", "")
	serial, _ := strconv.ParseInt(lines[1], 10, 64)
	grace, _ := time.ParseDuration(lines[2])
	return Guardian{Archive: lines[0], Serial: serial, Grace: grace}
}

// Guardians is the ledger's list.
func (c *Core) Guardians() Guardians { return maps.Clone(c.guardians) }

// SetGuardian returns the transaction that puts this keeper on the list. It is nil if the list is right.
func (c *Core) SetGuardian(g Guardian) *Txn {
	if c.guardians[c.keeper] == g {
		return nil
	}
	return c.guarded(Txn{Then: []Op{{Key: nodeKey(kindGuardian, c.keeper), Value: g.encode()}}})
}

// EmptyWrite returns a transaction that changes nothing, and so only shows that the ledger has a majority.
func (c *Core) EmptyWrite() *Txn { return c.guarded(Txn{}) }

// SetDeletion returns the transaction that takes a run's deletion one step on, unless the ledger's is no
// longer the one in the mirror. A purge keeps the run's passes and results, since other runs' may rest on
// them. It writes the gone key, after which no pass of the run begins, changes or gets a result.
func (c *Core) SetDeletion(run uint64, step func(*inventory.Deletion, Guardians)) *Txn {
	key, next := nodeKey(kindDeletion, strconv.FormatUint(run, 10)), c.deletions[run]
	step(&next.Deletion, c.guardians)
	next.Step++
	t := Txn{If: []Condition{writtenAt(key, next.revision)}, Then: []Op{{Key: key, Value: encode(next.Deletion)}}}
	if next.Purged {
		t.Then = append(t.Then, Op{Key: goneKey(run)})
	}
	return c.guarded(t)
}
