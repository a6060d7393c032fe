package results

import (
	"fmt"
	"maps"
	"strconv"
	"strings"
	"time"
)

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
