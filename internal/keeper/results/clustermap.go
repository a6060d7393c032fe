package results

// ClusterMap is the ledger's record of the cluster's map. Its Value is empty if there is none.
func (c *Core) ClusterMap() Record { return c.clusterMap }

// SetClusterMap returns the transaction that replaces the cluster's map, unless it is no longer the one in the mirror.
func (c *Core) SetClusterMap(value []byte) *Txn {
	key := nodeKey(kindMap, "current")
	return c.guarded(Txn{If: []Condition{writtenAt(key, c.clusterMap.Revision)}, Then: []Op{{Key: key, Value: value}}})
}
