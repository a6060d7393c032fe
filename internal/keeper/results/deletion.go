package results

import (
	"cmp"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"time"
)

// Guardians say which cluster file each keeper has started with. While one proposes a file that the cluster's map has
// not taken up, a deletion must meet that file's demands too.
type Guardians map[string]Guardian

// A Guardian is what one keeper has said of its own file.
type Guardian struct {
	// File is the file's digest. It is empty in a record from before the first map, which counts as a proposal.
	File string
	// Epoch is that of the map in place of which the keeper proposes the file, or 0 if it does not.
	Epoch uint64
	// Archive is where the proposed file wants a run to be before it is removed, and Grace is its delete_grace.
	Archive string
	Grace   time.Duration
}

// The second line of a record is no longer used.
func (g Guardian) encode() []byte {
	return fmt.Appendf(nil, "%s\n\n%s\n%s\n%d", g.Archive, g.Grace, g.File, g.Epoch)
}

// decodeGuardian allows for the lines that an earlier release did not write.
func decodeGuardian(value []byte) Guardian {
	lines := append(strings.Split(string(value), "\n"), "", "", "", "")
	grace, _ := time.ParseDuration(lines[2])
	epoch, _ := strconv.ParseUint(cmp.Or(lines[4], "1"), 10, 64)
	return Guardian{File: lines[3], Epoch: epoch, Archive: lines[0], Grace: grace}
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
