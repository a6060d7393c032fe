package custody

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
)

// A store's speed is measured by how long this buffer's own live orders take there. Only the ratio to the site's usual
// time counts, so a short link or uplink moves no frame from its home.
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
	open []*Order // its live orders, oldest first
	// logSlowness is the logarithm of its slowness, as of timed.
	logSlowness float64
	timed       time.Time
}

func secondsForAByte(now time.Time, o *Order) float64 {
	return max(now.Sub(o.sent), time.Millisecond).Seconds() / float64(o.Copy.Size+overheadBytes)
}

// usualFor is the site's usual time for orders of about that size. Small and large frames do not compare.
func (c *Custody) usualFor(o *Order) *float64 {
	return &c.routes[o.slot.site].usual[bits.Len64(uint64(o.Copy.Size/overheadBytes))/2]
}

func (s *speed) remembered(now time.Time) float64 {
	return s.logSlowness * math.Exp(-now.Sub(s.timed).Seconds()/slownessMemory.Seconds())
}

// slownessWith is the logarithm of a store's slowness if an order of its ended now. One order counts for a third,
// since any connection may crawl for a moment, and buffers that all leave a store for that would crowd the next.
func (c *Custody) slownessWith(now time.Time, o *Order) float64 {
	was, usual := c.stores[o.To].speed.remembered(now), *c.usualFor(o)
	if usual == 0 {
		return was
	}
	return was + (math.Log(secondsForAByte(now, o)/usual)-was)/3
}

// timeOrder is told of each live order that is done, or is taken from its store.
// That shows only that it would have taken longer.
func (c *Custody) timeOrder(now time.Time, o *Order, done bool) {
	const usualOrders = 8 // about how many the site's usual time follows
	if s, is := &c.stores[o.To].speed, c.slownessWith(now, o); done || is > s.remembered(now) {
		s.logSlowness, s.timed = is, now
	}
	if usual, took := c.usualFor(o), secondsForAByte(now, o); done {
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
		slowness = max(slowness, c.slownessWith(now, s.open[0]))
	}
	return math.Exp(slowness)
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
