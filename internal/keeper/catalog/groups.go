package catalog

import (
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/parity"
)

// This file keeps track of the groups of frames that have parities. cover.go says what each group is worth.

type groups struct {
	byID map[groupID]*group
	// covered has every series with a frame in a group.
	covered map[*series]*covered
	// changed has the groups that must be assessed anew.
	changed []*group
}

// A groupID has the site, since both might by chance hold the same frames in the same rows.
type groupID struct {
	sum  frame.Sum
	site string
}

type group struct {
	groupID
	members  []member
	parities []storedParity
	changed  bool // it is in the list of that name
	worth
}

type member struct {
	series *series
	n      uint32
	row    uint8
	absent bool // no store that counts has it
	wanted bool // it is absent, and not evicted
}

type storedParity struct {
	*Source
	sum     frame.Sum
	said    uint64 // the boot in which it was listed
	offline bool
}

// covered is a series' part in the groups.
type covered struct {
	Cover
	groups map[uint32][]*group
}

func (all *groups) touch(g *group) {
	if !g.changed {
		g.changed, all.changed = true, append(all.changed, g)
	}
}

// touchFrames has the groups of some frames assessed anew.
func (all *groups) touchFrames(s *series, frames func() frame.Set) {
	if c := all.covered[s]; c != nil {
		for n := range frames().Intersect(c.grouped).All() {
			for _, g := range c.groups[n] {
				all.touch(g)
			}
		}
	}
}

// touchSource does so for all the groups that a source has a part in.
func (all *groups) touchSource(source *Source) {
	for s := range all.covered {
		if at := s.holder(source); at >= 0 {
			all.touchFrames(s, s.holders[at].kept)
		}
	}
	for g := range source.groups {
		all.touch(g)
	}
}

// kept is the frames whose bytes the holder has, readable or not.
func (h Holder) kept() frame.Set { return h.Good().Union(h.Offline) }

// differs is the frames of which two holders say different things.
func (h Holder) differs(o Holder) (frames frame.Set) {
	add := func(a, b frame.Set) { frames = frames.Union(a.Minus(b)).Union(b.Minus(a)) }
	for _, mark := range []frame.Mark{frame.Primary, frame.Extra} {
		add(h.Marked[mark], o.Marked[mark])
	}
	add(h.Offline, o.Offline)
	return frames
}

// hearParity takes in that a store has a parity, or no longer has it.
func (v *View) hearParity(from *Source, l parity.Listing) {
	id := groupID{l.Group, from.Location}
	g := v.groups.byID[id]
	if g == nil && l.Rows == nil {
		return
	}
	if g == nil {
		g = v.addGroup(id, l.Rows)
	}
	v.groups.remove(g, from, func(p storedParity) bool { return p.sum == l.Sum })
	if l.Rows != nil {
		g.parities = append(g.parities, storedParity{from, l.Sum, from.boot, l.Offline})
		if from.groups == nil {
			from.groups = map[*group]struct{}{}
		}
		from.groups[g] = struct{}{}
	}
}

func (v *View) addGroup(id groupID, rows [][]frame.Key) *group {
	all, g := &v.groups, &group{groupID: id}
	if len(all.byID) == 0 {
		all.byID, all.covered = map[groupID]*group{}, map[*series]*covered{}
	}
	all.byID[id] = g
	for row, keys := range rows {
		for _, key := range keys {
			s := v.touch(key.Series())
			if all.covered[s] == nil {
				all.covered[s] = &covered{groups: map[uint32][]*group{}}
			}
			all.covered[s].groups[key.N] = append(all.covered[s].groups[key.N], g)
			g.members = append(g.members, member{series: s, n: key.N, row: uint8(row)})
		}
	}
	return g
}

// remove forgets some of a store's parities of one group.
func (all *groups) remove(g *group, from *Source, gone func(storedParity) bool) {
	g.parities = slices.DeleteFunc(g.parities, func(p storedParity) bool { return p.Source == from && gone(p) })
	if !slices.ContainsFunc(g.parities, func(p storedParity) bool { return p.Source == from }) {
		delete(from.groups, g)
	}
	all.touch(g)
}

// forgetStale drops the parities that a source listed in an earlier life, and has not listed again.
func (all *groups) forgetStale(from *Source) {
	for g := range from.groups {
		all.remove(g, from, func(p storedParity) bool { return p.said != from.boot })
	}
}

// assessGroups brings each series' Cover up to date with the groups that have changed.
func (v *View) assessGroups() {
	all := &v.groups
	if len(all.changed) == 0 {
		return
	}
	changed := map[*series][]uint32{}
	for _, g := range all.changed {
		g.changed, g.worth = false, v.assess(g)
		for _, m := range g.members {
			changed[m.series] = append(changed[m.series], m.n)
		}
		if len(g.parities) == 0 {
			delete(all.byID, g.groupID)
		}
	}
	all.changed = nil
	for s, numbers := range changed {
		c := all.covered[s]
		c.update(s, frame.SetOf(numbers...))
		v.runs[s.name.Run].edit(s)
		s.record.Seen = s.record.Seen.Union(c.grouped) // the parity may be all that is left to tell of a frame
		if v.touch(s.name).cover = new(c.Cover); len(c.groups) == 0 {
			s.cover = nil
			delete(all.covered, s)
		}
	}
}

// update works out the Cover of some frames from their groups, and forgets the groups that have no parity left.
func (c *covered) update(s *series, frames frame.Set) {
	var now Cover
	for n := range frames.All() {
		c.groups[n] = slices.DeleteFunc(c.groups[n], func(g *group) bool { return len(g.parities) == 0 })
		if len(c.groups[n]) == 0 {
			delete(c.groups, n)
		}
		for _, g := range c.groups[n] {
			now.add(g, g.place(s, n))
		}
	}
	for i, set := range c.sets() {
		*set = set.Minus(frames).Union(*now.sets()[i])
	}
}

// place is a frame's among the members.
func (g *group) place(s *series, n uint32) int {
	return slices.IndexFunc(g.members, func(m member) bool { return m.series == s && m.n == n })
}
