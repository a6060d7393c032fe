package results

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// ErrRefused is returned for a restore that must not be made as it was asked for. It has changed nothing that keepers use.
var ErrRefused = errors.New("the ledger was not restored")

// Evidence is all that a lost ledger is restored from.
type Evidence struct {
	// Backups are all that the stores hold, whichever keeper made them.
	Backups [][]byte
	// Quorum is how many stores had each backup before what is in it was shown.
	Quorum int
	// Enlisted has, by store, the marks beyond which it has lost no backup. They are nil if it has restarted since a
	// keeper last told it, and may so have lost any.
	Enlisted map[string]Marks
	// Seen has the marks of the keepers that answered. They take the restored ledger for the one that they remember.
	Seen []Marks
	// Stored has, by keeper, the marks of the last backup that it has stored since it started, or nil.
	Stored map[string]Marks
	// Decided is the outputs that stores were told to keep.
	Decided map[frame.Series]frame.Set
	// LostPacks, if set, finds those of a pass's packs and indexes that the stores cannot give.
	LostPacks func(PackSet) frame.Set
	// Doubts are sentences. Each says why a result may have been shown that the restored ledger will not have.
	Doubts []string
	// AcceptLoss lets the restore go on despite any doubt.
	AcceptLoss bool
	// Runs has the latest copy of each run's record that buffers and stores have.
	Runs map[uint64]inventory.RunRecord
}

// A RestorePlan is what a restore will write.
type RestorePlan struct {
	client.Restored
	ops    []Op
	origin origin
}

// PlanRestore works out the newest ledger that the backups hold. It changes nothing.
func PlanRestore(e Evidence, incarnation uint64) (*RestorePlan, error) {
	p := &RestorePlan{Restored: client.Restored{Doubts: e.Doubts}, origin: origin{Incarnation: incarnation}}
	backups, err := p.read(e)
	if err != nil {
		return nil, err
	}
	keys, newest := map[string]Record{}, &Backup{}
	for _, newest = range longestChain(backups) {
		for _, r := range newest.Records {
			replay(keys, r)
		}
	}
	p.Doubts = slices.Concat(p.Doubts, e.beyondTheChain(backups, newest), e.untraceable(), e.neverBackedUp(newest))
	records := sortedByKey(keys)
	// Every Place rests on the old ledger's origin, which no lasting key has.
	head := Record{Key: nodeKey(kindHead, identityMark), Value: encode(newest.Origin)}
	m, err := loadMirror(newest.To, append([]Record{head}, records...))
	if err != nil {
		return nil, err
	}
	if e.LostPacks != nil {
		p.doubtPacks(m, e.LostPacks)
	}
	// A store is told to keep an output only once its result is in a backup.
	p.doubtOutputs(m, e)
	if len(p.Doubts) > 0 && !e.AcceptLoss {
		return nil, fmt.Errorf("%w, because results may be missing, or frames may get a second result: %s. Mend that, or accept the loss", ErrRefused, strings.Join(p.Doubts, "; "))
	}
	if p.origin.LastLoss = newest.Origin.LastLoss; len(p.Doubts) > 0 {
		p.origin.LastLoss = len(p.origin.Replaces) + 1
	}
	p.copyKeys(m, records)
	p.forkRuns(m, e)
	return p, nil
}

// doubtPacks notes the packs that the backups name and the stores lack. The restored ledger would count their results, and could not show them.
func (p *RestorePlan) doubtPacks(m *mirror, lostPacks func(PackSet) frame.Set) {
	var first frame.Key
	var count uint64
	for _, id := range m.passes() {
		for n := range lostPacks(m.passStates[id].PackSet).All() {
			if count++; count == 1 {
				first = id.object(n)
			}
		}
	}
	if count > 0 {
		p.Doubts = append(p.Doubts, fmt.Sprintf("no store has a readable copy of %d of the packs of results that the backups name, the first being %s", count, first))
	}
}

// doubtOutputs notes the outputs of which the backups have no result. A run that is forked has such outputs anyway.
func (p *RestorePlan) doubtOutputs(m *mirror, e Evidence) {
	var first frame.Series
	var count uint64
	for _, name := range slices.SortedFunc(maps.Keys(e.Decided), frame.Series.Compare) {
		if orphans := e.Decided[name].Minus(m.outcomes(name).Done); !orphans.Empty() && !e.Runs[name.Run].Forked {
			first, count = cmp.Or(first, name), count+uint64(orphans.Len())
		}
	}
	if count > 0 {
		p.Doubts = append(p.Doubts, fmt.Sprintf("the stores have %d outputs whose results may have been shown and "+
			"are in no backup, the first being in %s", count, first))
	}
}

