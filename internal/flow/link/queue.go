package link

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

const (
	// maxEarly bounds a store's memory for pieces that are not yet written: they have overtaken an earlier one of their
	// copy, or wait for its disk. Each further disk adds earlyForADisk, so that a slow one leaves some to the rest.
	maxEarly, earlyForADisk = 64 * frame.MiB, 16 * frame.MiB
	// A fast store may instead keep what it takes in earlyTime, up to mostEarly.
	earlyTime, mostEarly = 150 * time.Millisecond, 256 * frame.MiB
	// leastQueued is how much of a copy may wait for even a slow disk before no more of it is asked for.
	leastQueued = 4 * frame.MiB
	// maxBreaks is how many new connections to a source may break in a row before it is taken to be gone.
	maxBreaks = 3
	// wantsInWindow is about how many wants make a window, when copies are small.
	wantsInWindow = 64
)

// A Queue is the copies that one store is fetching over the link. The zero Queue is ready for use.
type Queue[T any] struct {
	FurtherDisks int     // how many the store has beyond one
	Disks        []Disk  // those in service, which the caller keeps up to date
	Network      Network // the same

	transfers []*Transfer[T] // in the link's order
	// nearby wait for the disks, in the same order, and reading have just begun.
	nearby, reading []*Nearby[T]
	sources         []*source[T]
	byNode          map[*cluster.Node]*source[T]
	quickest        map[string]*bestDepth // by location
	grant           Grant
	granted         time.Time
	roomless        time.Time // when the disks last had no room for another piece
	diskUse         float64   // the share of the last second or so for which they had something to write
	diskQueued      float64   // the share for which one had half of a diskTime to write
	intake          float64   // the bytes that have arrived in that time
	early           int64
	report          Report // what has happened since the last
	reported        time.Time
}

// A Transfer is one copy on its way. The Owner is for the caller's use.
type Transfer[T any] struct {
	Owner  T
	Disk   string // the caller sets it once the copy has one
	place  Place
	source *source[T]
	added  time.Time
	// Bytes below asked have been requested. The size is a guess until a piece has arrived.
	asked, size int64
	inFlight    int64
	queued      int64 // for its disk
	// again are pieces whose connection broke, in their order.
	again []Piece[T]
}

// A Piece is part of a copy. It may reach beyond the copy's end, if the size was guessed wrongly.
type Piece[T any] struct {
	Transfer       *Transfer[T]
	Offset, Length int64
	// On is the connection that is to carry it.
	On *Connection[T]

	expected        int64 // its bytes in flight
	asked           time.Time
	deliveredBefore int64 // by its connection, when it was asked for
}

// cut takes the next piece to ask for. It ends on a multiple of the size, so that pieces line up with the disk's chunks.
func (t *Transfer[T]) cut(size int64) (p Piece[T]) {
	if len(t.again) > 0 {
		p, t.again = t.again[0], t.again[1:]
		return p
	}
	p = Piece[T]{Transfer: t, Offset: t.asked, Length: size - t.asked%size}
	p.expected = min(p.Length, t.size-t.asked)
	t.asked += p.Length
	return p
}

// Begun reports whether any of the copy has been asked for.
func (t *Transfer[T]) Begun() bool { return t.place.Begun }

// Rank is the transfer's present rank.
func (t *Transfer[T]) Rank() Rank { return t.place.Rank }

// Add begins a transfer at an offset. The size may be a guess.
func (q *Queue[T]) Add(
	now time.Time,
	owner T,
	from *cluster.Node,
	rank Rank,
	key frame.Key,
	offset, size int64,
) *Transfer[T] {
	t := &Transfer[T]{
		Owner:  owner,
		place:  PlaceOf(rank, key, size),
		source: q.sourceOf(from),
		added:  now,
		asked:  offset,
		size:   max(size, offset+1),
	}
	t.place.Begun = offset > 0
	q.insert(t)
	return t
}

func (q *Queue[T]) insert(t *Transfer[T]) {
	i, _ := slices.BinarySearchFunc(q.transfers, t, (*Transfer[T]).compare)
	q.transfers = slices.Insert(q.transfers, i, t)
}

// Len is how many copies are queued.
func (q *Queue[T]) Len() int { return len(q.transfers) + len(q.nearby) }

