package custody

import (
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Withdrawn records that a store has found its copies of some frames or parities corrupt. Its answers to the orders so
// far no longer hold for those, also if they are still on their way.
func (c *Custody) Withdrawn(n *cluster.Node, keys []frame.Key) {
	known := c.stores[n]
	if len(keys) == 0 {
		return
	}
	if known.withdrawn == nil {
		known.withdrawn = map[frame.Key]uint64{}
	}
	for _, key := range keys {
		known.withdrawn[key] = c.ordered
	}
	for e := range c.all() { // any of them may be in a group with one of those
		c.touch(e)
	}
}
