package results

import (
	"context"
	"fmt"
	"slices"
)

// foundingKey has a new cluster's incarnation. It is not mirrored, so neither a restored ledger has it, nor one that
// was emptied. A ledger that has it and has no identity is therefore its cluster's first.
const foundingKey = "founding"

// ErrOtherIncarnation refuses a ledger that is not of the disks' incarnation.
var ErrOtherIncarnation = fmt.Errorf(
	"%w: it or the stores' disks are from before the cluster was wiped; see docs/operations.md", ErrBackwards)

// Found gives a new cluster its incarnation. Of two commands, the first wins.
func Found(incarnation uint64) Txn {
	return Txn{
		If:   []Condition{noIdentity(), absent(foundingKey)},
		Then: []Op{{Key: foundingKey, Value: encode(incarnation)}},
	}
}

// ReadFounding is the incarnation that Found wrote, or 0.
func ReadFounding(ctx context.Context, ledger Reader) (uint64, error) {
	value, err := ledger.Read(ctx, foundingKey)
	if value == nil {
		return 0, err
	}
	return decode[uint64](value)
}

// IncarnationIn is the incarnation that a ledger's identity records, or 0.
func IncarnationIn(records []Record) uint64 {
	identity := nodeKey(kindHead, identityIn(records))
	i := slices.IndexFunc(records, func(r Record) bool { return r.Key == identity })
	if i < 0 {
		return 0
	}
	from, _ := decode[origin](records[i].Value) // the mirror refuses one that cannot be read
	return from.Incarnation
}