func (t *Transfer[T]) compare(o *Transfer[T]) int { return t.place.Compare(o.place) }

func (q *Queue[T]) sort() { slices.SortStableFunc(q.transfers, (*Transfer[T]).compare) }

func (q *Queue[T]) sourceOf(n *cluster.Node) *source[T] {
	if q.byNode == nil {
		q.byNode, q.quickest = map[*cluster.Node]*source[T]{}, map[string]*bestDepth{}
		q.report = newReport()
	}
	if q.byNode[n] == nil {
		q.quickest[n.Location] = cmp.Or(q.quickest[n.Location], &bestDepth{})
		q.byNode[n] = &source[T]{node: n, quickest: q.quickest[n.Location]}
		q.sources = append(q.sources, q.byNode[n])
	}
	return q.byNode[n]
}

// Remove ends a transfer. The pieces that were asked for still arrive.
func (q *Queue[T]) Remove(t *Transfer[T]) {
	if i := slices.Index(q.transfers, t); i >= 0 {
		q.transfers = slices.Delete(q.transfers, i, i+1)
	}
}

// Rerank gives a transfer another rank.
func (q *Queue[T]) Rerank(t *Transfer[T], rank Rank) {
	if rank == t.place.Rank {
		return
	}
	t.place.Rank = rank
	if slices.Contains(q.transfers, t) {
		q.Remove(t)
		q.insert(t)
	}
}

// Grant replaces the store's credit.
func (q *Queue[T]) Grant(now time.Time, g Grant) { q.grant, q.granted = g, now }

// wanted yields the transfers that could be crossing now, the best first, each with how much of the window it wants.
// A copy wants its whole size until all of it has been asked for, so the window decides how many copies cross at once.
func (q *Queue[T]) wanted(yield func(*Transfer[T], int64) bool) {
	for _, s := range q.sources {
		s.wanted, s.width, s.needs = 0, 0, 0
	}
	heldUp, onDisk := 0, map[string]int{}
	for _, t := range q.transfers {
		if q.behindNearby(t) {
			return
		}
		// Once more copies wait for a disk than there are disks, the rest would only take memory and the disks' time from better ones.
		// A disk counts for the copy that it writes and the next, and no more, or a slow one would leave the others idle.
		if q.heldUp(t) && onDisk[t.Disk] < 2 {
			onDisk[t.Disk]++
			if heldUp++; heldUp > q.FurtherDisks+1 {
				return
			}
		}
		s, want := t.source, t.inFlight
		if q.mayAsk(t) {
			want = max(min(s.carry(t.size, q.grant.Quickest[s.node.Location]), q.appetite()), want)
		}
		if s.wanted == 0 {
			want = max(min(want, s.mayWant()), (min(want, q.window())+leastWant-1)/leastWant)
		} else {
			want = min(want, s.mayWant()-s.wanted)
		}
		if want > 0 {
			if s.wanted += want; !yield(t, want) {
				return
			}
		}
	}
}

// mayAsk reports whether a transfer has a piece that there is memory for.
// Pieces are written in their order, so only a broken one can free the memory of those behind it.
func (q *Queue[T]) mayAsk(t *Transfer[T]) bool {
	return len(t.again) > 0 || t.asked < t.size && !q.heldUp(t) && !q.memoryFull()
}

func (q *Queue[T]) memory() int64 {
	return max(maxEarly+earlyForADisk*int64(q.FurtherDisks), min(int64(q.intake*earlyTime.Seconds()), mostEarly))
}

func (q *Queue[T]) memoryFull() bool { return q.early >= q.memory() }

// inFlight is the bytes that have been asked for and may be on the link. Most of a slow source's are not,
// and none of a stalled one's.
func (q *Queue[T]) inFlight(now time.Time) (bytes int64) {
	for _, s := range q.sources {
		if s.inFlight > 0 && !s.stalled(now) {
			bytes += min(s.inFlight, s.mayWant())
		}
	}
	return bytes
}

