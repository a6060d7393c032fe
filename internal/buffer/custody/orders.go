package custody

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/link"
	"github.com/halcyon-daq/butterfly/internal/timing"
)

const (
	// maxOrders bounds the orders in flight to one site, first copies and the
	// rest apart. Further frames wait their turn, oldest first.
	maxOrders = 256

	// firstShare bounds the bytes of first copies in flight to one site, as a
	// share of the buffer. The rest stay free to go to whichever site is quicker.
	firstShare = 4

	// maxDirect is the bytes in flight to one site, two seconds of a buffer's true rate, from which
	// second copies come from the other site instead. A buffer whose own link is short would
	// otherwise open ever more transfers, each slower, until they filled both sites' windows.
	maxDirect = 300_000_000

	// overdueAfter is the age from which a frame counts as part of a backlog.
	overdueAfter = 5 * time.Second

	// While it waits for the disks, a buffer works on one part in unfinishedShare of itself at each site, and on at least leastUnfinished frames.
	unfinishedShare, leastUnfinished = 16, 3

	// busyFor is how long the sites' disks are taken to be busy after an extra copy was last late, or a copy was refused.
	busyFor = 10 * time.Second

	// lagMargin is how much later one site's first copies must be than the
	// other's before a stream moves, and how often one may. Moving is rare, so that
	// each site lacks long spans of a stream and not every other frame.
	lagMargin = time.Second

	// rescueAfter is how long a first copy may take before the other site, if its
	// link has room, is asked for one too.
	rescueAfter = 3 * time.Second

	// distrustAfter is how many extra copies may fail before their source is doubted.
	distrustAfter = 3

	// A store that has acknowledged nothing for neglectAfter, beyond the time that
	// a copy takes at slowestTransfer bytes a second, may be dead.
	neglectAfter, slowestTransfer = 750 * time.Millisecond, 10 * frame.MiB

	// withheldFor is how long a backlog is assumed after a first copy last had to wait its turn, or was overdue in a crowded buffer.
	withheldFor = time.Second

	retryAfter = 200 * time.Millisecond
	avoidFor   = 2 * time.Second
)

// An Order asks a store for a copy.
type Order struct {
	Copy frame.Copy // with the mark that the store is to give it
	To   *cluster.Node
	// From is the store to copy from, or nil for the buffer itself.
	From   *cluster.Node
	Insist bool

	kind   kind
	rank   link.Rank
	slot   *slot
	source *slot // the copy at From
	sent   time.Time
}

// A kind is why a copy is ordered.
type kind uint8

const (
	firstCopy kind = iota
	secondCopy
	// lateCopy is a second copy of a frame that was already late. They are counted apart, so that a backlog cannot keep new frames from being ordered.
	lateCopy
	extraCopy
	// spareCopy is an extra copy of a pinned frame, which frees no room.
	spareCopy
	kinds
)

// Rank is the order's claim on the link.
func (o *Order) Rank() link.Rank { return o.rank }

// rank is the claim that a copy has now.
func (c *Custody) rank(now time.Time, e *entry, site int, why kind) link.Rank {
	switch {
	case why == firstCopy && c.ahead(now, site):
		return link.Ahead
	case (why == secondCopy || why == lateCopy) && c.at(e, 1-site) && c.waitsForDisks(now):
		// It costs the same write as an extra copy, and saves the frame. It goes by age, so that the fullest buffer is served first.
		return link.Freeing
	}
	return [kinds]link.Rank{firstCopy: link.First, secondCopy: link.Live, lateCopy: link.Late, extraCopy: link.Extra, spareCopy: link.Backfill}[why]
}

// A route is how the way to one site is doing.
type route struct {
	known, up  bool          // any of its stores has been tried; any answers
	lag        time.Duration // the age of the oldest first copy in flight
	firstBytes int64
	direct     int64      // the bytes lately ordered from the buffer itself; older ones are waiting for the site's link, and not for ours
	orders     [kinds]int // in flight
	// unfinished are the frames, so far in this Step, whose room waits for the site to take their first or their extra copy.
	unfinished struct{ frames, bytes int64 }
}

