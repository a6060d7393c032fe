package link

import (
	"maps"
	"slices"
	"time"
)

const (
	// ReportEvery is how often a store with transfers reports.
	ReportEvery = 25 * time.Millisecond
	// A store that has work and has not reported for this long is dead or paused, and its pieces with it.
	reportLife = 10 * ReportEvery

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
	Arrived int64 `cbor:"4,keyasint,omitempty"`
	// Waiting says that the store has bytes to fetch that it has not yet asked for.
	Waiting bool `cbor:"5,keyasint,omitempty"`
	// RoundTrips are the least time since the last report in which a source began an answer, by its location.
	RoundTrips map[string]time.Duration `cbor:"6,keyasint,omitempty"`
	// Window and Rate are those of the store's last Grant, from which a keeper that takes over starts.
	Window int64   `cbor:"3,keyasint,omitempty"`
	Rate   float64 `cbor:"7,keyasint,omitempty"`
	Busy   int     `cbor:"8,keyasint,omitempty"` // TRACE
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
	// Window and Rate are the whole site's.
	Window int64   `cbor:"2,keyasint"`
	Rate   float64 `cbor:"3,keyasint"`
}

// An Allocator divides one site's window among its stores. The zero Allocator is ready
// for use. It keeps nothing worth saving, so any keeper can take over at any moment.
type Allocator struct {
	stores []*storeState
	window window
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
func (a *Allocator) WantsPing() bool { return a.window.step.full }

// Pinged says how long a small call to the other site took. If all of the window is
// being fetched from busy machines, only this shows that the link itself has room.
func (a *Allocator) Pinged(now time.Time, took time.Duration) { a.window.sample(now, "a keeper", took) }

// Allocate takes a store's report, and gives it its credit.
func (a *Allocator) Allocate(now time.Time, store string, r Report) Grant {
	w := &a.window
	if w.rate == 0 && r.Rate > 0 {
		*w = window{rate: r.Rate, forQueue: float64(r.Window), beats: probeBeats}
	}
	a.stores = slices.DeleteFunc(a.stores, func(s *storeState) bool { return now.Sub(s.at) > reportLife })
	// The bytes that this report tells of arrived while the earlier reports held.
	w.count(now, r.Arrived, slices.ContainsFunc(a.stores, func(s *storeState) bool { return s.Waiting }))
	for _, location := range slices.Sorted(maps.Keys(r.RoundTrips)) {
		w.sample(now, location, r.RoundTrips[location])
	}

	mine := &storeState{Report: r, name: store, at: now}
	a.stores = append(slices.DeleteFunc(a.stores, func(s *storeState) bool { return s.name == store }), mine)
	size, others := w.size(), int64(0)
	w.inFlight = 0
	for _, s := range a.stores {
		others += s.expected
		w.inFlight += s.InFlight
	}
	a.trace(now, store, r)
	share, full := a.share(mine, size)
	w.step.full = w.step.full || full
	credit := max(min(share, size+size/overcommit-others), 0)
	mine.expected = max(credit, r.InFlight)
	return Grant{Credit: credit, Window: size, Rate: w.rate}
}

// share fills some room with the best of all stores' wants. It returns how much of that is one store's, and whether the room is full.
func (a *Allocator) share(mine *storeState, room int64) (share int64, full bool) {
	for _, s := range a.stores {
		s.served = 0
	}
	urgent := int64(0)
	for room > 0 {
		var best *storeState
		for _, s := range a.stores {
			if s.served < len(s.Wants) && (best == nil || s.before(best)) {
				best = s
			}
		}
		if best == nil {
			return share, false
		}
		if best.Wants[best.served].Place.Rank > Live {
			if room, urgent = room-int64(knob("YIELD", 0.5)*float64(urgent)), 0; room <= 0 {
				break
			}
		} else {
			urgent += best.Wants[best.served].Bytes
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
