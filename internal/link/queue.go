package link

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/timing"
)

const (
	// MaxPieces bounds the pieces in one request.
	MaxPieces = 256
	// maxHeld bounds a store's memory for pieces that it has asked for and not yet written.
	maxHeld = 192 * frame.MiB
	// maxBreaks is how many of a copy's pieces may break with none arriving in between.
	maxBreaks = 3
	// minRequests is how many requests a source may have however slow it is, and maxRequests however fast.
	minRequests, maxRequests = 2, 2 * stripes
)

// A Queue is the copies that one store is fetching over the link. The zero Queue is ready for use.
type Queue[T any] struct {
	transfers []*Transfer[T] // in the link's order
	requests  []*Request[T]  // those that are not yet overdue, the oldest first
	sources   map[*cluster.Node]*source
	grant     Grant
	granted   time.Time
	inFlight  int64 // the bytes of requests
	held      int64

	// roundTrips are the least ever, by location. A later one may include a queue, and would then hide it.
	roundTrips map[string]time.Duration
	report     Report // what has happened since the last
}

// A source is a node that the store fetches from.
type source struct {
	requests, overdue int
	wanted            int64 // scratch for Report
}

// room is how many more requests the source may be sent. One that has most of its requests
// overdue gets none, so a slow or dead machine takes no more of the window than it can use.
func (s *source) room() int {
	if s.overdue >= minRequests && s.overdue > s.requests/2 {
		return 0
	}
	return maxRequests - s.requests
}

// A Transfer is one copy on its way. The Owner is for the caller's use.
type Transfer[T any] struct {
	Owner T
	place Place
	from  *cluster.Node
	added time.Time
	// Bytes below asked have been requested. The size is a guess until Resize is called.
	asked, size int64
	inFlight    int64
	// again are pieces whose connection broke. breaks counts those since a piece last arrived.
	again  []Piece[T]
	breaks int
}

// unasked is how many of the transfer's bytes no request is fetching.
func (t *Transfer[T]) unasked() int64 {
	bytes := max(t.size-t.asked, 0)
	for _, p := range t.again {
		bytes += p.expected
	}
	return bytes
}

// nextPiece is the piece to ask for next. Its expected bytes are 0 if there is none.
func (t *Transfer[T]) nextPiece(length int64) Piece[T] {
	if len(t.again) > 0 {
		return t.again[0]
	}
	return Piece[T]{Transfer: t, Offset: t.asked, Length: length, expected: max(min(length, t.size-t.asked), 0)}
}

// ask notes that the next piece is being requested.
func (t *Transfer[T]) ask(p Piece[T]) {
	if len(t.again) > 0 {
		t.again = t.again[1:]
	} else {
		t.asked += p.Length
	}
	t.inFlight += p.expected
}

// Retry has a piece whose connection broke asked for again. With dozens of connections to each copy,
// one that breaks must not cost the whole. It reports false if the source seems to be gone.
func (p Piece[T]) Retry() bool {
	t := p.Transfer
	p.expected = max(min(p.Length, t.size-p.Offset), 1)
	t.again = append(t.again, p)
	t.breaks++
	return t.breaks <= maxBreaks
}

// A Request asks one node for pieces.
type Request[T any] struct {
	From   *cluster.Node
	Pieces []Piece[T]
	sent   time.Time
	// overdue requests have left the queue's count of bytes in flight.
	overdue bool
}

// A Piece is part of a copy. It may reach beyond the copy's end, if the size was guessed wrongly.
type Piece[T any] struct {
	Transfer       *Transfer[T]
	Offset, Length int64
	expected       int64 // its bytes in flight
}

// Add begins a transfer at an offset. The size may be a guess, which Resize corrects.
func (q *Queue[T]) Add(now time.Time, owner T, from *cluster.Node, rank Rank, key frame.Key, offset, size int64) *Transfer[T] {
	t := &Transfer[T]{Owner: owner, place: placeOf(rank, key, size), from: from, added: now, asked: offset, size: max(size, offset+1)}
	t.place.Begun = offset > 0
	if q.sources == nil {
		q.sources, q.roundTrips = map[*cluster.Node]*source{}, map[string]time.Duration{}
	}
	if q.sources[from] == nil {
		q.sources[from] = &source{}
	}
	q.insert(t)
	return t
}

