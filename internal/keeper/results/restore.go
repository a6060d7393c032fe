package results

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/frame"
)

var (
	// ErrRefused is returned for a restore that must not be made as it was asked for. It has changed nothing that keepers use.
	ErrRefused = errors.New("the ledger was not restored")

	errRestoring = fmt.Errorf("%w: a restore has begun and not finished; if none is running, begin it again", ErrBackwards)
)

// restoreKey exists while the ledger is being restored. No keeper reads or bootstraps a ledger that has it.
const restoreKey = Mirrored + "restoring"

// Stores is what a restore learns from the stores, besides the bytes of packs.
type Stores interface {
	// Series lists the outputs and packs that stores hold, of runs that are not purged.
	Series() []frame.Series
	// Copies lists a series' copies, but for some frames. A copy that two machines have is listed twice.
	Copies(ctx context.Context, s frame.Series, except frame.Set) ([]frame.Copy, error)
	// Prompt is a run's prompt pass as it would begin now.
	Prompt(run uint64) Pass
}

// Evidence is all that a lost ledger is restored from.
type Evidence struct {
	Cluster string
	// File is the operator's export, or nil. Keepers has one from each keeper that answered.
	File    *Export
	Keepers []*Export
	Stores  Stores
	// Silent names the keepers and stores that did not answer, or have a disk out of service. What they alone know is lost.
	Silent []string
	// AcceptLoss lets the restore go on without them, and without results that an export says existed.
	AcceptLoss bool
}

// A RestorePlan is what a restore will write.
type RestorePlan struct {
	client.Restored
	writes [][]Op
	origin origin
}

// PlanRestore works out the ledger that the evidence proves. It changes nothing.
func PlanRestore(ctx context.Context, evidence Evidence, archive Archive) (*RestorePlan, error) {
	incarnation, err := archive.Incarnation()
	if err != nil {
		return nil, err
	}
	exports, replaces, err := evidence.exports()
	if err != nil {
		return nil, err
	}
	r := rebuilder{archive: archive, stores: evidence.Stores, exports: exports, trustMirrors: evidence.complete()}
	writes, err := r.rebuild(ctx)
	if err != nil {
		return nil, err
	}
	if r.Lost > 0 && !evidence.AcceptLoss {
		return nil, fmt.Errorf("%w: %d results are known to have existed, and no store has their packs or outputs: bring back the stores, or accept the loss", ErrRefused, r.Lost)
	}
	return &RestorePlan{r.Restored, writes, origin{replaces, incarnation}}, nil
}

// CheckEmpty changes nothing, and is refused by a ledger that has an identity.
func CheckEmpty() Txn { return Txn{If: []Condition{noIdentity()}} }

// BeginRestore marks an empty ledger as being restored.
func BeginRestore() Txn { return Txn{If: CheckEmpty().If, Then: []Op{{Key: restoreKey}}} }

// Txns follow the BeginRestore that was made at the given revision, and are refused once
// there has been another. The last gives the ledger its identity, which is the nonce.
func (p *RestorePlan) Txns(began int64, nonce string) (txns []Txn) {
	undoEarlier := []Op{deleteAll(Mirrored + "run/"), deleteAll(nodeKey(kindGone, ""))}
	finish := []Op{{Key: restoreKey, Delete: true}, {Key: nodeKey(kindHead, identityMark+nonce), Value: encode(p.origin)}}
	for _, ops := range slices.Concat([][]Op{undoEarlier}, p.writes, [][]Op{finish}) {
		txns = append(txns, Txn{If: []Condition{writtenAt(restoreKey, began)}, Then: ops})
	}
	return txns
}

// complete reports whether every keeper has given all that it ever showed.
func (e Evidence) complete() bool {
	return len(e.Silent) == 0 && len(e.Keepers) > 0 && !slices.ContainsFunc(e.Keepers, func(k *Export) bool { return k.Revision == 0 || k.Unread > 0 })
}

// exports checks that the evidence is all of one ledger. It returns the exports to
// use, the newest first, and the identities of that ledger and of those before it.
func (e Evidence) exports() (exports []*Export, identities []string, _ error) {
	var remembered, replaced []string
	for _, k := range e.Keepers {
		if k.Problem == "" {
			return nil, nil, fmt.Errorf("%s still finds its ledger working: if that is another set of members, stop them", k.Keeper)
		}
		if k.Ledger != "" {
			remembered = append(remembered, k.Ledger)
		}
		replaced = append(replaced, k.Replaces...)
	}
	exports = slices.Clone(e.Keepers)
	switch f := e.File; {
	case f == nil:
	case f.Cluster != e.Cluster:
		return nil, nil, fmt.Errorf("%w: the file is from cluster %.80q, and this is %q", ErrRefused, f.Cluster, e.Cluster)
	case len(remembered) > 0 && !slices.Contains(remembered, f.Ledger), slices.Contains(replaced, f.Ledger):
		return nil, nil, fmt.Errorf("%w: the file is from another ledger than the one that the keepers last used, or from before its last restore", ErrRefused)
	default:
		exports, remembered, replaced = append(exports, f), append(remembered, f.Ledger), append(replaced, f.Replaces...)
	}
	if len(e.Silent) > 0 && !e.AcceptLoss {
		return nil, nil, fmt.Errorf("%w: %s may know of results, and did not answer in full: bring them back, or accept the loss", ErrRefused, strings.Join(e.Silent, ", "))
	}
	exports = slices.DeleteFunc(exports, func(x *Export) bool { return slices.Contains(replaced, x.Ledger) })
	slices.SortStableFunc(exports, func(a, b *Export) int { return cmp.Compare(b.Revision, a.Revision) })
	return exports, slices.Compact(slices.Sorted(slices.Values(slices.Concat(remembered, replaced)))), nil
}

// A rebuilder works out the keys of a restored ledger.
type rebuilder struct {
	client.Restored
	archive Archive
	stores  Stores
	exports []*Export // the newest first
	// trustMirrors says that the exports have every result that was ever shown, so an undecided output was not one.
	trustMirrors bool
}

// rebuild returns the writes to make, in order.
func (r *rebuilder) rebuild(ctx context.Context) (writes [][]Op, _ error) {
	gone := map[uint64]bool{}
	exported := map[passID][]exportedPass{}
	inStores := map[passID][]frame.Series{}
	for _, e := range r.exports {
		for _, run := range e.Gone {
			gone[run] = true
		}
		for _, p := range e.Passes {
			id := passID{p.Run, p.Name}
			exported[id] = append(exported[id], p)
		}
	}
	for _, s := range r.stores.Series() {
		id := passID{s.Run, s.Pass}
		inStores[id] = append(inStores[id], s)
	}

	for _, run := range slices.Sorted(maps.Keys(gone)) {
		writes = append(writes, []Op{{Key: goneKey(run)}})
	}
	ids := slices.AppendSeq(slices.Collect(maps.Keys(exported)), maps.Keys(inStores))
	slices.SortFunc(ids, passID.compare)
	for _, id := range slices.Compact(ids) {
		if gone[id.run] {
			continue
		}
		ops, err := r.rebuildPass(ctx, id, exported[id], inStores[id])
		if err != nil {
			return nil, fmt.Errorf("pass %s of run %d: %w", id.name, id.run, err)
		}
		// One key a write: a pack takes whole revisions, so each log entry needs its own.
		for _, op := range ops {
			writes = append(writes, []Op{op})
		}
		r.Passes++
	}
	return writes, nil
}
