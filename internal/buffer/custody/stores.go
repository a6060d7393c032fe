package custody

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

const (
	// avoidFor is how long a store that has refused a copy is left alone. It is also how long one that does not answer
	// is waited for: only a connection may have broken, and its frames would cross the link again to any other.
	avoidFor = 2 * time.Second
	// busyFor is how long a store's word that it is busy holds.
	busyFor = 5 * time.Second
)

// A store is what the buffer knows of one.
type store struct {
	boot    uint64    // 0 while it does not answer
	stepped uint64    // its boot at the last Step
	heard   time.Time // when it was last known to answer
	avoid   time.Time // until when it is left alone
	Load              // as it last said
	said    time.Time // when that was
	// ordered is the bytes of this buffer's that it has yet to take.
	ordered   [kinds]int64
	giving    int64 // those that the other site has yet to fetch from it
	ungrouped int64 // see joinRow
	speed     speed
	// withdrawn has, for each copy that it has found corrupt in this boot, the last order before that news.
	withdrawn map[frame.Key]uint64
}

// A Load is what a store says of itself, as in protocol.Receipt.
type Load struct{ Busy, Full, Outpaced, Behind bool }

// A route is the way to one site.
type route struct {
	tried, answering int // of its stores
	returned         time.Time
	strain           float64 // the share of its stores that have lately been busy
	lanes            [kinds]lane
	usual            [kinds][sizeClasses]float64 // the seconds that its orders have lately taken for a byte
	detours          map[string]detour           // by stream

	parity bool     // it holds frames with parities, and not with extra copies
	groups []*Group // those under way
	// leftAlone is when it last had to hold a frame, and overloaded when that was last too much for its stores.
	leftAlone, overloaded time.Time
}

func (r *route) down() bool { return r.tried > 0 && r.answering == 0 }

// StoreIs records the life that a store is in, or 0 if it does not answer.
func (c *Custody) StoreIs(n *cluster.Node, boot uint64) {
	if c.stores[n] == nil {
		c.stores[n] = &store{stepped: ^boot}
	}
	if known := c.stores[n]; known.boot != boot { // one that was only silent tells again what it has withdrawn
		known.boot, known.withdrawn = boot, nil
	}
}

// StoreSays records whether a store calls itself busy, or even full.
func (c *Custody) StoreSays(now time.Time, n *cluster.Node, load Load) {
	const kept = 7.0 / 8
	known := c.stores[n]
	if known == nil {
		return
	}
	known.Load, known.said = load, now
	r := &c.routes[c.siteOf(n)]
	if r.strain *= kept; known.Busy {
		r.strain += 1 - kept
	}
}

// strained reports whether a third of the site's stores have lately been busy.
func (r *route) strained() bool { return r.strain > 1.0/3 }

func (c *Custody) busy(now time.Time, n *cluster.Node) bool {
	return c.stores[n].Busy && now.Sub(c.stores[n].said) < busyFor
}

// overdue reports whether keepers may be about to ask the frame's first home for it. At another it would cross twice.
func (e *entry) overdue(now time.Time) bool { return now.Sub(e.since) > 2*timing.SecondSite }

// HearsAStore reports whether any store of either site answers.
func (c *Custody) HearsAStore() bool { return c.routes[0].answering+c.routes[1].answering > 0 }

func (c *Custody) siteOf(n *cluster.Node) int { return slices.Index(c.sites[:], n.Location) }

func (c *Custody) avoid(now time.Time, n *cluster.Node) { c.stores[n].avoid = now.Add(avoidFor) }

// countStores counts those that answer, and reports whether any has come, gone or restarted.
func (c *Custody) countStores(now time.Time) (changed bool) {
	var tried, answering [2]int
	for n, s := range c.stores {
		if tried[c.siteOf(n)]++; s.boot != 0 {
			answering[c.siteOf(n)]++
			s.heard = now
		}
		changed, s.stepped = changed || s.stepped != s.boot, s.boot
	}
	for site := range c.routes {
		r := &c.routes[site]
		if r.down() && answering[site] > 0 {
			r.returned, r.strain, c.moved, c.level = now, 0, now, c.tally(now)
			// It may have been the outage, and no short link, that made it skip a frame.
			maps.DeleteFunc(c.gaps, func(_ string, g gap) bool { return g.site == site })
		}
		r.tried, r.answering = tried[site], answering[site]
	}
	return changed
}

