package results

import (
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

const (
	// maxPackWeight cuts a pack short when long error messages would make it too large for etcd.
	maxPackWeight = 768 << 10
	// maxRollup starts a new rollup when a pass has so many gaps that one would grow too large.
	maxRollup = 256 << 10
	// packerGrace is the backlog, in packs, at which a keeper stops leaving the work to the packer.
	packerGrace    = 4
	maxCompactions = 8 // at a time
	maxShipped     = 8 // objects in one shipment
)

// A standstill is since when a count has stayed the same.
type standstill struct {
	count uint64
	since time.Time
}

// at notes the count, and says for how long it has been the same.
func (s *standstill) at(now time.Time, count uint64) time.Duration {
	if s.count != count || s.since.IsZero() {
		*s = standstill{count, now}
	}
	return now.Sub(s.since)
}

// packer reports whether this keeper's session is the oldest. Compactions are safe
// for any keeper at any time; leaving them to one only saves bytes.
func (c *Core) packer() bool {
	own, ok := c.live[c.keeper]
	for _, r := range c.live {
		ok = ok && r.Created >= own.Created
	}
	return ok
}

// Compactions are the transactions that would now make the ledger smaller. They may be
// made in any order, late, twice or not at all, and none can refuse a commit.
func (c *Core) Compactions(now time.Time) ([]*Txn, error) {
	maps.DeleteFunc(c.idle, func(id passID, _ standstill) bool {
		_, busy := c.busy[id]
		return !busy
	})
	var compactions []*Txn
	packer := c.packer()
	for _, id := range c.busyPasses() {
		s := c.passStates[id]
		still := c.idle[id]
		idle := still.at(now, s.count()) >= c.limits.Idle
		c.idle[id] = still
		if len(compactions) >= maxCompactions || !packer && len(s.tail)+len(s.spent) < packerGrace*c.limits.Pack {
			continue
		}
		packOrIndex, err := s.packOrIndex(c.limits, idle)
		if err != nil {
			return nil, err
		}
		for _, t := range []Txn{packOrIndex, s.trimming(c.revision)} {
			if len(t.Then) > 0 {
				compactions = append(compactions, c.guarded(t))
			}
		}
	}
	return compactions, nil
}

// packOrIndex is the transaction that makes the pass's next index or pack, or an empty one if neither is due.
func (s *passState) packOrIndex(limits Limits, idle bool) (Txn, error) {
	switch {
	case len(s.unindexed) >= limits.Index || len(s.unindexed) > 0 && (s.unindexedBytes() > maxRollup || idle && len(s.tail) == 0):
		return s.indexing()
	case len(s.tail) >= limits.Pack || len(s.tail) > 0 && idle:
		return s.packing(limits.Pack), nil
	}
	return Txn{}, nil
}

func (s *passState) unindexedBytes() (n int) {
	for _, summary := range s.unindexed {
		n += len(summary.Done)
	}
	return n
}

// adding is the transaction that writes the pass's next pack or index, unless another keeper has. The bytes go
// to the ledger before the archive, so every keeper archives the same ones.
func (s *passState) adding(object []byte, ops ...Op) Txn {
	return Txn{
		If:   []Condition{present(s.pass.key(kindBegun)), writtenAt(s.pass.key(kindFence), s.fencedAt)},
		Then: append(ops, Op{Key: objectKey(s.pass.object(s.objects())), Value: object}, Op{Key: s.pass.key(kindFence)}),
	}
}

// packing is the transaction that packs the oldest log entries. It goes by commit order, so a frame that is
// lost or late holds nothing up.
func (s *passState) packing(size int) Txn {
	summary := section{Object: s.objects()}
	count, weight := 0, 0
	for _, e := range s.live {
		if count >= size || weight > maxPackWeight {
			break
		}
		for _, r := range s.tail[count : count+e.winners] {
			weight += r.weight()
		}
		count, summary.Through = count+e.winners, e.revision
	}
	done := doneSetOf(s.tail[:count])
	summary.End, summary.Frames, summary.Done = s.last().End+uint64(count), done.frames(), deflate(done)
	pack := encodeResults(s.tail[:count])
	summary.Sum = frame.SumOf(pack)
	return s.adding(pack, Op{Key: s.pass.numbered(kindSummary, summary.Object), Value: encode(summary)})
}

// indexing is the transaction that moves the summaries of the unindexed packs into an index.
func (s *passState) indexing() (Txn, error) {
	index := encode(s.unindexed)
	number, t, err := s.nextRollup(frame.SumOf(index))
	if err != nil {
		return Txn{}, err
	}
	return s.adding(index, Op{Key: s.pass.numbered(kindRollup, number), Value: encode(t)}, deleteAll(s.pass.key(kindSummary)+"/")), nil
}

// nextRollup is the rollup to write, and its number, once an index with the given sum has taken the unindexed packs' place.
func (s *passState) nextRollup(index frame.Sum) (uint32, rollup, error) {
	indexSection := section{Object: s.objects(), Sum: index, End: s.last().End, Through: s.last().Through}
	var doneSets [][]byte
	for _, summary := range s.unindexed {
		indexSection.Frames, doneSets = indexSection.Frames.Union(summary.Frames), append(doneSets, summary.Done)
	}
	number, indexes := indexSection.Object, []section{indexSection}
	if len(s.rollup.Indexes) > 0 && len(encode(s.rollup)) < maxRollup {
		number, indexes, doneSets = s.rollupNumber, slices.Concat(s.rollup.Indexes, indexes), append(doneSets, s.rollup.Done)
	}
	done := doneSet{}
	for _, data := range doneSets {
		if err := done.addDeflated(data); err != nil {
			return 0, rollup{}, err
		}
	}
	return number, rollup{Indexes: indexes, Done: deflate(done)}, nil
}

// trimming is the transaction that deletes the spent log entries that sort before every live one.
// It fails if an entry that this mirror has not seen has landed among them.
func (s *passState) trimming(revision int64) Txn {
	if len(s.spent) == 0 {
		return Txn{}
	}
	log := s.pass.key(kindLog) + "/"
	lowestLive, highest := endOf(log), ""
	for _, e := range s.live {
		lowestLive = min(lowestLive, e.key)
	}
	for key := range s.spent {
		if key < lowestLive {
			highest = max(highest, key)
		}
	}
	if highest == "" {
		return Txn{}
	}
	end := highest + "\x00"
	return Txn{If: []Condition{{Key: log, End: end, Max: revision}}, Then: []Op{{Key: log, End: end, Delete: true}}}
}

// A Shipment is packs and indexes that are due to move to the archive.
type Shipment struct {
	// Objects maps each one's key in the archive to its key in the ledger.
	Objects map[frame.Key]string
	// Trim deletes them from the ledger. It may be made only once the archive has them all.
	Trim *Txn
}

// Shipments lists the next shipment of each pass that has one, oldest run first.
func (c *Core) Shipments() []Shipment {
	if !c.packer() {
		return nil
	}
	var shipments []Shipment
	for _, id := range c.busyPasses() {
		s := c.passStates[id]
		end := min(s.objects(), s.archived+maxShipped)
		if end <= s.archived {
			continue
		}
		objects := map[frame.Key]string{}
		for n := s.archived; n < end; n++ {
			objects[id.object(n)] = objectKey(id.object(n))
		}
		shipments = append(shipments, Shipment{Objects: objects, Trim: c.guarded(Txn{
			If: []Condition{present(id.key(kindBegun)), writtenAt(id.key(kindArchived), s.archivedAt)},
			Then: []Op{
				{Key: id.key(kindArchived), Value: encode(end)},
				{Key: objectKey(id.object(s.archived)), End: objectKey(id.object(end)), Delete: true},
			},
		})})
	}
	return shipments
}