// Taken records that an order's copy is durable, in the given life of its store.
func (c *Custody) Taken(now time.Time, o *Order, boot uint64) {
	if s := o.slot; s.order == o {
		*s = slot{store: o.To, boot: boot, retry: now.Add(retryAfter)}
		if known := c.stores[o.To]; known != nil {
			known.took = now
		}
		if o.kind == secondCopy && now.Sub(o.sent) <= timing.FrameLate {
			c.hasRoom[c.siteOf(o.To)] = true
		}
	}
}

// Broke records that an order failed on the way: the store did not answer, or lost its source.
// The first time, that is not held against the store, since the copy would cross the link again to any other.
func (c *Custody) Broke(now time.Time, o *Order) {
	if s := o.slot; s.order == o && !s.broke && o.source == nil {
		s.order, s.retry, s.broke = nil, now.Add(retryAfter), true
		return
	}
	c.Refused(now, o)
}

// Refused records that an order failed in any other way.
func (c *Custody) Refused(now time.Time, o *Order) {
	if s := o.slot; s.order == o {
		s.order, s.retry, s.begun = nil, now.Add(retryAfter), nil
		if c.refused[c.siteOf(o.To)] = now; o.Insist {
			s.insisted++
		}
		// The copy to be doubled may have rotted. Asking for it again costs nothing if it has not.
		if s.tries++; o.source != nil && o.source.store == o.From && s.tries%distrustAfter == 0 {
			o.source.store = nil
		}
		if known := c.stores[o.To]; known != nil {
			known.avoid = now.Add(avoidFor)
		}
	}
}

func (c *Custody) siteOf(n *cluster.Node) int { return slices.Index(c.sites[:], n.Location) }

// survey works out how each link is doing.
func (c *Custody) survey(now time.Time) {
	before := c.links
	c.links = [2]route{}
	for n, s := range c.stores {
		c.links[c.siteOf(n)].known, s.ordered = true, 0
		if s.boot != 0 {
			c.links[c.siteOf(n)].up, s.heard = true, now
		}
	}
	for site, l := range c.links {
		c.hasRoom[site] = c.hasRoom[site] || !l.up
		if l.up && before[site].known && !before[site].up {
			c.returned = now
		}
	}
	for _, e := range c.frames {
		for site := range c.sites {
			if o := e.primary[site].order; c.neglected(now, o) {
				c.stores[o.To].avoid = now.Add(retryAfter)
				c.links[site].orders[o.kind]++
				if o.kind == firstCopy { // it may be the whole link that is slow
					c.links[site].lag = max(c.links[site].lag, now.Sub(o.sent))
				}
			} else {
				c.links[site].count(now, o)
			}
			// A break is held against a store only if it went on answering. Otherwise it was the connection that broke.
			if known := c.stores[e.primary[site].begun]; known != nil && known.boot == 0 {
				e.primary[site].broke = false
			}
			c.links[site].count(now, e.extra[site].order)
			c.countOrdered(e.primary[site].order)
			c.countOrdered(e.extra[site].order)
			if o := e.extra[site].order; o != nil && o.kind == extraCopy && now.Sub(o.sent) > timing.FrameLate {
				c.disksBusy = now
			}
		}
	}
}

// countOrdered adds an order, if there is one, to what its store has yet to take.
func (c *Custody) countOrdered(o *Order) {
	if o != nil && c.stores[o.To] != nil {
		c.stores[o.To].ordered += o.Copy.Size
	}
}

// waitsForDisks reports whether the buffer is crowded, and it is the sites' disks that set the pace, and not their links.
// An extra copy crosses no link, so only disks make it late.
func (c *Custody) waitsForDisks(now time.Time) bool {
	return c.crowded() && now.Sub(c.disksBusy) < busyFor
}