// Next returns the pieces to ask for now. The caller opens any connection that is new to it,
// and reports on each connection's oldest piece with Answered and Arrived, until it calls Closed.
func (q *Queue[T]) Next(now time.Time) (pieces []Piece[T]) {
	if q.memoryFull() {
		pieces = q.askAgain(now)
	}
	credit, inFlight, reordered := q.grant.Credit, q.inFlight(now), false
	if credit == 0 && len(q.transfers) > 0 && q.transfers[0].place.Rank <= First && now.Sub(q.granted) > 2*ReportEvery {
		credit = minWindow // it does not wait for a keeper that is slow to answer
	}
	unspent, limit, room := credit, credit, q.room(1)
	if room <= inFlight {
		q.roomless = now
	}
	lasts := min(float64(q.window())/max(q.grant.Rate, 1), horizon.Seconds())
	for t, want := range q.wanted {
		if t.place.Rank > Output {
			limit = min(credit, room)
		}
		if unspent == 0 || inFlight >= limit {
			break
		}
		allowed := min(want, unspent)
		unspent -= allowed
		t.source.widen(min(float64(t.size)*float64(allowed)/float64(want), q.mayTake()*lasts), lasts)
		for q.mayAsk(t) && t.inFlight < allowed && inFlight < limit {
			c := t.source.choose(t.Rank())
			if c == nil {
				break
			}
			p := c.ask(now, t.cut(c.pieceSize(q.shareOf(t, credit))))
			pieces, inFlight = append(pieces, p), inFlight+p.expected
			reordered = reordered || !t.place.Begun && t.place.Rank.finishes()
			t.place.Begun = true
		}
	}
	if reordered {
		q.sort()
	}
	return pieces
}

// shareOf is the bytes that a copy's pieces must take turns in. A copy that has credit for all of itself need not
// be cut for that reason.
func (q *Queue[T]) shareOf(t *Transfer[T], credit int64) int64 {
	if t.size <= credit {
		credit = math.MaxInt64
	}
	return min(credit, q.window()/piecesInDepth)
}

// askAgain asks for the broken pieces, with no credit. The memory that waits for them is lacking to every copy, whatever its rank.
func (q *Queue[T]) askAgain(now time.Time) (pieces []Piece[T]) {
	for _, t := range q.transfers {
		for len(t.again) > 0 {
			c := t.source.choose(t.Rank())
			if c == nil {
				break
			}
			pieces = append(pieces, c.ask(now, t.cut(MaxPiece)))
		}
	}
	return pieces
}

func (q *Queue[T]) window() int64 { return cmp.Or(q.grant.Window, startWindow) }

func (c *Connection[T]) ask(now time.Time, p Piece[T]) Piece[T] {
	if len(c.pieces) == 0 {
		c.moved, c.pace = now, pace{}
	}
	p.On, p.asked, p.deliveredBefore = c, now, c.delivered
	c.pieces = append(c.pieces, p)
	p.count(p.expected)
	return p
}

// count changes the bytes in flight.
func (p Piece[T]) count(bytes int64) {
	p.On.bytes += bytes
	p.On.source.inFlight += bytes
	p.Transfer.inFlight += bytes
}

// Opened says that a new connection has been made. The time that this took is not held against it.
func (c *Connection[T]) Opened(now time.Time) {
	c.moved = now
	for i := range c.pieces {
		c.pieces[i].asked = now
	}
}

// Answered says that the answer for a connection's oldest piece has begun. That times
// a round trip if no other piece was ahead of it, less the time that the source took to find the bytes.
func (q *Queue[T]) Answered(now time.Time, c *Connection[T], finding time.Duration) {
	const smoothing = 4
	p, s := c.pieces[0], c.source
	if p.deliveredBefore != c.delivered {
		return
	}
	took := now.Sub(p.asked)
	s.roundTrip = cmp.Or(s.roundTrip, s.unqueued(took))
	s.roundTrip += (s.unqueued(took) - s.roundTrip) / smoothing

	q.Timed(now, c, max(took-finding, time.Microsecond))
}

// Timed takes in a connection's round trip, or 0 if that is unknown. The one that the source's kernel has measured
// shows the link's queue alone, however late a busy machine at either end answers or reads.
func (q *Queue[T]) Timed(now time.Time, c *Connection[T], roundTrip time.Duration) {
	if roundTrip <= 0 {
		return
	}
	c.source.quickest.route.see(now, roundTrip, quickestRouteMemory)
	q.report.RoundTrips[c.From.Location] = min(roundTrip, cmp.Or(q.report.RoundTrips[c.From.Location], roundTrip))
}

