package custody

import (
	"cmp"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/parity"
)

// A Group is frames that one site is to hold with parity. gather.go chooses them, and this file sees it through.
type Group struct {
	parity.Group
	site int
	// members has each frame's primary copy, as it was when the group was formed.
	members []slot
	// parities are nil until they have been made. Each has an entry of its own, which is not in custody.
	parities []*slot
	ended    bool
}

// Encoded is given a group's parities. With none, its frames get extra copies. It reports whether they are wanted.
func (c *Custody) Encoded(g *Group, parities []frame.Copy) bool {
	for _, copy := range parities {
		g.parities = append(g.parities, &slot{frame: &entry{Copy: copy}, site: g.site})
	}
	if len(parities) == 0 {
		c.giveUp(g)
	}
	return !g.ended
}

func (c *Custody) giveUp(g *Group) {
	for _, m := range g.members {
		m.frame.copyOnly = true
		c.touch(m.frame)
	}
}

// intact reports whether all of a group's frames are still where they were, and wanted.
func (c *Custody) intact(g *Group) bool {
	return g != nil && !slices.ContainsFunc(g.members, func(m slot) bool { return !c.has(&m) || m.frame.copyOnly })
}

// complete reports whether a site has all of a group, parities too.
func (c *Custody) complete(g *Group) bool {
	return c.intact(g) && g.parities != nil && !slices.ContainsFunc(g.parities, func(s *slot) bool { return !c.has(s) })
}

// grouped reports whether a frame's group at a site is complete, or may yet become so.
func (c *Custody) grouped(e *entry, site int) bool {
	g := e.groups[site]
	return c.intact(g) && (!g.ended || c.complete(g))
}

// tend orders the parities of a site's groups, and ends the groups that need no more.
func (c *Custody) tend(now time.Time, r *route, actions *Actions) {
	r.groups = slices.DeleteFunc(r.groups, func(g *Group) bool {
		waitedFor := slices.ContainsFunc(g.members, func(m slot) bool { return m.frame.place != nil })
		g.ended = !waitedFor || !c.intact(g) || c.complete(g)
		for _, s := range g.parities {
			if g.ended {
				c.cancel(s, actions)
			} else if s.order == nil && !c.has(s) && !now.Before(s.retry) {
				c.orderParity(now, g, s, actions)
			}
		}
		if g.ended {
			actions.Ended = append(actions.Ended, g)
			for _, m := range g.members {
				c.touch(m.frame)
			}
		}
		return g.ended
	})
}

// uses reports whether a store has a frame of the group, or has or may get a parity other than the given one.
func (g *Group) uses(n *cluster.Node, except *slot) bool {
	return slices.ContainsFunc(g.members, func(m slot) bool { return m.store == n }) ||
		slices.ContainsFunc(g.parities, func(s *slot) bool { return s != except && (s.store == n || s.asked == n) })
}

// orderParity asks a store that has nothing else of the group. If none will take it, the frames get extra copies.
// It has the top rank, and a slow store may not decline it, since it frees several times its size.
func (c *Custody) orderParity(now time.Time, g *Group, s *slot, actions *Actions) {
	o := &Order{Copy: s.frame.Copy, Rank: link.Output, Insist: true, kind: parityCopy, slot: s, sent: now}
	o.Copy.Mark = frame.Extra
	stores := c.placement.Homes(c.sites[g.site], g.members[0].frame.Key)
	o.To, _ = c.choose(now, o, slices.DeleteFunc(stores, func(n *cluster.Node) bool {
		return !c.answers(n) || g.uses(n, s)
	}))
	if o.To == nil || s.tries >= distrustAfter {
		c.giveUp(g)
		return
	}
	c.issue(now, o, actions)
}

// survives counts the stores that a group can lose. It goes by the stores alone, to check complete in other terms.
func (c *Custody) survives(g *Group) int {
	if g == nil {
		return 0
	}
	sound := map[*cluster.Node]bool{}
	for _, s := range g.parities {
		sound[s.store] = c.has(s)
	}
	for _, m := range g.members {
		sound[m.store] = c.has(&m)
	}
	spare := -len(g.Rows)
	for _, is := range sound {
		if is {
			spare++
		}
	}
	return spare
}

func byAge(a, b *slot) int { return cmp.Compare(a.frame.number, b.frame.number) }