// strained reports whether a store of a site has lately refused a copy.
func (c *Custody) strained(now time.Time, site int) bool { return now.Sub(c.refused[site]) < busyFor }

// ahead reports whether the next frame's first copy should give way. One copy frees no room, so a crowded
// buffer whose first copies all went first would refuse frames for as long as those kept the disks busy.
func (c *Custody) ahead(now time.Time, site int) bool {
	older := c.links[site].unfinished
	return c.waitsForDisks(now) && older.frames >= leastUnfinished && older.bytes > c.capacity/unfinishedShare
}

// countUnfinished is told of the frames in their order, once their copies are ordered.
func (c *Custody) countUnfinished(e *entry) {
	for site := range c.sites {
		first, extra := e.primary[site].order, e.extra[site].order
		if first != nil && first.kind == firstCopy || extra != nil && extra.kind == extraCopy {
			c.links[site].unfinished.frames++
			c.links[site].unfinished.bytes += e.Size
		}
	}
}

// neglected reports whether the store of a first or an extra copy may have died. It takes
// seconds to be sure, which a crowded buffer does not have. So it asks another store for the
// extra copy, and for the next first copies: this one may be half across the link.
func (c *Custody) neglected(now time.Time, o *Order) bool {
	if o == nil || o.kind != firstCopy && o.kind != extraCopy || !c.crowded() || c.stores[o.To] == nil {
		return false
	}
	// At a strained site the store is more likely busy. It would finish the copy all the same, and the frame would cost a write more.
	if o.kind == extraCopy && c.strained(now, c.siteOf(o.To)) {
		return false
	}
	patience := neglectAfter + time.Duration(o.Copy.Size)*time.Second/slowestTransfer
	return now.Sub(o.sent) > patience && now.Sub(c.stores[o.To].took) > patience
}

func (l *route) count(now time.Time, o *Order) {
	if o == nil {
		return
	}
	l.orders[o.kind]++
	if o.From == nil && o.kind != lateCopy && now.Sub(o.sent) <= timing.SecondSite {
		l.direct += o.Copy.Size
	}
	if o.kind == firstCopy {
		l.firstBytes += o.Copy.Size
		l.lag = max(l.lag, now.Sub(o.sent))
	}
}

// order asks for whichever copies of a frame are due.
func (c *Custody) order(now time.Time, e *entry, actions *Actions) {
	at := [2]bool{c.at(e, 0), c.at(e, 1)}
	// A pinned frame frees no room until both sites have it, so in a crowded
	// buffer's backlog it gives way to the frames that one site's word will free.
	// That spares the links, and not the disks.
	givesWay := e.Mark == frame.Pinned && c.crowded() && (now.Sub(e.since) > overdueAfter || len(c.claims) > 0) && !(c.waitsForDisks(now) && c.links[0].up && c.links[1].up)
	first := !at[0] && !at[1] && !givesWay
	if first && !c.chooseFirst(now, e) {
		c.withheld = now
		return
	}
	if first && c.crowded() && now.Sub(e.since) > overdueAfter {
		c.withheld = now
	}
	backlog := now.Sub(c.withheld) < withheldFor
	// The sites cannot see the first copies that wait here, and would fetch this frame before them.
	if !first && !at[0] && !at[1] && backlog {
		c.cancel(&e.primary[0], actions)
		c.cancel(&e.primary[1], actions)
		return
	}

	for site := range c.sites {
		switch {
		case at[site]:
			if o := e.extra[site].order; c.neglected(now, o) {
				c.stores[o.To].avoid = now.Add(retryAfter)
				c.cancel(&e.extra[site], actions)
			}
			if !c.held(e, site) && (c.crowded() || !c.links[1-site].up || e.delay(now) > timing.FrameLate) {
				why := extraCopy
				if e.Mark == frame.Pinned {
					why = spareCopy
				}
				// A spare copy would take the disks from the second copies, which free the pins.
				if why == extraCopy || !c.links[1-site].up || !c.strained(now, site) {
					c.send(now, e, site, &e.extra[site], why, actions)
				}
			}
		case first && (site == e.first || c.needsRescue(now, e, site)):
			c.send(now, e, site, &e.primary[site], firstCopy, actions)
		case first && backlog && c.crowded() && e.primary[site].order == nil:
			// A second copy would free no more room, and would take its share of the link from the first copies that do.
		case now.Sub(e.since) > timing.FrameLate:
			if o := e.primary[site].order; o != nil && o.kind == secondCopy && now.Sub(o.sent) > timing.FrameLate {
				c.hasRoom[site] = false
			}
			c.send(now, e, site, &e.primary[site], lateCopy, actions)
		default:
			c.send(now, e, site, &e.primary[site], secondCopy, actions)
		}
	}
}

