package custody

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/parity"
)

const (
	// A group is full once its frames have groupRatio times the bytes of a parity, or near what a smaller site allows.
	// A rebuild reads that many times what was lost. With fewer than leastRows stores for frames, a site makes copies.
	groupRatio, leastRows = 8, 4
	// A frame waits for others for gatherFor, or until they fill one part in gatherShare of the buffer.
	gatherFor, gatherShare = 4 * time.Second, 4
	// A parity is only in the buffer's memory. So few groups are under way, and a row ends once it has rowBytes.
	maxGroups, rowBytes = 4, 64 * frame.MiB
	// A keeper knows of each frame of a group. That is not worth its memory for one of under leastForParity.
	leastForParity = 128 * frame.KiB

	// Parity begins when stores are busy, and frames that could go fill one part in behindShare of the buffer.
	// It ends once the stores have had time to spare for calmFor.
	behindShare, calmFor = 4, 10 * time.Second
)

func (c *Custody) parities() int {
	if c.hold == cluster.HoldByTwoParities {
		return 2
	}
	return 1
}

// rows is how many stores a group's frames may lie on. One store is left over, for a rebuild to go to.
func (c *Custody) rows(r *route) int { return min(r.answering-c.parities()-1, parity.MaxRows) }

// decideParity says how each site is to hold frames from now on, and reports whether that has changed.
func (c *Custody) decideParity(now time.Time) (changed bool) {
	for site := range c.routes {
		r := &c.routes[site]
		behind := c.used-c.pinned > c.room()/behindShare
		if r.strained() && !c.split.on && r.holding(now) && (r.parity || behind) { // in a split, links are short
			r.overloaded = now
		}
		wanted := c.hold == cluster.HoldByParity || c.hold == cluster.HoldByTwoParities ||
			c.hold != cluster.HoldByCopy && now.Sub(r.overloaded) < calmFor
		on := wanted && c.rows(r) >= leastRows
		changed, r.parity = changed || on != r.parity, on
	}
	return changed
}

// holding reports whether the other site has lately left frames to this one.
func (r *route) holding(now time.Time) bool { return now.Sub(r.leftAlone) < gatherFor }

func (c *Custody) wantsParity(e *entry, site int) bool {
	worth := e.Size >= leastForParity || c.hold == cluster.HoldByTwoParities
	return c.routes[site].parity && worth && !e.copyOnly && !e.relayed // the detector waits for a relayed frame
}

// gather forms groups of the frames that wait for one at a site.
func (c *Custody) gather(now time.Time, site int, actions *Actions) {
	r := &c.routes[site]
	for pool := &r.lanes[parityCopy].waiting; len(*pool) > 0 && len(r.groups) < maxGroups; {
		g, bytes, longest := c.propose(site)
		ratio := float64(bytes) / float64(max(longest, 1))
		full := ratio >= min(groupRatio, 0.75*float64(c.rows(r))) || len(*pool) >= 2*len(g.members)
		if !full && bytes < c.room()/gatherShare && now.Sub(g.members[0].frame.pooled) < gatherFor {
			return
		}
		for _, m := range g.members {
			m.frame.groups[site] = g
			m.frame.extra[site].leaveLine()
		}
		if ratio < 2 && g.Parities == 1 { // copies cost the disks little more, and the link nothing
			c.giveUp(g)
			continue
		}
		r.groups, actions.Encode = append(r.groups, g), append(actions.Encode, g)
	}
}

// propose makes a group of the oldest waiting frames. It gives their bytes, and those of its longest row.
func (c *Custody) propose(site int) (g *Group, bytes, longest int64) {
	r := &c.routes[site]
	g = &Group{site: site, Group: parity.Group{Parities: c.parities()}}
	var stores []*cluster.Node
	var lengths [parity.MaxRows + 1]int64
	pool := slices.SortedFunc(slices.Values(r.lanes[parityCopy].waiting), byAge)
	for _, s := range pool[:min(len(pool), parity.MaxMembers)] {
		e, primary := s.frame, s.frame.primary[site]
		row := slices.Index(append(stores, primary.store), primary.store)
		if e.Key.Run != pool[0].frame.Key.Run || row == c.rows(r) || lengths[row] >= rowBytes {
			continue
		}
		if row == len(stores) {
			stores, g.Rows = append(stores, primary.store), append(g.Rows, nil)
		}
		g.members, g.Rows[row] = append(g.members, primary), append(g.Rows[row], e.Copy)
		lengths[row] += e.Size
		bytes, longest = bytes+e.Size, max(longest, lengths[row])
	}
	return g, bytes, longest
}
