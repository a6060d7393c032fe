package link

import (
	"math/bits"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

const (
	// ReportEvery is how often a store with transfers reports.
	ReportEvery = 25 * time.Millisecond
	// A store that has work and has not reported for this long is dead or paused, and its pieces with it.
	reportLife = 10 * ReportEvery

	// stripes is about how many pieces make a window, and so how many connections are busy. Each
	// then needs to carry only a small share of the link. A piece is whole blocks of the disk's checksums.
	stripes              = 40
	usualPiece, MaxPiece = 64 * frame.KiB, frame.MiB
	// On a link so slow that the window has only a few such pieces, they are cut smaller.
	minStripes = 4

	// overcommit is the share of the window by which credit may run ahead of it. When a better
	// copy appears, its store starts at once, and gets the rest as other stores' pieces arrive.
	overcommit = 4
)

// A Report is one store's use of the link.
type Report struct {
	// Wants are sorted, the best first. They include the bytes in flight.
	Wants    []Want `cbor:"1,keyasint,omitempty"`
	InFlight int64  `cbor:"2,keyasint,omitempty"`
	// Arrived is the bytes since the store's last report.
	Arrived int64 `cbor:"3,keyasint,omitempty"`
	// RoundTrip is the least that a request across the link has ever taken, or 0.
	RoundTrip time.Duration `cbor:"4,keyasint,omitempty"`
	// Queued is the least by which a request has taken longer, since the last report. It is nil if none was answered.
	Queued *time.Duration `cbor:"5,keyasint,omitempty"`
	// Quickest is the least time in which a whole piece has come since the last report, or 0.
	Quickest time.Duration `cbor:"6,keyasint,omitempty"`
	// Window is that of the store's last Grant, from which a keeper that takes over starts.
	Window int64 `cbor:"7,keyasint,omitempty"`
}

// A Want is bytes that a store could have on their way now.
type Want struct {
	_     struct{} `cbor:",toarray"`
	Place Place
	Bytes int64
}

// A Grant answers a Report.
type Grant struct {
	// Credit is how many bytes the store may have in flight.
	Credit int64 `cbor:"1,keyasint,omitempty"`
	// Window is the same for the whole site.
	Window int64 `cbor:"2,keyasint"`
	// Overdue is the age at which a request is no longer taken to be on the link.
	Overdue time.Duration `cbor:"3,keyasint"`
	// Probe allows one request beyond the credit, to a source that has none. If the window
	// is all waiting for slow machines, that request is quick, and so shows them to be overdue.
	Probe bool `cbor:"4,keyasint,omitempty"`
}

// piece is the size into which copies are cut. It is a power of two, so that memory for pieces can be reused.
func (g Grant) piece() int64 {
	window := max(g.Window, minWindow)
	size := min(max(window/stripes, usualPiece), window/minStripes, MaxPiece)
	return 1 << (bits.Len64(uint64(size)) - 1)
}

// An Allocator divides one site's window among its stores. The zero Allocator is ready
// for use. It keeps nothing worth saving, so any keeper can take over at any moment.
type Allocator struct {
	stores []*storeState
	window window
	// quickestPing is the least that Pinged was ever told.
	quickestPing time.Duration
	// Stores take turns to probe, one in each beat.
	probed time.Time
	probes int
}

type storeState struct {
	Report
	name     string
	at       time.Time
	expected int64 // what it has in flight, or will have once it has used its credit
	served   int   // scratch for share: how many of Wants fit in the window
}

// Window is how many bytes may be on their way to the site.
func (a *Allocator) Window() int64 { return a.window.size() }

// WantsPing reports whether a call of Pinged would help now.
func (a *Allocator) WantsPing() bool { return a.window.full }

// Pinged says how long a small call to the other site took. If all of the window is
// being fetched from one slow machine, only this shows that the link itself has room.
func (a *Allocator) Pinged(took time.Duration) {
	a.quickestPing = least(a.quickestPing, took)
	a.window.sample(took - least(a.quickestPing, a.window.roundTrip))
}

// Allocate takes a store's report, and gives it its credit.
func (a *Allocator) Allocate(now time.Time, store string, r Report) Grant {
	mine := &storeState{Report: r, name: store, at: now}
	a.stores = slices.DeleteFunc(a.stores, func(s *storeState) bool { return s.name == store || now.Sub(s.at) > reportLife })
	others, inFlight := int64(0), r.InFlight
	for _, s := range a.stores {
		others += s.expected
		inFlight += s.InFlight
	}
	a.stores = append(a.stores, mine)

	share, full := a.share(mine)
	a.window.observe(now, r, full)
	size := a.window.size()
	// A burst from an idle link would overflow its queue, so it takes two reports to use the whole window.
	credit := max(min(share, min(size+size/overcommit, inFlight+size/2)-others), 0)
	mine.expected = max(credit, r.InFlight)
	return Grant{Credit: credit, Window: size, Overdue: a.window.overdueAfter(), Probe: full && a.probeIsDue(now, mine)}
}

func (a *Allocator) probeIsDue(now time.Time, mine *storeState) bool {
	if now.Sub(a.probed) < beat {
		return false
	}
	// The stores are in the order of their reports, which drifts, so their turns go by name.
	place := 0
	for _, s := range a.stores {
		if s.name < mine.name {
			place++
		}
	}
	if place != a.probes%len(a.stores) {
		return false
	}
	a.probed = now
	a.probes++
	return true
}

// share fills the window with the best of all stores' wants. It returns how much of that is one store's, and whether the window is full.
func (a *Allocator) share(mine *storeState) (share int64, full bool) {
	for _, s := range a.stores {
		s.served = 0
	}
	for room := a.window.size(); room > 0; {
		var best *storeState
		for _, s := range a.stores {
			if s.served < len(s.Wants) && (best == nil || s.before(best)) {
				best = s
			}
		}
		if best == nil {
			return share, false
		}
		bytes := min(best.Wants[best.served].Bytes, room)
		if best == mine {
			share += bytes
		}
		room -= bytes
		best.served++
	}
	return share, true
}

// before reports whether a store's next want comes before another's. Names break ties, the same way at every report.
func (s *storeState) before(o *storeState) bool {
	order := s.Wants[s.served].Place.Compare(o.Wants[o.served].Place)
	return order < 0 || order == 0 && s.name < o.name
}
