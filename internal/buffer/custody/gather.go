package custody

import (
	"cmp"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/parity"
)

const (
	// A group is full once its frames have groupRatio times the bytes of a parity, or near what a smaller site allows.
	// A rebuild reads that many times what was lost. With fewer than leastRows stores for frames, a site makes copies.
	groupRatio, leastRows = 8, 4
	// pressedRatio replaces groupRatio once the frames that wait fill one part in gatherShare of what is left.
	pressedRatio = 3
	// A frame waits for others for gatherFor, or until they fill one part in gatherShare of the buffer.
	gatherFor, gatherShare = 5 * time.Second, 3
	// A parity is only in the buffer's memory. So it is no longer than rowFrames frames or rowBytes, few groups are
	// under way, and no further group is begun while their parities have rowBytes in all.
	maxGroups, rowFrames, rowBytes = 4, 4, 256 * frame.MiB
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
		// A parity leaves by the uplink.
		if r.strained() && !c.uplink.scarce() && r.holding(now) && (r.parity || behind) {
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
	able := e.Size <= rowBytes && !e.copyOnly && !e.relayed // the detector waits for a relayed frame
	return c.routes[site].parity && worth && able
}

// gather forms groups of the frames that wait for one at a site.
func (c *Custody) gather(now time.Time, site int, actions *Actions) {
	r := &c.routes[site]
	for len(r.lanes[parityCopy].waiting) > 0 && len(r.groups) < maxGroups && r.parityBytes() < rowBytes {
		pool := poolOf(r.lanes[parityCopy].waiting)
		best := pool.bestRows(c.rows(r))
		full := best.ratio() >= c.enoughRatio(r, pool) || pool.overflows
		if !full && c.mayGather(now, r, pool) {
			return
		}
		if g := c.form(site, best); best.ratio() < 2 && g.Parities == 1 {
			c.giveUp(g) // copies cost the disks little more, and the link nothing
		} else {
			r.groups, actions.Encode = append(r.groups, g), append(actions.Encode, g)
		}
	}
}

// enoughRatio is the ratio at which a group is full. The room that is left must last until its parity has crossed.
// Frames that no site has count as room, since more parity would only add to an overload.
func (c *Custody) enoughRatio(r *route, p pool) float64 {
	if left := c.room() - c.used + c.bytesAt[noSite]; p.bytes >= left/gatherShare {
		return pressedRatio
	}
	return min(groupRatio, 0.8*float64(c.rows(r)))
}

// parityBytes is the memory that the groups under way take.
func (r *route) parityBytes() (bytes int64) {
	for _, g := range r.groups {
		bytes += g.Length() * int64(g.Parities)
	}
	return bytes
}

// mayGather reports whether the buffer can afford to wait for more frames. If it is full and idle, none can come.
func (c *Custody) mayGather(now time.Time, r *route, p pool) bool {
	stuck := c.used > c.room()*7/8 && len(r.groups)+r.lanes[liveCopy].ordered == 0
	return !stuck && p.bytes < c.room()/gatherShare && now.Sub(p.since) < gatherFor
}

func (c *Custody) form(site int, of rows) *Group {
	g := &Group{site: site, Group: parity.Group{Parities: c.parities(), Rows: make([][]frame.Copy, len(of))}}
	for i, row := range of {
		for _, e := range row.frames {
			g.members, g.Rows[i] = append(g.members, e.primary[site]), append(g.Rows[i], e.Copy)
			e.groups[site] = g
			e.extra[site].leaveLine()
			e.leaveRow(site)
		}
	}
	return g
}

// A row is frames on one store, the oldest first.
type row struct {
	frames []*entry
	bytes  int64
}

func (r *row) add(e *entry) { r.frames, r.bytes = append(r.frames, e), r.bytes+e.Size }

// within leaves out the frames that would make the row longer than a length.
func (r row) within(length int64) (short row) {
	for _, e := range r.frames {
		if short.bytes+e.Size <= length {
			short.add(e)
		}
	}
	return short
}

type rows []row

// ratio is their bytes over those of their parity.
func (all rows) ratio() float64 {
	var bytes, longest int64
	for _, r := range all {
		bytes, longest = bytes+r.bytes, max(longest, r.bytes)
	}
	return float64(bytes) / float64(max(longest, 1))
}

// A pool is the frames that could be in one group with the oldest that waits. That one begins the first row.
type pool struct {
	rows
	bytes     int64
	since     time.Time
	overflows bool // more frames wait than a group can have
}

func poolOf(waiting line) (p pool) {
	slots := slices.SortedFunc(slices.Values(waiting), byAge)
	p.since, p.overflows = slots[0].frame.pooled, len(slots) > parity.MaxMembers
	places := map[*cluster.Node]int{}
	for _, s := range slots[:min(len(slots), parity.MaxMembers)] {
		e, store := s.frame, s.frame.primary[s.site].store
		if e.Key.Run != slots[0].frame.Key.Run {
			continue
		}
		if _, known := places[store]; !known {
			places[store], p.rows = len(p.rows), append(p.rows, row{})
		}
		p.rows[places[store]].add(e)
		p.bytes += e.Size
	}
	return p
}

// bestRows tries each length at which a frame ends, and takes the rows whose parity is the smallest share of them.
func (p pool) bestRows(most int) (best rows) {
	oldest := p.rows[0].frames[0]
	for _, r := range p.rows {
		var length int64
		for _, e := range r.frames[:min(len(r.frames), rowFrames)] {
			length = min(length+e.Size, rowBytes)
			if cut := p.cut(max(length, oldest.Size), most); best == nil || cut.ratio() > best.ratio() {
				best = cut
			}
		}
	}
	return best
}

// cut shortens the rows to a length, and keeps the first and the fullest of the others.
func (p pool) cut(length int64, most int) (cut rows) {
	for _, r := range p.rows {
		if r = r.within(length); len(r.frames) > 0 {
			cut = append(cut, r)
		}
	}
	slices.SortStableFunc(cut[1:], func(a, b row) int { return cmp.Compare(b.bytes, a.bytes) })
	return cut[:min(len(cut), most)]
}

// joinRow counts a frame as waiting on a store, until it has a group or is let go. New frames go to the shortest rows.
func (e *entry) joinRow(site int, on *store) {
	e.leaveRow(site)
	e.waitsOn[site], on.ungrouped = on, on.ungrouped+e.Size
}

func (e *entry) leaveRow(site int) {
	if on := e.waitsOn[site]; on != nil {
		e.waitsOn[site], on.ungrouped = nil, on.ungrouped-e.Size
	}
}
