// Package gate decides the order in which copies cross a site's link.
//
// Many machines share the link and no router ranks their packets, so the
// ranking is done before the bytes are asked for. Every store reports what it
// is receiving and what it would like to. The gate admits waiting transfers,
// best class first, until what is on its way would keep the link busy for one
// horizon. The link is then never idle, and a transfer of a better class never
// finds more than a horizon of worse ones ahead of it.
//
// Nobody configures the link's capacity: the gate takes the best rate at which
// bytes have lately arrived. A horizon is several round trips, so if the link
// can carry more, admitting a horizon's worth raises that rate until it cannot.
package gate

import (
	"cmp"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// A Class is a transfer's claim on the link. Lower goes first.
type Class uint8

// The classes, in the order of use.
const (
	Local    Class = iota // inside a site: it does not use the link
	Output                // a result is waiting for it
	First                 // a live frame that no site has yet
	Overdue               // the same, but from a buffer's backlog
	Stranded              // nobody has processed it, and this site has workers
	Live                  // a live frame's other copy
	Late                  // the same, once it has missed its moment; it frees a pin, or room
	Backfill              // owed from earlier
)

// Gated reports whether the class waits to be admitted. The others start at
// once, so a live frame never waits for a keeper; they only make the rest wait.
func (c Class) Gated() bool { return c > First }

const (
	// Horizon is how long the admitted bytes should keep the link busy. It must
	// cover a report and a request's round trip, with the queue full.
	Horizon = 250 * time.Millisecond

	// maxWeight is about what one connection moves in a horizon with Linux's
	// default socket buffers. However large a frame is, it takes no more of the
	// link than that, and counting it whole would leave the link half empty.
	maxWeight = 8 << 20

	// minWindow gets an idle link going.
	minWindow = 256 << 10

	// rateMemory spans several frame periods, so the bursts of live frames keep
	// the estimate up, and is short enough that a sag soon brings it down.
	rateMemory = 4 * time.Second

	// A store that has work reports many times a horizon. One that stops is dead
	// or paused, and its transfers with it.
	reportLife = Horizon
)

// Weight is how much of the window a transfer takes, given its bytes yet to arrive.
func Weight(remaining int64) int64 { return min(max(remaining, 1), maxWeight) }

// A Request is a transfer that waits.
type Request struct {
	_      struct{} `cbor:",toarray"`
	Class  Class
	Key    frame.Key
	Weight int64
}

// Compare puts the better class first, and within it the older frame.
func (r Request) Compare(o Request) int {
	if r.Class != o.Class {
		return cmp.Compare(r.Class, o.Class)
	}
	return r.Key.Compare(o.Key)
}

// A Report is one store's use of the link.
type Report struct {
	Arrived int64     // bytes since the store's last report
	Moving  int64     // the weight of transfers that are making progress
	Waiting []Request // sorted, best first
}

// A Gate guards one site's link. The zero Gate is ready for use. It keeps
// nothing worth saving, so any keeper can take over at any moment.
type Gate struct {
	stores []*report

	// arrived is the bytes that came in each of the last few horizons, oldest first.
	arrived [rateMemory / Horizon]int64
	since   time.Time // when the last of them began
}

type report struct {
	Report
	store string
	at    time.Time
	ahead int // scratch for Admit: how many of Waiting fit in the window
}

// Admit takes a store's report, and says how many of its waiting transfers may start.
func (g *Gate) Admit(now time.Time, store string, r Report) int {
	g.count(now, r.Arrived)
	mine := &report{Report: r, store: store, at: now}
	g.stores = slices.DeleteFunc(g.stores, func(s *report) bool { return s.store == store || now.Sub(s.at) > reportLife })
	g.stores = append(g.stores, mine)

	room := g.Window()
	for _, s := range g.stores {
		room -= s.Moving
		s.ahead = 0
	}
	// Other stores' better requests keep their share of the room: they are
	// admitted when those stores next report.
	for room > 0 && mine.ahead < len(mine.Waiting) {
		best := mine
		for _, s := range g.stores {
			if s.ahead < len(s.Waiting) && s.Waiting[s.ahead].Compare(best.Waiting[best.ahead]) < 0 {
				best = s
			}
		}
		room -= best.Waiting[best.ahead].Weight
		best.ahead++
	}

	for _, admitted := range mine.Waiting[:mine.ahead] {
		mine.Moving += admitted.Weight
	}
	mine.Waiting = mine.Waiting[mine.ahead:]
	return mine.ahead
}

// Window is the most that arrived in any recent horizon.
func (g *Gate) Window() int64 { return max(minWindow, slices.Max(g.arrived[:])) }

func (g *Gate) count(now time.Time, bytes int64) {
	last := len(g.arrived) - 1
	if now.Sub(g.since) > rateMemory {
		clear(g.arrived[:])
		g.since = now
	}
	for ; now.Sub(g.since) >= Horizon; g.since = g.since.Add(Horizon) {
		copy(g.arrived[:], g.arrived[1:])
		g.arrived[last] = 0
	}
	g.arrived[last] += bytes
}
