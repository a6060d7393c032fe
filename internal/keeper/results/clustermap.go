package results

import (
	"maps"
	"slices"
)

// ClusterMap is the ledger's record of the cluster's map. Its Value is empty if there is none.
func (c *Core) ClusterMap() Record { return c.clusterMap }

// SetClusterMap returns the transaction that replaces the cluster's map, unless it is no longer the one in the mirror.
func (c *Core) SetClusterMap(value []byte) *Txn {
	key := mapKey()
	return c.guarded(Txn{If: []Condition{writtenAt(key, c.clusterMap.Revision)}, Then: []Op{{Key: key, Value: value}}})
}

func mapKey() string { return nodeKey(kindMap, "current") }

// MapsIn lists the cluster's maps that some backups of an incarnation have. It passes over any that cannot be read.
func MapsIn(backups [][]byte, incarnation uint64) (values [][]byte) {
	key := mapKey()
	for _, data := range backups {
		if b, err := decode[Backup](data); err == nil && b.Origin.Incarnation == incarnation {
			for _, r := range b.Records {
				if r.Key == key {
					values = append(values, r.Value)
				}
			}
		}
	}
	return values
}

// RunsAsMirrored holds if no run's record is newer than the mirror is now.
func (c *Core) RunsAsMirrored() Condition {
	records := nodeKey(kindRecord, "")
	return Condition{Key: records, End: endOf(records), Max: c.revision}
}

// StoredRuns is every run's record.
func (c *Core) StoredRuns() []StoredRun { return slices.Collect(maps.Values(c.runs)) }