// Arrived says that a connection's oldest piece has come, with so many bytes, and tells the size of its copy.
func (q *Queue[T]) Arrived(now time.Time, c *Connection[T], bytes, size int64) {
	p, s := c.pieces[0], c.source
	p.count(-p.expected)
	p.Transfer.size = size
	s.timePiece(now, p, bytes)
	c.pace.add(bytes, now.Sub(c.moved))
	c.pieces, c.moved, c.delivered = c.pieces[1:], now, c.delivered+max(bytes, 1)
	c.learn(now, p)
	s.moved, s.breaks = now, 0
	q.report.Arrived[s.node.Name] += bytes
}

// Early says that the memory of pieces that are not yet written has changed by so many bytes.
func (q *Queue[T]) Early(bytes int64) { q.early += bytes }

// Queued says how many of the copy's bytes have arrived in their order, and wait only for its disk.
func (t *Transfer[T]) Queued(bytes int64) { t.queued = bytes }

// Closed says that a connection has ended, perhaps because its peer was silent, and has its pieces asked for again. With several
// connections to each copy, one that breaks must not cost the whole. If the source itself seems to be gone, it returns all its transfers.
func (q *Queue[T]) Closed(c *Connection[T], silent bool) (failed []*Transfer[T]) {
	s := c.source
	s.connections = slices.DeleteFunc(s.connections, func(o *Connection[T]) bool { return o == c })
	for _, p := range c.pieces {
		p.count(-p.expected)
		i, _ := slices.BinarySearchFunc(p.Transfer.again, p, func(a, b Piece[T]) int { return cmp.Compare(a.Offset, b.Offset) })
		p.Transfer.again = slices.Insert(p.Transfer.again, i, p)
	}
	c.pieces = nil
	if c.delivered == 0 {
		s.breaks++
	}
	if allSilent := silent && !s.moved.After(c.moved); !allSilent && s.breaks <= maxBreaks {
		return nil
	}
	s.breaks = 0
	return slices.DeleteFunc(slices.Clone(q.transfers), func(t *Transfer[T]) bool { return t.source != s })
}

func newReport() Report {
	return Report{Arrived: map[string]int64{}, RoundTrips: map[string]time.Duration{}}
}

// Idle reports whether the store has nothing to report.
func (q *Queue[T]) Idle() bool {
	return len(q.transfers)+len(q.nearby) == 0 && len(q.report.Arrived) == 0
}

// Report says what has happened since the last one, and what the store wants.
func (q *Queue[T]) Report(now time.Time) Report {
	r, took := q.report, min(now.Sub(q.reported), reportLife)
	q.report, q.reported = newReport(), now
	q.measureUse(took, r.Arrived)
	q.comparePaces(now)
	for _, s := range q.sources {
		s.waiting = false
	}
	for _, t := range q.transfers {
		if len(t.again) > 0 || t.asked < t.size {
			t.source.waiting, r.Waiting = true, true
		}
	}
	for _, s := range q.sources {
		s.measure(now, r.Arrived[s.node.Name], took)
	}
	r.Wants, r.InFlight, r.Last = q.wants(), q.inFlight(now), q.grant
	r.Quickest = map[string]int64{}
	for location, quickest := range q.quickest {
		if quickest.unreported > 0 {
			r.Quickest[location] = quickest.unreported
		}
		quickest.unreported = 0
	}
	return r
}

// wants lists the wants for a report. No store can be given more than the window, which may have grown.
func (q *Queue[T]) wants() (wants []Want) {
	var wanted int64
	appetite := q.appetite()
	for t, want := range q.wanted {
		if t.place.Rank > Output {
			want = min(want, max(appetite-wanted, minWindow))
		}
		// Small copies are wanted together, to keep the report short.
		if last := len(wants) - 1; last >= 0 && wants[last].Bytes < q.window()/wantsInWindow && wants[last].Place.Rank == t.place.Rank {
			wants[last].Bytes += want
		} else {
			wants = append(wants, Want{Place: t.place, Bytes: want})
		}
		if wanted += want; wanted >= min(4*q.window(), appetite) && t.place.Rank > Output {
			break
		}
	}
	return wants
}
