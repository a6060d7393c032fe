package results

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Marks are a keeper's proof of how far the ledger has come: the revision of
// each head key. Every transaction writes its keeper's head, and one more head,
// written once, is the ledger's identity.
//
// The highest revision alone would prove little, because a ledger that lost
// writes passes it again as soon as some keeper that never saw them carries on.
// But a keeper that knows of a loss writes nothing, so its head stays behind.
type Marks map[string]int64

const howToRestore = "restore it with `butterfly ledger recover`, as docs/operations.md says"

// No keeper uses a ledger that has closedKey. Its value says why.
const closedKey = Mirrored + "closed"

// An origin is the value of a ledger's identity key. It says where the ledger came from.
type origin struct {
	// Replaces has the identities of the lost ledgers that this one was restored from.
	// A keeper that remembers one of them takes this ledger in its place.
	Replaces []string `cbor:"1,keyasint,omitempty"`
	// Incarnation is the cluster's. After a wipe, run numbers are used again, and this ledger's results are not theirs.
	Incarnation uint64 `cbor:"2,keyasint,omitempty"`
	// LastLoss is the number of the last ledger that was restored with a loss, up to this one, or 0.
	LastLoss int `cbor:"3,keyasint,omitempty"`
}

// noIdentity holds in a ledger that has no identity yet.
func noIdentity() Condition {
	return Condition{Key: nodeKey(kindHead, identityMark), End: nodeKey(kindHead, string(identityMark[0]+1))}
}

// missingFrom names a write that was once seen and that the ledger no longer has.
func (seen Marks) missingFrom(now Marks) error {
	for _, name := range slices.Sorted(maps.Keys(seen)) {
		switch {
		case now[name] >= seen[name]:
		case now.identity() == "":
			return fmt.Errorf("%w: it is empty, and this keeper has used it before; %s", ErrBackwards, howToRestore)
		case seen.identity() == "": // no result is committed before the identity, and no restore can name such a ledger
		case strings.HasPrefix(name, identityMark):
			return fmt.Errorf("%w: it is another ledger than %s", ErrBackwards, name)
		default:
			return RolledBack{seen.identity(), fmt.Sprintf("%s wrote revision %d, but its last write there is %d", name, seen[name], now[name])}
		}
	}
	return nil
}

// RolledBack is the ErrBackwards of a ledger that has its identity, and has lost later writes.
type RolledBack struct{ identity, proof string }

func (e RolledBack) Error() string { return fmt.Sprint(ErrBackwards, ": ", e.proof) }
func (e RolledBack) Unwrap() error { return ErrBackwards }

// Close is the transaction that makes every keeper refuse that ledger. One that was
// away when the lost writes were made cannot tell, and would give their frames second results.
func (e RolledBack) Close() Txn {
	return Txn{If: []Condition{present(nodeKey(kindHead, e.identity))}, Then: []Op{{Key: closedKey, Value: []byte(e.proof)}}}
}

// CheckShown is a transaction that changes nothing, and is refused if the ledger with these keys has lost
// writes that backups have. The keys alone cannot say, since a backup may have been made after they were read.
// It is refused too if a backup is of a ledger that was restored in this one's place.
func CheckShown(records []Record, shown []Marks) (check Txn, ifRefused RolledBack) {
	identity := identityIn(records)
	if slices.ContainsFunc(shown, func(seen Marks) bool { return seen.replaces(identity) }) {
		return CheckEmpty(), RolledBack{identity, "the keepers' backups in the stores say that another ledger was restored in its place"}
	}
	return Txn{If: newestOf(shown, identity).conditions("")}, RolledBack{identity, "the keepers' backups in the stores have writes that it lacks"}
}

// replacedMark, before an identity, names a ledger that was replaced. Only the marks beside a backup have such names, and with no revision.
const replacedMark = "replaces "

func (seen Marks) replaces(identity string) bool {
	_, named := seen[replacedMark+identity]
	return named
}

// newestOf joins those marks that are of one ledger.
func newestOf(shown []Marks, identity string) Marks {
	newest := Marks{}
	for _, seen := range shown {
		for name, revision := range seen {
			if seen.identity() == identity {
				newest[name] = max(newest[name], revision)
			}
		}
	}
	return newest
}

func identityIn(records []Record) string {
	for _, r := range records {
		if name, ok := strings.CutPrefix(r.Key, nodeKey(kindHead, identityMark)); ok {
			return identityMark + name
		}
	}
	return ""
}

func (seen Marks) identity() string {
	for name := range seen {
		if strings.HasPrefix(name, identityMark) {
			return name
		}
	}
	return ""
}

// conditions make a transaction fail in a ledger that lacks the identity, the
// keeper's own last write or the newest write of all. The other marks are older,
// and are checked whenever the mirror is loaded.
func (seen Marks) conditions(keeper string) []Condition {
	newest := keeper
	for name, revision := range seen {
		if revision > seen[newest] || revision == seen[newest] && name < newest {
			newest = name
		}
	}
	var conditions []Condition
	for _, name := range slices.Compact([]string{seen.identity(), newest, keeper}) {
		if seen[name] > 0 {
			conditions = append(conditions, writtenSince(nodeKey(kindHead, name), seen[name]))
		}
	}
	return conditions
}

// Bytes is the marks as a file: their checksum, and then the marks, as a value with
// its version. That layout never changes, so damage cannot pass for another version.
func (seen Marks) Bytes() []byte {
	value := encode(seen)
	sum := frame.SumOf(value)
	return append(sum[:], value...)
}

// ParseMarks reads what Bytes wrote.
func ParseMarks(file []byte) (Marks, error) {
	const sumBytes = len(frame.Sum{})
	if len(file) < sumBytes || frame.Sum(file) != frame.SumOf(file[sumBytes:]) {
		return nil, errors.New("it fails its checksum")
	}
	return decode[Marks](file[sumBytes:])
}

// IsEmpty reports whether a ledger with these keys has been neither begun nor closed.
func IsEmpty(records []Record) bool {
	return identityIn(records) == "" && !slices.ContainsFunc(records, func(r Record) bool { return r.Key == closedKey })
}

// MayBootstrap says why a keeper that has seen these marks must not begin a new ledger in an empty one.
// Nothing is shown before it is backed up, so there has been a ledger that matters only if some store has a backup or, should those be lost, an output.
func (seen Marks) MayBootstrap(shown []Marks, silent []string) error {
	switch {
	case len(seen) > 0:
		return seen.missingFrom(Marks{})
	case len(shown) > 0:
		return fmt.Errorf("%w: it is empty, and the stores have backups of it or outputs; %s", ErrBackwards, howToRestore)
	case len(silent) > 0:
		return fmt.Errorf("it is empty, and is begun only once every store has said that it has no backup of one; silent stores: %v", silent)
	}
	return nil
}
