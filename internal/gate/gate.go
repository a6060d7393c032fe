// Package gate decides the order in which copies cross a site's link.
//
// Many machines share the link and no router ranks their packets, so the
// ranking is done before the bytes are asked for. Every store reports what it
// is receiving and what it would like to. The gate admits waiting transfers,
// best class first, until a window of bytes is on its way. The link is then never
// idle, and a transfer of a better class never finds more than a window of worse
// ones ahead of it.
//
// Nobody configures the link's capacity: the gate takes the best rate at which
// bytes have lately arrived. The window is more than a round trip at that rate,
// so if the link can carry more, the rate rises until it cannot. Where transfers
// are too slow for that, the gate finds out by trial, and stretches the window.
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

// InPieces reports whether the class's copies are fetched a piece at a time, each
// admitted anew. Nothing waits for any one of them, and a whole frame let loose
// would overflow the link's queue, and still be in the way when live frames come.
func (c Class) InPieces() bool { return c == Stranded || c > Live }

const (
	// ReportEvery is how often a store with transfers reports. Room in the window
	// lies unused until the next report.
	ReportEvery = 25 * time.Millisecond

	// A store that has work and has not reported for this long is dead or paused, and its transfers with it.
	reportLife = 250 * time.Millisecond

	// The link's rate is the best of the last few beats. They span several frame
	// periods, so the bursts of live frames keep it up, and a sag soon brings it down.
	beat  = 500 * time.Millisecond
	beats = 8

	// A piece is a small share of the window. At most it is about what one connection
	// can have on its way with Linux's default socket buffers.
	piecesInWindow     = 8
	minPiece, maxPiece = 64 * frame.KiB, 4 * frame.MiB
	maxWeightInPieces  = 3

	// For overdueFor after first copies have fallen behind, the stretch is for them
	// alone. It may have been won by chance, and they would pay with refused frames.
	overdueFor = 20 * time.Second

	// minWindow gets an idle link going.
	minWindow = 4 * minPiece
)

// A Grant answers a Report.
type Grant struct {
	_     struct{} `cbor:",toarray"`
	Count int      // how many of the waiting transfers may start
	Piece int64    // how much of a copy to fetch at a time
	Share int64    // a small share of the window
}

// Weight is how much of the window a transfer takes, given its bytes yet to arrive.
// One connection seldom fills a link, so however large a frame is, it leaves room for others.
func (g Grant) Weight(remaining int64) int64 {
	return min(max(remaining, 1), maxWeightInPieces*max(g.Share, minPiece))
}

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
	// Pieces is how many of its transfers come in pieces, moving or waiting.
	Pieces int
	// RoundTrip is the least time that connecting across the link has taken, or 0.
	RoundTrip time.Duration
}

// A Gate guards one site's link. The zero Gate is ready for use. It keeps
// nothing worth saving, so any keeper can take over at any moment.
type Gate struct {
	stores []*report

	// arrived is the bytes that came in each of the last few beats, oldest first.
	arrived [beats]int64
	since   time.Time // when the last of them began

	stretch stretch
	overdue time.Time // when an Overdue transfer last waited
}

type report struct {
	Report
	store   string
	at      time.Time
	waiting int64 // the weight of Waiting
	ahead   int   // scratch for Admit: how many of Waiting fit in the window
}

// Admit takes a store's report, and says how many of its waiting transfers may start.
func (g *Gate) Admit(now time.Time, store string, r Report) Grant {
	g.count(now, r.Arrived)
	mine := &report{Report: r, store: store, at: now}
	g.stores = slices.DeleteFunc(g.stores, func(s *report) bool { return s.store == store || now.Sub(s.at) > reportLife })
	g.stores = append(g.stores, mine)
	for _, request := range r.Waiting {
		mine.waiting += request.Weight
		if request.Class == Overdue {
			g.overdue = now
		}
	}

	var moving, waiting int64
	var pieces int
	for _, s := range g.stores {
		moving, waiting, pieces = moving+s.Moving, waiting+s.waiting, pieces+s.Pieces
		s.ahead = 0
	}
	window := g.plainWindow()
	g.stretch.observe(now, g.horizon(), r.Arrived, float64(moving)/float64(window), float64(waiting)/float64(window))
	room, reserved := g.Window()-moving, int64(0)
	if now.Sub(g.overdue) < overdueFor {
		reserved = g.Window() - window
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
		next := best.Waiting[best.ahead]
		if next.Class > Overdue && room <= reserved {
			break
		}
		room -= next.Weight
		best.ahead++
	}

	for _, admitted := range mine.Waiting[:mine.ahead] {
		mine.Moving, mine.waiting = mine.Moving+admitted.Weight, mine.waiting-admitted.Weight
	}
	mine.Waiting = mine.Waiting[mine.ahead:]
	// The last few transfers must fill the window between them. Else the rate would
	// fall, the window with it, and they would end by crawling in the smallest pieces.
	return Grant{Count: mine.ahead, Piece: piece(window, min(pieces, piecesInWindow)), Share: piece(window, piecesInWindow)}
}

func piece(window int64, count int) int64 {
	return min(max(window/int64(cmp.Or(max(count, 0), piecesInWindow))/minPiece*minPiece, minPiece), maxPiece)
}

// Window is the weight that may be under way.
func (g *Gate) Window() int64 { return int64(float64(g.plainWindow()) * g.stretch.factor()) }

// plainWindow is what arrives in a horizon, at the link's best recent rate.
func (g *Gate) plainWindow() int64 {
	return max(minWindow, int64(float64(slices.Max(g.arrived[:]))*g.horizon().Seconds()/beat.Seconds()))
}

// horizon is the time's worth of bytes that keeps the link busy: a round trip on the
// way, one in its queue, one for transfers that are slow, and what drains between reports.
func (g *Gate) horizon() time.Duration {
	var roundTrip time.Duration
	for _, s := range g.stores {
		if roundTrip == 0 || s.RoundTrip != 0 && s.RoundTrip < roundTrip {
			roundTrip = s.RoundTrip
		}
	}
	return 3*roundTrip + 2*ReportEvery
}

func (g *Gate) count(now time.Time, bytes int64) {
	if now.Sub(g.since) > beats*beat {
		clear(g.arrived[:])
		g.since = now
	}
	for ; now.Sub(g.since) >= beat; g.since = g.since.Add(beat) {
		copy(g.arrived[:], g.arrived[1:])
		g.arrived[beats-1] = 0
	}
	g.arrived[beats-1] += bytes
}