// chooseFirst picks the site that is to have a frame first, and reports whether
// either can take it now.
func (c *Custody) chooseFirst(now time.Time, e *entry) bool {
	if e.first != unchosen && e.primary[e.first].order != nil {
		return true
	}
	site := c.firstSite[e.Key.Stream]
	if c.links[site].lag > c.links[1-site].lag+lagMargin && c.links[1-site].up && now.Sub(c.switched) > lagMargin {
		site = 1 - site
		c.firstSite[e.Key.Stream], c.switched = site, now
	}
	if e.primary[site].tries > e.primary[1-site].tries {
		site = 1 - site
	}
	for _, e.first = range []int{site, 1 - site} {
		if l := c.links[e.first]; (l.up || c.crowded()) && l.firstBytes <= c.capacity/firstShare && l.orders[firstCopy] < maxOrders {
			if to, _ := c.pick(now, e, e.first, &e.primary[e.first]); to != nil {
				return true
			}
		}
	}
	e.first = unchosen
	return false
}

// needsRescue reports whether a frame's first copy is so slow that the other site should make one too.
// That site must have room. When both links are short, every rescue is a frame that crosses twice.
func (c *Custody) needsRescue(now time.Time, e *entry, site int) bool {
	slow := e.primary[1-site].order
	return slow != nil && now.Sub(slow.sent) > rescueAfter && c.hasRoom[site] && c.links[site].lag < lagMargin
}

// send orders a slot's copy, or orders it again if its rank has changed.
func (c *Custody) send(now time.Time, e *entry, site int, s *slot, why kind, actions *Actions) {
	rank := c.rank(now, e, site, why)
	if o := s.order; o != nil && (o.kind == firstCopy) == (why == firstCopy) && differ(o.rank, rank) {
		c.rerank(s, rank, actions)
	}
	if s.order != nil && (s.order.kind == firstCopy) == (why == firstCopy) || now.Before(s.retry) || c.links[site].orders[why] >= maxOrders {
		return
	}
	if s.order == nil && !c.links[site].up && !c.crowded() {
		return
	}
	if s != &e.extra[site] && c.mayReconnect(now, s.store) {
		return
	}
	o := &Order{Copy: e.Copy, kind: why, rank: rank, slot: s, sent: now}
	if why == secondCopy || why == lateCopy {
		var ok bool
		if o.From, ok = c.secondSource(e, site); !ok || s.order == nil && c.awaitsHome(now, e, site) {
			return
		}
	}
	if s.order != nil {
		o.To, o.Insist = s.order.To, s.order.Insist // it may have begun, and must not cross twice
	} else if o.To, o.Insist = c.pick(now, e, site, s); o.To == nil {
		return
	}
	o.Copy.Mark = frame.Primary
	if s == &e.extra[site] {
		o.Copy.Mark, o.From, o.source = frame.Extra, e.primary[site].store, &e.primary[site]
	}
	c.cancel(s, actions)
	if s.order = o; o.source == nil {
		s.begun = o.To
	}
	c.links[site].count(now, o)
	c.countOrdered(o)
	actions.Order = append(actions.Order, o)
}