// without names those that have no marks.
func without(marks map[string]Marks) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(marks)), func(name string) bool { return marks[name] != nil })
}

// beyondTheChain names all who know of a backup that the chain, which ends with newest, does not reach.
func (e Evidence) beyondTheChain(backups []*Backup, newest *Backup) (doubts []string) {
	beyond := func(m Marks) bool {
		return !slices.Contains(newest.Origin.Replaces, m.identity()) && m.missingFrom(newest.Marks) != nil
	}
	if len(backups) == 0 {
		doubts = append(doubts, "no store has a backup")
	}
	for _, b := range backups {
		if beyond(b.Marks) {
			doubts = append(doubts, b.Keeper+" has seen writes that the newest complete backup lacks")
		}
	}
	for keeper, stored := range e.Stored {
		if beyond(stored) {
			doubts = append(doubts, "no store has the last backup that "+keeper+" made")
		}
	}
	for store, enlisted := range e.Enlisted {
		if beyond(enlisted) {
			doubts = append(doubts, "no store has a backup that "+store+" was told of")
		}
	}
	slices.Sort(doubts)
	return slices.Compact(doubts)
}

// untraceable says so if the newest backups may be gone without a trace. That takes a quorum of stores, and a keeper,
// that have restarted since the ledger last worked. Only memory cannot be old, so what is on their disks proves
// nothing.
func (e Evidence) untraceable() (doubts []string) {
	stores, keepers := without(e.Enlisted), without(e.Stored)
	if len(stores) < e.Quorum || len(keepers) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the newest backups may have been on stores that have restarted, are new or were "+
		"emptied (%s), and keepers have restarted (%s)", strings.Join(stores, ", "), strings.Join(keepers, ", "))}
}

// neverBackedUp doubts a ledger that was restored, and lost again before its first backup. Keepers may have shown all
// that its restore found, of which the last may have been on one store alone.
func (e Evidence) neverBackedUp(newest *Backup) (doubts []string) {
	known := append([]string{"", newest.Identity()}, newest.Origin.Replaces...)
	later := func(seen Marks) bool { return !slices.Contains(known, seen.identity()) }
	stores := without(e.Enlisted)
	if len(stores) == 0 || newest.Identity() == "" || !slices.ContainsFunc(e.Seen, later) {
		return nil
	}
	return []string{"the ledger was not backed up after its last restore, whose backups may have been on stores " +
		"that have restarted, are new or were emptied (" + strings.Join(stores, ", ") + ")"}
}

// read returns the backups but for those of ledgers that were replaced, by a wipe or an earlier restore.
// It notes every ledger that this one replaces.
func (p *RestorePlan) read(e Evidence) (backups []*Backup, _ error) {
	replaced, known := map[string]bool{}, map[string]bool{}
	for _, data := range e.Backups {
		b, err := decode[Backup](data)
		if err != nil {
			return nil, fmt.Errorf("a backup: %w", err)
		}
		if b.Origin.Incarnation != p.origin.Incarnation {
			continue
		}
		backups, known[b.Marks.identity()] = append(backups, &b), true
		for _, identity := range b.Origin.Replaces {
			replaced[identity], known[identity] = true, true
		}
	}
	for _, seen := range slices.AppendSeq(slices.Clone(e.Seen), maps.Values(e.Enlisted)) {
		known[seen.identity()] = true
	}
	delete(known, "")
	p.origin.Replaces = slices.Sorted(maps.Keys(known))
	return slices.DeleteFunc(backups, func(b *Backup) bool { return replaced[b.Marks.identity()] }), nil
}

