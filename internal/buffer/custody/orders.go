package custody

import (
	"container/heap"
	"math"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

const (
	// A lane has at most ordersForAStream orders for each stream, and as many more as it has finished in the last
	// second, up to maxOrders. Further copies wait in the buffer, and so get their store only when their turn is near.
	// Spare copies mostly go to their homes in any case, and have only maxOrders.
	ordersForAStream, maxOrders = 4, 512
	// Small live copies take a trip's time however many go at once, so maxOrders would bound their rate.
	smallCopy, maxSmallOrders = 64 * frame.KiB, 4 * maxOrders

	// distrustAfter is how many extra copies may fail before their source is doubted.
	distrustAfter = 3

	// mostMoves is how often a copy may be taken from a slow store. After that it is finished where it is.
	mostMoves = 2

	retryAfter = 200 * time.Millisecond
)

// A kind is why a copy is wanted.
type kind uint8

const (
	noCopy     kind = iota
	extraCopy       // a neighbour's, of a frame that the other site skips
	liveCopy        // a site's own
	spareCopy       // the same, if the site has time to spare
	parityCopy      // a group's parity, in the place of its frames' extra copies
	kinds
)

// A slot is one copy at one site: wanted, ordered or acknowledged.
type slot struct {
	frame *entry
	site  int

	store    *cluster.Node // the store that acknowledged it
	boot     uint64        // in this life of that store
	answered uint64        // the number of that order
	taken    time.Time

	line      *line // the one that it waits in, if any
	turn      int64 // the lowest goes first
	index     int   // in that
	order     *Order
	read      time.Time // when the site last read a piece of the frame
	readTo    int64     // the furthest that it has read
	readToEnd bool
	skipped   bool // the buffer no longer waits for it

	retry time.Time // no new order before
	// tries counts the orders that were refused, and insisted those of them that insisted.
	tries, insisted int
	// asked is the store that was last asked and did not refuse. It may have much of the copy, or be finishing it.
	asked *cluster.Node
	broke bool // an order has failed on the way
	// moves counts the orders that have been taken from a slow store, and slowSource says that one came from such a
	// store.
	moves      int
	slowSource bool
}

// crossing reports whether the site is reading the frame, or has read all of it and has yet to answer.
func (s *slot) crossing(now time.Time) bool {
	return now.Sub(s.read) < timing.FrameLate || s.beingWritten()
}

func (s *slot) beingWritten() bool { return s.order != nil && s.readToEnd }

func (s *slot) live() bool { return s.order != nil && s.order.kind == liveCopy }

// An Order asks a store for a copy.
type Order struct {
	Number uint64     // from 1 on
	Copy   frame.Copy // with the mark that the store is to give it
	To     *cluster.Node
	// From is the store to copy from, or nil for the buffer itself.
	From   *cluster.Node
	Rank   link.Rank
	Insist bool
	// Scarce says that the copy leaves by the buffer's uplink, and that other copies may have the rest of the link.
	Scarce bool

	kind  kind
	slot  *slot
	giver *store // From, if the other site fetches from it
	sent  time.Time
	moved bool // to another store
}

// Needless reports whether an order that is called off is not worth finishing. A site's only copy always is.
func (o *Order) Needless() bool { return o.moved || o.kind == extraCopy }

// A lane is the copies of one kind at one site.
type lane struct {
	waiting line
	ordered int
	bytes   int64 // of those
	// finished counts the orders that were carried out, as of finishedAt. Each fades in about a second.
	finished   float64
	finishedAt time.Time
	latestDone time.Time // when the latest of them had been sent
	front      time.Time // the same, or when the lane was last empty
}

func (l *lane) lately(now time.Time) float64 {
	return l.finished * math.Exp(-now.Sub(l.finishedAt).Seconds())
}

// lag is about how long the lane's oldest order has waited.
func (l *lane) lag(now time.Time) time.Duration {
	if l.ordered == 0 {
		return 0
	}
	return now.Sub(l.front)
}

func (c *Custody) full(now time.Time, r *route, why kind) bool {
	l := &r.lanes[why]
	// When a site comes back, the first of its stores to answer must not be given all of these.
	each, most := ordersForAStream, maxOrders
	if why == liveCopy {
		if each = c.liveOrders(now); l.bytes < int64(l.ordered)*smallCopy {
			most = maxSmallOrders
		}
	}
	enough := max(each*max(len(c.streams), 2)*r.answering/r.tried, 1) + int(l.lately(now))
	return l.ordered >= most || why != spareCopy && l.ordered >= enough
}

func (c *Custody) laneOf(o *Order) *lane { return &c.routes[o.slot.site].lanes[o.kind] }

// want puts a copy in line for the kind of order that it needs, and calls off one that it no longer does.
func (c *Custody) want(now time.Time, s *slot, why kind, actions *Actions) {
	s.leaveLine()
	l, o := &c.routes[s.site].lanes[why], s.order
	switch {
	case o == nil:
	case o.kind != why:
		c.cancel(s, actions)
	case s.moves < mostMoves && c.crawls(now, o):
		s.slowSource = s.slowSource || c.slowerAtSource(now, o)
		s.read, s.readTo, s.readToEnd = time.Time{}, 0, false
		c.takeAway(now, o, actions)
	case s.moves == 0 && !s.crossing(now) && c.waitsForItsStore(now, o):
		c.takeAway(now, o, actions)
	}
	switch {
	case why == noCopy:
	case s.order != nil || now.Before(s.retry):
		c.watch(s.frame)
	default:
		if s.turn = s.frame.number; why == spareCopy {
			s.turn = -s.turn // the newest first, as on the link
		}
		heap.Push(&l.waiting, s)
	}
}

// takeAway calls off an order at a slow store, so that the copy is ordered anew.
func (c *Custody) takeAway(now time.Time, o *Order, actions *Actions) {
	s := o.slot
	c.avoid(now, o.To)
	c.timeOrder(now, o, false)
	c.cancel(s, actions)
	s.asked, s.moves, o.moved = nil, s.moves+1, true
}

// waitsForItsStore reports whether it is an order's store that is slow, and not the link.
func (c *Custody) waitsForItsStore(now time.Time, o *Order) bool {
	waited := now.Sub(o.sent)
	switch o.kind {
	case spareCopy: // any other copy may overtake it
		if o.From != nil { // the buffer cannot see whether it has begun
			return waited > timing.FrameLate && c.slow(now, o.To)
		}
		return waited > timing.FrameLate && c.busy(now, o.To) && !o.slot.frame.overdue(now)
	case extraCopy: // it may have begun, and would be written twice unless its store has fallen silent
		return min(waited, now.Sub(c.stores[o.To].said)) > timing.FrameLate
	default:
		return c.laneOf(o).front.Sub(o.sent) > timing.FrameLate
	}
}

// fill orders the copies that wait at a site, as far as its lanes have room. One copy frees no room, so
// no more frames are begun while older ones wait in the buffer for their extra copies.
func (c *Custody) fill(now time.Time, site int, actions *Actions) {
	r := &c.routes[site]
	fill := func(why kind) {
		for l := &r.lanes[why]; len(l.waiting) > 0 && !c.full(now, r, why); {
			c.order(now, heap.Pop(&l.waiting).(*slot), why, actions)
		}
	}
	if r.answering > 1 {
		fill(extraCopy)
	}
	if r.answering > 0 && !c.full(now, r, extraCopy) {
		fill(liveCopy)
	}
	if r.answering > 0 && (len(r.lanes[liveCopy].waiting) == 0 || c.uplink.scarce()) {
		fill(spareCopy)
	}
}

// order asks a store for a copy, if there is one to ask.
func (c *Custody) order(now time.Time, s *slot, why kind, actions *Actions) {
	e := s.frame
	c.watch(e)
	o := &Order{Copy: e.Copy, Rank: link.Live, kind: why, slot: s, sent: now}
	o.Copy.Mark = frame.Primary
	switch {
	case why == extraCopy:
		o.Rank, o.Copy.Mark, o.From = link.Extra, frame.Extra, e.primary[s.site].store
	case why == spareCopy:
		if o.Rank, o.From = link.Late, c.spareSource(s); o.From == nil && c.uplink.late && !s.slowSource {
			return // the uplink is needed for frames that no site has
		}
		// What an outage has left is a debt, and would keep the second copies of new frames waiting.
		if e.once && (o.From != nil || s.slowSource) && !c.leftByOutage(e) {
			o.Rank = link.Stranded
		}
	case s.site == c.quickerSite(now, e):
		o.Rank = link.First
	}
	if o.To, o.Insist = c.pick(now, o); o.To == nil {
		return
	}
	if e.once && why == liveCopy {
		e.primary[1-s.site].leaveLine()
	}
	c.issue(now, o, actions)
}

func (c *Custody) issue(now time.Time, o *Order, actions *Actions) {
	if o.slot.order = o; o.kind != extraCopy {
		o.slot.asked = o.To
	}
	c.ordered++
	o.Number, o.Scarce = c.ordered, o.From == nil && c.sharesLinks(now)
	l := c.laneOf(o)
	l.bytes += o.Copy.Size
	if l.ordered++; l.ordered == 1 {
		l.front = now
	}
	c.stores[o.To].ordered[o.kind] += o.Copy.Size
	for _, s := range c.timedBy(o) {
		s.open = append(s.open, o)
	}
	if o.kind == spareCopy && o.From != nil {
		o.giver = c.stores[o.From]
		o.giver.giving += o.Copy.Size
	}
	actions.Order = append(actions.Order, o)
}

func (c *Custody) cancel(s *slot, actions *Actions) {
	if o := s.order; o != nil {
		c.end(o)
		actions.Cancel = append(actions.Cancel, o)
	}
}

// end strikes an order off. It reports false for one that had been called off.
func (c *Custody) end(o *Order) bool {
	if o.slot.order != o {
		return false
	}
	o.slot.order = nil
	l := c.laneOf(o)
	l.ordered, l.bytes = l.ordered-1, l.bytes-o.Copy.Size
	if o.giver != nil {
		o.giver.giving -= o.Copy.Size
	}
	c.stores[o.To].ordered[o.kind] -= o.Copy.Size
	for _, s := range c.timedBy(o) {
		if i := slices.Index(s.open, o); i >= 0 { // it is among the oldest, so those move up
			copy(s.open[1:], s.open[:i])
			s.open[0], s.open = nil, s.open[1:]
		}
	}
	return true
}

// Read notes that a store is reading the piece of a frame that ends at an offset.
func (c *Custody) Read(now time.Time, key frame.Key, end int64, by *cluster.Node) {
	if e := c.byKey[key]; e != nil && by != nil {
		s := &e.primary[c.siteOf(by)]
		s.read, s.readTo, s.readToEnd = now, max(s.readTo, end), s.readToEnd || end >= e.Size
	}
	c.move(now)
}

// Taken records that an order's copy is durable, in the given life of its store.
func (c *Custody) Taken(now time.Time, o *Order, boot uint64) {
	if !c.end(o) {
		c.takenAfterAll(now, o, boot)
		return
	}
	s, l := o.slot, c.laneOf(o)
	if c.timeOrder(now, o, true); o.From == nil {
		c.uplink.sent += float64(o.Copy.Size)
	}
	*s = slot{frame: s.frame, site: s.site, retry: now.Add(retryAfter)}
	c.acknowledge(now, o, boot)
	if o.kind == liveCopy && s.frame.Mark != frame.Pinned {
		s.frame.joinRow(s.site, c.stores[o.To])
	}
	l.finished, l.finishedAt = l.lately(now)+1, now
	if o.sent.After(l.front) {
		l.front = o.sent
	}
	if o.sent.After(l.latestDone) {
		l.latestDone = o.sent
	}
}

// takenAfterAll counts a copy whose order was called off too late, so that it is not made a second time.
func (c *Custody) takenAfterAll(now time.Time, o *Order, boot uint64) {
	if s := o.slot; o.kind != parityCopy && s.frame.place != nil && !c.has(s) {
		c.acknowledge(now, o, boot)
	}
}

func (c *Custody) acknowledge(now time.Time, o *Order, boot uint64) {
	s := o.slot
	s.store, s.boot, s.answered, s.taken = o.To, boot, o.Number, now
	c.touch(s.frame)
	c.move(now)
}

// Broke records that an order failed on the way: the store did not answer, or lost its source.
// The first time, that is not held against the store, since the copy would cross the link again to any other.
func (c *Custody) Broke(now time.Time, o *Order) {
	if s := o.slot; !s.broke && o.kind != extraCopy && c.end(o) {
		s.retry, s.broke, s.readToEnd = now.Add(retryAfter), true, false
		return
	}
	c.Refused(now, o)
}

// Refused records that an order failed in any other way.
func (c *Custody) Refused(now time.Time, o *Order) {
	if !c.end(o) {
		return
	}
	s := o.slot
	s.retry, s.asked, s.read, s.readTo, s.readToEnd = now.Add(retryAfter), nil, time.Time{}, 0, false
	if !s.broke { // the store has declined it
		c.stores[o.To].Full = true
	}
	if c.avoid(now, o.To); o.Insist {
		s.insisted++
	}
	// The copy to be doubled may have rotted. Asking for it again costs nothing if it has not.
	source := &s.frame.primary[s.site]
	if s.tries++; o.kind == extraCopy && source.store == o.From && s.tries%distrustAfter == 0 {
		source.store = nil
	}
	c.touch(s.frame)
}

// A line is a heap of the copies that wait to be ordered.
type line []*slot

func (l line) Len() int           { return len(l) }
func (l line) Less(i, j int) bool { return l[i].turn < l[j].turn }

func (l line) Swap(i, j int) {
	l[i], l[j] = l[j], l[i]
	l[i].index, l[j].index = i, j
}

func (l *line) Push(x any) {
	s := x.(*slot)
	s.line, s.index, *l = l, len(*l), append(*l, s)
}

func (l *line) Pop() any {
	s := (*l)[len(*l)-1]
	s.line, *l = nil, (*l)[:len(*l)-1]
	return s
}

func (s *slot) leaveLine() {
	if s.line != nil {
		heap.Remove(s.line, s.index)
	}
}
