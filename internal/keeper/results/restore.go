package results

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/frame"
)

// ErrRefused is returned for a restore that must not be made as it was asked for. It has changed nothing that keepers use.
var ErrRefused = errors.New("the ledger was not restored")

// Evidence is all that a lost ledger is restored from.
type Evidence struct {
	// Backups has, for each keeper in the cluster file, the bytes of all its backups that the stores hold.
	Backups map[string][][]byte
	// Seen has the marks of the keepers that answered. They take the restored ledger for the one that they remember.
	Seen []Marks
	// Stored has, by keeper, the marks of the last backup that it remembers having stored.
	Stored map[string]Marks
	// LostPacks, if set, finds those of a pass's packs and indexes that the stores cannot give.
	LostPacks func(PackSet) frame.Set
	// Doubts are sentences. Each says why a result may have been shown that the restored ledger will not have.
	Doubts []string
	// AcceptLoss lets the restore go on despite any doubt.
	AcceptLoss bool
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
	for _, keeper := range slices.Sorted(maps.Keys(e.Backups)) {
		lacks := func(b *Backup) bool { return b.Keeper == keeper && b.Marks.missingFrom(newest.Marks) != nil }
		stored := e.Stored[keeper]
		if slices.ContainsFunc(backups, lacks) {
			p.Doubts = append(p.Doubts, keeper+" has seen writes that the newest complete backup lacks")
		} else if !slices.Contains(newest.Origin.Replaces, stored.identity()) && stored.missingFrom(newest.Marks) != nil {
			p.Doubts = append(p.Doubts, "no store has the last backup that "+keeper+" made")
		}
	}
	records := sortedByKey(keys)
	m, err := loadMirror(newest.To, records)
	if err != nil {
		return nil, err
	}
	if e.LostPacks != nil {
		p.doubtPacks(m, e.LostPacks)
	}
	if len(p.Doubts) > 0 && !e.AcceptLoss {
		return nil, fmt.Errorf("%w, because results may be missing, or frames may get a second result: %s. Mend that, or accept the loss", ErrRefused, strings.Join(p.Doubts, "; "))
	}
	p.copyKeys(m, records)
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

// read returns the backups but for those of ledgers that were replaced, by a wipe or an earlier restore.
// It notes every ledger that this one replaces, and every keeper that has no backup.
func (p *RestorePlan) read(e Evidence) (backups []*Backup, _ error) {
	replaced, known := map[string]bool{}, map[string]bool{}
	for _, keeper := range slices.Sorted(maps.Keys(e.Backups)) {
		before := len(backups)
		for _, data := range e.Backups[keeper] {
			b, err := decode[Backup](data)
			if err != nil {
				return nil, fmt.Errorf("a backup by %s: %w", keeper, err)
			}
			if b.Origin.Incarnation != p.origin.Incarnation {
				continue
			}
			backups, known[b.Marks.identity()] = append(backups, &b), true
			for _, identity := range b.Origin.Replaces {
				replaced[identity], known[identity] = true, true
			}
		}
		if len(backups) == before {
			p.Doubts = append(p.Doubts, "no store has a backup by "+keeper)
		}
	}
	for _, seen := range e.Seen {
		known[seen.identity()] = true
	}
	delete(known, "")
	p.origin.Replaces = slices.Sorted(maps.Keys(known))
	return slices.DeleteFunc(backups, func(b *Backup) bool { return replaced[b.Marks.identity()] }), nil
}

// longestChain is the full backup, with the incremental ones that follow it, that reaches the highest revision.
func longestChain(backups []*Backup) (longest []*Backup) {
	type link struct {
		keeper, ledger string
		revision       int64
	}
	after := map[link]*Backup{}
	for _, b := range backups {
		// A store may have kept a try that the keeper gave up. The chain goes on from the last try, which reaches furthest.
		at := link{b.Keeper, b.Marks.identity(), b.From}
		if b.From < b.To && (after[at] == nil || after[at].To < b.To) { // the first, or a chain might never end
			after[at] = b
		}
	}
	var highest int64
	for _, full := range backups {
		if full.Number > 0 {
			continue
		}
		var chain []*Backup
		for b := full; b != nil; b = after[link{b.Keeper, b.Marks.identity(), b.To}] {
			chain = append(chain, b)
		}
		if reached := chain[len(chain)-1].To; reached > highest {
			longest, highest = chain, reached
		}
	}
	return longest
}

// copyKeys plans to write the old ledger's keys again, in their order. It changes
// only what speaks of that ledger's revisions, and deletions that are in doubt.
func (p *RestorePlan) copyKeys(m *mirror, records []Record) {
	slices.SortStableFunc(records, func(a, b Record) int { return cmp.Compare(a.Revision, b.Revision) })
	for _, r := range records {
		switch at, _ := parsePath(r.Key); at.kind { // loadMirror has read the key, and its value
		case kindLog, kindArchived:
			continue
		case kindDeletion:
			if d := m.deletions[at.pass.run].Deletion; len(p.Doubts) > 0 { // what is lost may have been an undelete
				d.Undelete()
				r.Value = encode(d)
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