func (q *Queue[T]) insert(t *Transfer[T]) {
	i, _ := slices.BinarySearchFunc(q.transfers, t.place, func(o *Transfer[T], p Place) int { return o.place.Compare(p) })
	q.transfers = slices.Insert(q.transfers, i, t)
}

// Remove ends a transfer, and reports whether it was in the queue. Its requests still run their course.
func (q *Queue[T]) Remove(t *Transfer[T]) bool {
	i := slices.Index(q.transfers, t)
	if i >= 0 {
		q.transfers = slices.Delete(q.transfers, i, i+1)
	}
	return i >= 0
}

// Raise gives a transfer a rank, if that is better than the one it has.
func (q *Queue[T]) Raise(t *Transfer[T], rank Rank) {
	if rank < t.place.Rank && q.Remove(t) {
		t.place.Rank = rank
		q.insert(t)
	}
}

// demote makes the Live copies that have waited too long Late.
func (q *Queue[T]) demote(now time.Time) {
	demoted := false
	for _, t := range q.transfers {
		if t.place.Rank == Live && !t.place.Begun && now.Sub(t.added) > timing.FrameLate {
			t.place.Rank, demoted = Late, true
		}
	}
	if demoted {
		slices.SortStableFunc(q.transfers, func(a, b *Transfer[T]) int { return a.place.Compare(b.place) })
	}
}

// Resize tells the queue a copy's true size.
func (t *Transfer[T]) Resize(size int64) { t.size = size }

// Begun reports whether any of the copy has been asked for.
func (t *Transfer[T]) Begun() bool { return t.place.Begun }

// Rank is the transfer's present rank.
func (t *Transfer[T]) Rank() Rank { return t.place.Rank }

// Grant replaces the store's credit.
func (q *Queue[T]) Grant(now time.Time, g Grant) { q.grant, q.granted = g, now }

// Next returns a request that should be sent now, or nil. The caller reports on it
// with Answered, Arrived and Ended, and calls Release for each piece that arrived.
func (q *Queue[T]) Next(now time.Time) *Request[T] {
	q.expire(now)
	first := q.choose(now)
	if first < 0 {
		return nil
	}
	lead := q.transfers[first]
	r := &Request[T]{From: lead.from, sent: now}
	piece, bytes := q.grant.piece(), int64(0)
	for _, t := range q.transfers[first:] {
		p := t.nextPiece(piece)
		if t.from != r.From || p.expected == 0 {
			continue
		}
		if bytes > 0 && bytes+p.expected > piece || len(r.Pieces) == MaxPieces {
			break
		}
		t.ask(p)
		r.Pieces = append(r.Pieces, p)
		bytes += p.expected
	}
	for _, p := range r.Pieces {
		if t := p.Transfer; !t.place.Begun {
			q.Remove(t)
			t.place.Begun = true
			q.insert(t)
		}
	}
	q.inFlight += bytes
	q.sources[r.From].requests++
	q.requests = append(q.requests, r)
	return r
}

// choose is the position of the transfer to ask for next, or -1.
func (q *Queue[T]) choose(now time.Time) int {
	best := slices.IndexFunc(q.transfers, func(t *Transfer[T]) bool { return t.unasked() > 0 && q.sources[t.from].room() > 0 })
	switch {
	case best < 0:
		return -1
	case q.held >= maxHeld:
		// Pieces are written in their order, so only a broken one can free the memory of those behind it.
		return slices.IndexFunc(q.transfers, func(t *Transfer[T]) bool { return len(t.again) > 0 && q.sources[t.from].room() > 0 })
	case q.inFlight < q.grant.Credit:
		return best
	case q.inFlight == 0 && q.transfers[best].place.Rank <= First && now.Sub(q.granted) > 2*ReportEvery:
		return best // a frame that no site has does not wait for a keeper that is slow to answer
	case q.grant.Probe:
		q.grant.Probe = false
		return slices.IndexFunc(q.transfers, func(t *Transfer[T]) bool { return t.unasked() > 0 && q.sources[t.from].requests == 0 })
	}
	return -1
}