// longestChain is a ledger's newest full backup, and the incremental ones that follow it without a gap.
// Those may be any keeper's, and may overlap, since making some changes again in their order does no harm.
// Of several ledgers, it takes the one that reaches the highest revision.
func longestChain(backups []*Backup) (longest []*Backup) {
	chains := map[string][]*Backup{}
	byEnd := func(a, b *Backup) int { return cmp.Compare(a.To, b.To) }
	for _, b := range slices.SortedStableFunc(slices.Values(backups), byEnd) {
		switch chain := chains[b.Identity()]; {
		case b.Number == 0:
			longest = []*Backup{b}
		case chain != nil && b.continues(chain[len(chain)-1]):
			longest = append(chain, b)
		default:
			continue
		}
		chains[b.Identity()] = longest
	}
	return longest
}

// continues reports whether a backup goes on from another, in the same history of the ledger.
func (b *Backup) continues(last *Backup) bool {
	return b.From <= last.To && last.To < b.To && last.Marks.missingFrom(b.Marks) == nil
}

// copyKeys plans to write the old ledger's keys again, in their order. It changes
// only what speaks of that ledger's revisions, and deletions that are in doubt.
func (p *RestorePlan) copyKeys(m *mirror, records []Record) {
	slices.SortStableFunc(records, func(a, b Record) int { return cmp.Compare(a.Revision, b.Revision) })
	for _, r := range records {
		switch at, _ := parsePath(r.Key); at.kind { // loadMirror has read the key, and its value
		case kindLog, kindArchived:
			continue
		case kindRecord, kindDeletion:
			if len(p.Doubts) > 0 { // what is lost may have been an undelete
				r.Value = m.undeleted(at)
			}
		case kindDistrust:
			r.Value = encode(m.distrusts[r.Key]) // with its Place
		case kindSummary:
			summary, _ := decode[section](r.Value)
			summary.Through = 0
			r.Value = encode(summary)
		case kindRollup:
			t, _ := decode[rollup](r.Value)
			for i := range t.Indexes {
				t.Indexes[i].Through = 0
			}
			r.Value = encode(t)
		}
		p.ops = append(p.ops, Op{Key: r.Key, Value: r.Value})
	}
	for _, id := range m.passes() {
		s := m.passStates[id]
		// A backup is stored only after the packs that it names, and repair takes those to both sites.
		p.ops = append(p.ops, Op{Key: id.key(kindArchived), Value: encode(s.objects())})
		for i, batch := range batches(s.tail) {
			p.ops = append(p.ops, Op{Key: id.logKey(0, fmt.Sprintf("%08d", i)), Value: encodeResults(batch)})
		}
		if !m.gone[id.run] { // the records of a purged run are kept, but no listing has them
			p.Passes, p.Results = p.Passes+1, p.Results+s.count()
		}
	}
}

// batches cuts results into slices that each fit a write.
func batches(results []*Result) (all [][]*Result) {
	for len(results) > 0 {
		count, weight := 0, 0
		for count < len(results) && weight < maxWriteWeight {
			weight += results[count].weight()
			count++
		}
		all, results = append(all, results[:count]), results[count:]
	}
	return all
}

// CheckEmpty changes nothing, and is refused by a ledger that has an identity.
func CheckEmpty() Txn { return Txn{If: []Condition{noIdentity()}} }

// CheckIdentity changes nothing, and is refused by any other ledger than the one with the given identity.
func CheckIdentity(identity string) Txn {
	return Txn{If: []Condition{present(nodeKey(kindHead, identity))}}
}

// BeginRestore closes an empty ledger to keepers.
func BeginRestore() Txn {
	return Txn{If: CheckEmpty().If, Then: []Op{{Key: closedKey, Value: []byte("a restore has begun and not finished; if none is running, begin it again")}}}
}

// Txns follow the BeginRestore that was made at the given revision, and are refused once
// there has been another. The last gives the ledger its identity, which is the nonce.
func (p *RestorePlan) Txns(began int64, nonce string) (txns []Txn) {
	add := func(ops ...Op) { txns = append(txns, Txn{If: []Condition{writtenAt(closedKey, began)}, Then: ops}) }
	// First goes whatever a restore that stopped halfway has left.
	add(Op{Key: Mirrored, End: closedKey, Delete: true}, Op{Key: closedKey + "\x00", End: endOf(Mirrored), Delete: true})
	for _, op := range p.ops {
		add(op) // a pack takes whole revisions, so each log entry needs its own
	}
	add(Op{Key: closedKey, Delete: true}, Op{Key: nodeKey(kindHead, identityMark+nonce), Value: encode(p.origin)})
	return txns
}
