package link

import (
	"maps"
	"slices"
	"time"
)

const (
	// ReportEvery is how often a store with transfers reports, at most.
	ReportEvery = 25 * time.Millisecond
	// A store that has work and has not reported for this long is dead or paused, and its pieces with it. That outlasts
	// a report that is lost twice. Otherwise the share of a store with first copies would go to others' old ones whenever packets are lost.
	reportLife = time.Second

	// overcommit is the share of the window by which credit may run ahead of it. When a better
	// copy appears, its store starts at once, and gets the rest as other stores' pieces arrive.
	overcommit = 4
)

// QuietReportEvery is how often a store reports while none of its copies begins or ends. A large site's stores do so
// less often, since one keeper answers them all, and each has only a small part of the window.
func QuietReportEvery(stores int) time.Duration {
	const forAStore, longest = 500 * time.Microsecond, 100 * time.Millisecond
	return min(max(time.Duration(stores)*forAStore, ReportEvery), longest)
}

// A Report is one store's use of the link.
type Report struct {
	// Wants are sorted, the best first.
	Wants    []Want `cbor:"1,keyasint,omitempty"`
	InFlight int64  `cbor:"2,keyasint,omitempty"`
	// Waiting says that the store has bytes to fetch that it has not yet asked for.
	Waiting bool `cbor:"3,keyasint,omitempty"`
	// Arrived is the bytes from each source since the store's last report.
	Arrived map[string]int64 `cbor:"4,keyasint,omitempty"`
	// RoundTrips are the least time since then in which a source began an answer, by its location.
	RoundTrips map[string]time.Duration `cbor:"5,keyasint,omitempty"`
	// Last is the store's last Grant, from which a keeper that takes over starts.
	Last Grant `cbor:"6,keyasint,omitempty"`
	// Quickest is the depth of the store's quickest connection to each location since its last report.
	Quickest map[string]int64 `cbor:"7,keyasint,omitempty"`
}

// A Want is how much of the window one copy could use, or several small ones.
type Want struct {
	_     struct{} `cbor:",toarray"`
	Place Place
	Bytes int64
}

// A Grant answers a Report.
type Grant struct {
	// Credit is the store's share of the window. Its copies may want that much, and it may have no more in flight.
	Credit int64 `cbor:"1,keyasint,omitempty"`
	// Window and Rate are the whole site's.
	Window int64   `cbor:"2,keyasint"`
	Rate   float64 `cbor:"3,keyasint"`
	// Quickest is the depth of the site's quickest connection to each location. A store that starts on a full link never sees a quick connection itself.
	Quickest map[string]int64 `cbor:"4,keyasint,omitempty"`
}

// An Allocator divides one site's window among its stores. The zero Allocator is ready
// for use. It keeps nothing worth saving, so any keeper can take over at any moment.
type Allocator struct {
	// Each store has the same place in names and stores.
	places    map[string]int
	names     []string
	stores    []storeState
	line      line
	window    window
	ping      ping
	allowance allowance
	// quickest is the depth of the site's quickest connection to each location.
	quickest map[string]int64
}

// A storeState is what counts of a store's last report. It is zero once that is too old.
type storeState struct {
	at       time.Time
	waiting  bool
	inFlight int64
	expected int64 // what it has in flight, or will have once it has used its credit
}

// Window is how many bytes may be on their way to the site.
func (a *Allocator) Window() int64 { return a.window.size() }

// WantsPing reports whether a call of Pinged would help now.
func (a *Allocator) WantsPing() bool { return a.window.queue.step.full }

// Pinged says how long a small call to a keeper of the other site took, and how long its answer did by the two clocks.
// If all of the window is being fetched from busy machines, or over a full way out, only this shows that the link has
// room.
func (a *Allocator) Pinged(now time.Time, keeper string, took, back time.Duration) {
	a.window.sample(now, "a keeper", a.ping.see(now, keeper, took, back))
}

// Allocate takes a store's report, and gives it its credit.
func (a *Allocator) Allocate(now time.Time, store string, r Report) Grant {
	w := &a.window
	if w.best == 0 && r.Last.Rate > 0 {
		*w = window{best: r.Last.Rate, queue: queueLimit{bytes: float64(r.Last.Window)}, probed: probeBeats}
	}
	mine := a.placeOf(store)
	// The bytes that this report tells of arrived while the earlier reports held.
	waiting, others, inFlight := a.sumUp(now, mine)
	w.count(now, store, r.Arrived, waiting)
	for _, location := range slices.Sorted(maps.Keys(r.RoundTrips)) {
		w.sample(now, location, r.RoundTrips[location])
	}

	a.line.replace(mine, r.Wants, a.names)
	size := a.allowance.limit(now, r.Arrived, w.size())
	share, full := a.line.share(mine, size)
	step := &w.queue.step
	w.full, step.full, step.inFlight = full, step.full || full, inFlight+r.InFlight
	step.owing = step.owing || len(r.Wants) > 0 && !r.Wants[len(r.Wants)-1].Place.Rank.Urgent()
	credit := max(min(share, size+size/overcommit-others), 0)
	a.stores[mine] = storeState{at: now, waiting: r.Waiting, inFlight: r.InFlight, expected: max(credit, r.InFlight)}
	return Grant{Credit: credit, Window: w.size(), Rate: w.best, Quickest: a.quickestOfAll(r)}
}

func (a *Allocator) placeOf(store string) int {
	if a.places == nil {
		a.places = map[string]int{}
	}
	if _, known := a.places[store]; !known {
		a.places[store], a.names, a.stores = len(a.names), append(a.names, store), append(a.stores, storeState{})
	}
	return a.places[store]
}

// sumUp forgets the reports that are too old. It says whether any store was waiting, and adds up the other stores'
// bytes.
func (a *Allocator) sumUp(now time.Time, mine int) (waiting bool, expected, inFlight int64) {
	oldest := now.Add(-reportLife)
	for i := range a.stores {
		s := &a.stores[i]
		if !s.at.IsZero() && s.at.Before(oldest) {
			*s = storeState{}
			a.line.replace(i, nil, a.names)
		}
		if waiting = waiting || s.waiting; i != mine {
			expected, inFlight = expected+s.expected, inFlight+s.inFlight
		}
	}
	return waiting, expected, inFlight
}

// quickestOfAll takes in one store's quickest connections, and gives the site's.
func (a *Allocator) quickestOfAll(r Report) map[string]int64 {
	all := map[string]int64{}
	for _, known := range []map[string]int64{a.quickest, r.Last.Quickest, r.Quickest} {
		for location, depth := range known {
			all[location] = max(all[location], depth)
		}
	}
	a.quickest = all
	return all
}
