package custody

import (
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
)

// Withdrawn records that a store has found its copies of some frames corrupt. They are wanted at its site again.
func (c *Custody) Withdrawn(n *cluster.Node, frames []frame.Key) {
	for _, key := range frames {
		if e := c.byKey[key]; e != nil {
			for _, s := range e.slots() {
				if s.store == n {
					c.withdraw(s)
				}
			}
		}
	}
}

func (c *Custody) withdraw(s *slot) {
	s.store = nil
	c.touch(s.frame)
	s.frame.leaveRow(s.site)
	if g := s.frame.groups[s.site]; g != nil { // it has lost a row, and would not outlast the loss of another
		c.giveUp(g)
	}
}