// differ reports whether a copy must be ordered again to change its rank. A store makes a Live one Late by itself.
func differ(was, is link.Rank) bool { return was != is && (was != link.Live || is != link.Late) }

// rerank orders a copy again from the same store, at another rank.
func (c *Custody) rerank(s *slot, rank link.Rank, actions *Actions) {
	o := *s.order
	c.cancel(s, actions)
	o.rank, s.order = rank, &o
	actions.Order = append(actions.Order, &o)
}

// secondSource chooses where a site gets its second copy: a store of the other site, or nil for the
// buffer. It reports false if the copy must wait. After a failure, the sites may be cut off from each other.
func (c *Custody) secondSource(e *entry, site int) (from *cluster.Node, ok bool) {
	switch s := &e.primary[site]; {
	case s.order != nil:
		return s.order.From, true
	case c.links[site].direct < maxDirect || c.crowded():
		// A crowded buffer needs its pins back, and the other site's link may be the one that sags.
		return nil, true
	default:
		return e.primary[1-site].store, c.at(e, 1-site) && s.tries == 0 && !s.broke
	}
}

// mayReconnect reports whether a store has only just stopped answering. One broken connection looks
// like that, and all the frames that the store has would otherwise cross the link again, to another.
func (c *Custody) mayReconnect(now time.Time, n *cluster.Node) bool {
	known := c.stores[n]
	return known != nil && known.boot == 0 && now.Sub(known.heard) < avoidFor
}

// awaitsHome reports whether a site has only just come back, and the frame's first home there has yet to answer. The site's
// keepers are asking that store for the frame too. If the buffer asked whichever store answered first, the frame would cross twice.
func (c *Custody) awaitsHome(now time.Time, e *entry, site int) bool {
	if now.Sub(c.returned) > avoidFor {
		return false
	}
	home := c.stores[c.placement.Homes(c.sites[site], e.Key)[0]]
	return home != nil && (home.boot == 0 || now.Before(home.avoid))
}

// pick chooses the store for a slot: the one that has begun the copy, or else the first of the frame's homes that is up
// and has not just refused. If all have, it insists on each in turn. At a strained site, the homes that have the
// least on order come first. A few streams have only a few first homes, and the other stores would idle.
func (c *Custody) pick(now time.Time, e *entry, site int, s *slot) (to *cluster.Node, insist bool) {
	if known := c.stores[s.begun]; known != nil && known.boot != 0 {
		return s.begun, false
	} else if c.mayReconnect(now, s.begun) {
		return nil, false
	}
	var reluctant []*cluster.Node
	homes := c.placement.Homes(c.sites[site], e.Key)
	if c.strained(now, site) {
		slices.SortStableFunc(homes, func(a, b *cluster.Node) int { return cmp.Compare(c.onOrder(a), c.onOrder(b)) })
	}
	for _, n := range homes {
		known := c.stores[n]
		switch {
		case s == &e.extra[site] && n == e.primary[site].store:
		case known == nil:
			// A buffer keeps to its near stores, until the choice is a stranger or a refused frame.
			if c.crowded() {
				return n, false
			}
		case known.boot == 0:
		case now.Before(known.avoid):
			reluctant = append(reluctant, n)
		default:
			return n, false
		}
	}
	if len(reluctant) == 0 {
		return nil, false
	}
	return reluctant[s.insisted%len(reluctant)], true
}

// onOrder is the bytes that a store has yet to take. A stranger counts as the busiest, so that it stays the last choice.
func (c *Custody) onOrder(n *cluster.Node) int64 {
	if known := c.stores[n]; known != nil {
		return known.ordered
	}
	return math.MaxInt64
}

func (c *Custody) cancel(s *slot, actions *Actions) {
	if s.order != nil {
		actions.Cancel = append(actions.Cancel, s.order)
		s.order = nil
	}
}
