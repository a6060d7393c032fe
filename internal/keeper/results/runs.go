package results

import (
	"strconv"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// A StoredRun is a run's record in the ledger, and the revision that wrote it, which is 0 if none has.
// A run that is yet to be migrated has at most its Deletion there.
type StoredRun struct {
	inventory.RunRecord
	revision int64
	// mapRevision is that of the cluster's map when the record was read.
	mapRevision int64
}

func runKey(kind string, run uint64) string { return nodeKey(kind, strconv.FormatUint(run, 10)) }

// StoredRun is a run's record.
func (c *Core) StoredRun(run uint64) StoredRun {
	stored := c.runs[run]
	stored.mapRevision = c.clusterMap.Revision
	return stored
}

// InGrace is the deletions that can still be undone, by run.
func (c *Core) InGrace() map[uint64]inventory.Deletion {
	deletions := map[uint64]inventory.Deletion{}
	for run, stored := range c.runs {
		if stored.Deletion.InGrace {
			deletions[run] = stored.Deletion
		}
	}
	return deletions
}

// SwapRun returns the transaction that replaces a run's record, unless the ledger's is no longer the one given, or
// the cluster's map has changed since that was read. So a step may rest on the map too.
// A purge keeps the run's passes and results, since other runs' may rest on them. It writes the gone key, after which
// no pass of the run begins, changes or gets a result.
func (c *Core) SwapRun(run uint64, was StoredRun, next inventory.RunRecord) *Txn {
	return c.guarded(Txn{
		If:   []Condition{writtenAt(runKey(kindRecord, run), was.revision), writtenAt(mapKey(), was.mapRevision)},
		Then: replaceRun(run, was.RunRecord, next, c.origin, c.revision),
	})
}

// replaceRun writes a run's next record to a ledger that has reached the given revision.
func replaceRun(run uint64, was, next inventory.RunRecord, ledger origin, revision int64) []Op {
	if next.FromLedger() && !was.FromLedger() && ledger.LastLoss > 0 { // the run is from the history that was lost
		next.Forked = true
	}
	next.LastLoss = max(next.LastLoss, ledger.LastLoss)
	next.Version = inventory.RunVersion{
		Ledger:   max(next.Version.Ledger, len(ledger.Replaces)+1),
		Revision: max(next.Version.Revision, revision) + 1,
	}
	ops := []Op{{Key: runKey(kindRecord, run), Value: deflate(next)}}
	if !was.FromLedger() && was.Deletion.Step > 0 {
		ops = append(ops, Op{Key: runKey(kindDeletion, run), Delete: true})
	}
	if next.Purged() {
		ops = append(ops, Op{Key: goneKey(run)})
	}
	return ops
}

// putRun takes in a run's record, or the deletion that an earlier release wrote in its place.
func (m *mirror) putRun(p path, r Record) (e effect, err error) {
	var stored StoredRun
	switch {
	case p.kind == kindRecord:
		stored.revision = r.Revision
		stored.RunRecord, err = inflate[inventory.RunRecord](r.Value)
	case m.runs[p.pass.run].FromLedger():
		return e, nil
	default:
		stored.Deletion, err = decode[inventory.Deletion](r.Value)
	}
	if err == nil {
		m.runs[p.pass.run], e.changed = stored, []frame.Series{{Run: p.pass.run}}
	}
	return e, err
}

// runsUnlike names the runs whose records another mirror lacks.
func (m *mirror) runsUnlike(other *mirror) (changed []frame.Series) {
	for run := range m.runs {
		if !m.runs[run].Equal(other.runs[run].RunRecord) {
			changed = append(changed, frame.Series{Run: run})
		}
	}
	return changed
}

// undeleted is the value of a run's key without the grace that its deletion may be in.
func (m *mirror) undeleted(p path) []byte {
	record := m.runs[p.pass.run].RunRecord
	if record.Deletion.Undelete(); p.kind == kindDeletion {
		return encode(record.Deletion)
	}
	return deflate(record)
}
