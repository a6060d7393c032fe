package custody

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// A store's speed is measured by how long this buffer's own orders take, to it or from it. Only the ratio to the
// site's usual time counts, so a short link or uplink moves no frame from its home.
const (
	// A stream's frames go to one of its first few homes.
	candidates = 3
	// A stream leaves its store only for one that is so many times quicker, since each move costs a range in the
	// catalog.
	worthAMove = 2
	// slownessMemory is the time constant with which a store that gets no orders comes to count as usual again.
	slownessMemory = time.Minute
	// overheadBytes stands for an order's round trips and its sync.
	overheadBytes = 16 * frame.MiB
	// Each class of sizes spans a factor of four.
	sizeClasses = 32
)

// A speed is what has been measured of one store.
type speed struct {
	open []*Order // its orders, oldest first
	// logSlowness is the logarithm of its slowness, as of timed.
	logSlowness float64
	timed       time.Time
}

func secondsForAByte(now time.Time, o *Order) float64 {
	return max(now.Sub(o.sent), time.Millisecond).Seconds() / float64(o.Copy.Size+overheadBytes)
}

// usualFor is the site's usual time for such orders of about that size. Small and large frames do not compare.
func (c *Custody) usualFor(o *Order) *float64 {
	return &c.routes[o.slot.site].usual[o.kind][bits.Len64(uint64(o.Copy.Size/overheadBytes))/2]
}

func (s *speed) remembered(now time.Time) float64 {
	return s.logSlowness * math.Exp(-now.Sub(s.timed).Seconds()/slownessMemory.Seconds())
}

// slownessWith is the logarithm of a store's slowness if an order of its ended now. One order counts for a third,
// since any connection may crawl for a moment, and buffers that all leave a store for that would crowd the next.
func (c *Custody) slownessWith(now time.Time, s *speed, o *Order) float64 {
	was, usual := s.remembered(now), *c.usualFor(o)
	if usual == 0 {
		return was
	}
	if o.From != nil { // it may be waiting for its turn, which says nothing of its stores
		usual = max(usual, c.laneOf(o).lag(now).Seconds()/float64(o.Copy.Size+overheadBytes))
	}
	return was + (math.Log(secondsForAByte(now, o)/usual)-was)/3
}

// timedBy is the speeds that an order tells of. That is none for one which any later copy may overtake.
func (c *Custody) timedBy(o *Order) []*speed {
	switch {
	case o.kind == parityCopy || o.Rank == link.Late:
		return nil
	case o.From == nil:
		return []*speed{&c.stores[o.To].speed}
	}
	return []*speed{&c.stores[o.To].speed, &c.stores[o.From].speed}
}

// timeOrder is told of each order that is done, or is taken from its store.
// That shows only that it would have taken longer.
func (c *Custody) timeOrder(now time.Time, o *Order, done bool) {
	const usualOrders = 8 // about how many the site's usual time follows
	speeds := c.timedBy(o)
	for _, s := range speeds {
		if is := c.slownessWith(now, s, o); done || is > s.remembered(now) {
			s.logSlowness, s.timed = is, now
		}
	}
	if usual, took := c.usualFor(o), secondsForAByte(now, o); done && speeds != nil {
		*usual = cmp.Or(*usual, took)
		*usual *= math.Pow(took / *usual, 1.0/usualOrders)
	}
}

// slowness is how long a store takes over a copy, as a multiple of its site's usual time, and at least 1.
// Its oldest open order counts too.
func (c *Custody) slowness(now time.Time, n *cluster.Node) float64 {
	s := &c.stores[n].speed
	slowness := max(s.remembered(now), 0)
	if len(s.open) > 0 {
		slowness = max(slowness, c.slownessWith(now, s, s.open[0]))
	}
	return math.Exp(slowness)
}

func (c *Custody) slow(now time.Time, n *cluster.Node) bool { return c.slowness(now, n) > worthAMove }

// withoutSlow leaves out the slow ones of some stores, if they are the lesser part.
func (c *Custody) withoutSlow(now time.Time, stores []*cluster.Node) []*cluster.Node {
	quick := slices.DeleteFunc(slices.Clone(stores), func(n *cluster.Node) bool { return c.slow(now, n) })
	if 2*len(quick) > len(stores) {
		return quick
	}
	return stores
}

// crawls reports whether an order that later ones have overtaken would be done sooner if it began anew elsewhere.
func (c *Custody) crawls(now time.Time, o *Order) bool {
	s := o.slot
	switch {
	case c.laneOf(o).front.Sub(o.sent) < patience(s.frame) || *c.usualFor(o) == 0 || c.timedBy(o) == nil:
		return false
	case c.uplink.storesAreTheLimit(now): // they have no time to write anything twice
		return false
	case c.slowerAtSource(now, o): // an extra copy has no other source
		return o.kind == spareCopy && c.slow(now, o.From)
	case o.From != nil: // the buffer cannot see how far it has got
		return c.slow(now, o.To)
	}
	left := now.Sub(o.sent).Seconds() * float64(o.Copy.Size-s.readTo) / float64(max(s.readTo, 1))
	usual := *c.usualFor(o) * float64(o.Copy.Size+overheadBytes)
	return s.readTo > 0 && left > max(worthAMove*usual, timing.FrameLate.Seconds())
}

func (c *Custody) slowerAtSource(now time.Time, o *Order) bool {
	return o.From != nil && c.slowness(now, o.From) > c.slowness(now, o.To)
}

// A detour is the store that takes a stream's frames in the place of a slow home, until the span of that home ends.
type detour struct{ home, to *cluster.Node }

// quickest chooses among the first of some stores, of which the first is the order's home.
func (c *Custody) quickest(now time.Time, o *Order, stores []*cluster.Node) *cluster.Node {
	stores = stores[:min(len(stores), candidates)]
	detours, stream, present := c.routes[o.slot.site].detours, o.Copy.Key.Stream, stores[0]
	primary := o.kind == liveCopy || o.kind == spareCopy
	if d := detours[stream]; primary && d.home == present && slices.Contains(stores, d.to) {
		present = d.to
	}
	best, least := present, c.slowness(now, present)/worthAMove
	for _, n := range stores {
		if slowness := c.slowness(now, n); slowness < least {
			best, least = n, slowness
		}
	}
	if o.kind == liveCopy {
		detours[stream] = detour{stores[0], best}
	}
	return best
}