// expire stops counting the requests that have become overdue.
func (q *Queue[T]) expire(now time.Time) {
	for len(q.requests) > 0 {
		r := q.requests[0]
		if now.Sub(r.sent) < cmp.Or(q.grant.Overdue, time.Second) {
			return
		}
		s := q.sources[r.From]
		s.overdue++
		r.overdue = true
		q.discount(r)
	}
}

func (q *Queue[T]) longestRoundTrip() (longest time.Duration) {
	for _, roundTrip := range q.roundTrips {
		longest = max(longest, roundTrip)
	}
	return longest
}

// discount takes all that is left of a request out of the bytes in flight.
func (q *Queue[T]) discount(r *Request[T]) {
	q.requests = slices.DeleteFunc(q.requests, func(o *Request[T]) bool { return o == r })
	for i := range r.Pieces {
		q.discountPiece(&r.Pieces[i])
	}
}

func (q *Queue[T]) discountPiece(p *Piece[T]) {
	q.inFlight -= p.expected
	p.Transfer.inFlight -= p.expected
	p.expected = 0
}

// Answered says how long a request and the start of its answer took to cross the link.
func (q *Queue[T]) Answered(r *Request[T], took time.Duration) {
	least, known := q.roundTrips[r.From.Location]
	if !known || took < least {
		least = took
		q.roundTrips[r.From.Location] = least
	}
	if queued := took - least; q.report.Queued == nil || queued < *q.report.Queued {
		q.report.Queued = &queued
	}
}

// Arrived says that a request's piece has come, with so many bytes. They are held until Release.
func (q *Queue[T]) Arrived(now time.Time, r *Request[T], piece int, bytes int64) {
	if bytes >= q.grant.piece()/2 {
		q.report.Quickest = least(q.report.Quickest, now.Sub(r.sent))
	}
	q.discountPiece(&r.Pieces[piece])
	r.Pieces[piece].Transfer.breaks = 0
	q.report.Arrived += bytes
	q.held += bytes
}

// Release says that bytes which arrived have been written or thrown away.
func (q *Queue[T]) Release(bytes int64) { q.held -= bytes }

// Ended says that no more will come of a request.
func (q *Queue[T]) Ended(r *Request[T]) {
	s := q.sources[r.From]
	s.requests--
	if r.overdue {
		s.overdue--
	} else {
		q.discount(r)
	}
}

// Idle reports whether the store has nothing to report.
func (q *Queue[T]) Idle() bool {
	return len(q.transfers) == 0 && len(q.requests) == 0 && q.report.Arrived == 0
}

// Report says what has happened since the last one, and what the store wants.
func (q *Queue[T]) Report(now time.Time) Report {
	q.expire(now)
	q.demote(now)
	r := q.report
	q.report = Report{}
	r.InFlight, r.RoundTrip, r.Window = q.inFlight, q.longestRoundTrip(), q.grant.Window

	piece := q.grant.piece()
	for _, s := range q.sources {
		s.wanted = 0
	}
	// No store can be given more than the window, which may have grown.
	room := int64(math.MaxInt64)
	if q.grant.Window > 0 {
		room = 2 * q.grant.Window
	}
	if q.held >= maxHeld {
		room = q.inFlight
	}
	for _, t := range q.transfers {
		s := q.sources[t.from]
		bytes := min(t.unasked()+t.inFlight, int64(s.requests-s.overdue+s.room())*piece-s.wanted, room)
		if bytes <= 0 {
			continue
		}
		s.wanted += bytes
		room -= bytes
		// Small copies are wanted together, as they are requested together.
		if last := len(r.Wants) - 1; last >= 0 && r.Wants[last].Bytes < piece && r.Wants[last].Place.Rank == t.place.Rank {
			r.Wants[last].Bytes += bytes
		} else {
			r.Wants = append(r.Wants, Want{Place: t.place, Bytes: bytes})
		}
	}
	return r
}