// mayReconnect reports whether a store has only just stopped answering, or its site has only just come back.
func (c *Custody) mayReconnect(now time.Time, n *cluster.Node) bool {
	known := c.stores[n]
	return known != nil && known.boot == 0 &&
		min(now.Sub(known.heard), now.Sub(c.routes[c.siteOf(n)].returned)) < avoidFor
}

// pick chooses an order's store. It is the one that may have begun the copy, or else one of the frame's homes.
// It is nil if the order should wait.
func (c *Custody) pick(now time.Time, o *Order) (to *cluster.Node, insist bool) {
	s := o.slot
	if known := c.stores[s.asked]; known != nil && known.boot != 0 {
		return s.asked, false
	}
	if c.mayReconnect(now, s.asked) || o.kind != extraCopy && c.mayReconnect(now, s.store) {
		s.broke = false // a broken connection is not held against the store
		return nil, false
	}
	homes := c.placement.Homes(c.sites[s.site], o.Copy.Key)
	if o.kind == spareCopy && len(homes) > 0 && c.mayReconnect(now, homes[0]) {
		return nil, false
	}
	return c.choose(now, o, slices.DeleteFunc(homes, func(n *cluster.Node) bool {
		return n == o.From || !c.answers(n)
	}))
}

func (c *Custody) answers(n *cluster.Node) bool { return c.stores[n] != nil && c.stores[n].boot != 0 }

// choose takes the quickest of the first homes that have not just refused a copy.
// If all have, it insists on each in turn.
// Where stores set the pace it takes the one with the least on order, since a few streams have only a few first homes.
func (c *Custody) choose(now time.Time, o *Order, homes []*cluster.Node) (to *cluster.Node, insist bool) {
	willing := slices.DeleteFunc(slices.Clone(homes), func(n *cluster.Node) bool {
		return now.Before(c.stores[n].avoid)
	})
	willing = c.withoutSlow(now, willing)
	byLoad := func(a, b *cluster.Node) int { return cmp.Compare(c.load(now, o, a), c.load(now, o, b)) }
	switch {
	case len(homes) == 0:
		return nil, false
	case len(willing) == 0:
		slices.SortStableFunc(homes, byLoad)
		return homes[o.slot.insisted%len(homes)], true
	case c.makesRows(now, o): // where all are slow, declining would only heap the frames on a few rows
		return slices.MinFunc(willing, byLoad), true
	case o.slot.frame.overdue(now) && o.kind == spareCopy:
		return willing[0], false
	}
	if to = c.quickest(now, o, willing); c.busy(now, to) || o.slot.frame.overdue(now) {
		to = slices.MinFunc(willing, byLoad)
	}
	return to, false
}

// makesRows reports whether an order's frame is likely to join a group, whose frames must lie on different stores.
func (c *Custody) makesRows(now time.Time, o *Order) bool {
	r := &c.routes[o.slot.site]
	return o.kind == liveCopy && r.parity && (r.holding(now) || c.routes[1-o.slot.site].down())
}

// load is how long a store would take to finish an order, in the bytes that a usual one takes in that time.
func (c *Custody) load(now time.Time, o *Order, n *cluster.Node) float64 {
	known := c.stores[n]
	bytes := known.ordered[liveCopy] + known.ordered[extraCopy] + known.ordered[parityCopy] + known.giving
	if c.busy(now, n) { // with other buffers' copies
		bytes += o.Copy.Size
	}
	if c.makesRows(now, o) {
		bytes += known.ungrouped
	}
	// A small difference in time is mostly the queue, which the bytes have counted already.
	if slowness := c.slowness(now, n); slowness > worthAMove {
		return float64(bytes+o.Copy.Size) * slowness
	}
	return float64(bytes + o.Copy.Size)
}
