package link

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

const (
	// A piece is a power of two between these, so that large ones are the disk's own chunks.
	minPiece, MaxPiece = 4 * frame.KiB, frame.MiB
	// A connection has about piecesInDepth pieces on their way, so that it never idles while it waits for the next request.
	piecesInDepth = 3
	// firstDepth is about what TCP sends in a connection's first round trip.
	firstDepth = 32 * frame.KiB
	// A connection's depth lasts it two round trips and slack, which is for busy machines. A wait beyond
	// farRoundTrip, about that to the other side of the world, is a queue, which more bytes would only lengthen. Only
	// if no answer has lately been quicker does it count, up to maxRoundTrip.
	slack, farRoundTrip, maxRoundTrip = 100 * time.Millisecond, 300 * time.Millisecond, time.Second

	// maxDepth is twice what Linux lets a connection have in flight. More would only wait at the source, and overtake the other connections' pieces.
	maxDepth = 8 * frame.MiB

	// A copy has at most copyConnections, and a source at most maxConnections.
	copyConnections, maxConnections = 12, 32
	// A connection is expected to reach usualSpeed of the quickest one's rate.
	usualSpeed = 0.8
	// A connection is taken to be as quick as its best piece, up to hope times its pace.
	// By the pace alone, the many connections of a full link would never become fewer.
	hope = 2
	// The depth of the quickest connection is forgotten by half in each quickestHalfLife of use.
	// It is reckoned at the least round trip in quickestRouteMemory.
	quickestHalfLife, quickestRouteMemory = time.Minute, 4 * time.Second

	// A source wants no more of the window than it delivers in wantTime, so a slow or dead machine leaves the link to others.
	// That is well over one horizon, or the sources of a full link would want less than the window, which would then order nothing.
	wantTime = 3 * horizon
	// A copy whose connections cannot carry it in a horizon wants only what they carry in carryTime. If it wanted
	// its size, it would take more of the window than its rate adds to it, and the window would shrink without end.
	carryTime = horizon / 3
	// However slow its source, a copy wants one part in leastWant of its size or of the window. That bounds the copies that a jammed link is given.
	leastWant = 16
)

// A source is a node that the store fetches from.
//
// TCP learns a connection's rate from what it has carried, forgets it quickly and relearns it slowly. So a source
// uses as few connections as will do, and always the same first ones. With many, each would learn only its small share.
type source[T any] struct {
	node        *cluster.Node
	connections []*Connection[T]
	quickest    *bestDepth // shared by the sources of a location
	roundTrip   time.Duration
	inFlight    int64

	// rate is what it delivers while it has more to give, in bytes a second.
	rate   float64
	moved  time.Time // when it last delivered a piece
	breaks int       // new connections that have ended since then

	// pace is that of its usual connection, as of paced. See pace.go.
	pace   pace
	paced  time.Time
	scarce bool
	// outpaced says that quicker connections have been seen, and unmatched that there are none to compare with.
	outpaced, wasOutpaced, unmatched bool

	// These are scratch for Queue.wanted and its callers.
	wanted  int64
	width   float64 // how many connections it should use
	needs   float64 // how many its wanted copies would need at their best
	waiting bool    // one of its copies has bytes yet to be asked for
}

// mayWant is how much of the window the source's copies may have together.
func (s *source[T]) mayWant() int64 {
	lasts := wantTime
	if s.scarce && (s.outpaced || s.unmatched && s.wasOutpaced) {
		// Its own uplink is the limit, so it would fill the window and not the link. This still lets it speed up.
		lasts = min(2*s.depthTime(), lasts)
	}
	return max(int64(s.rate*lasts.Seconds()), firstDepth)
}

// carry counts a copy among the source's wanted ones, and says how much of it to want.
// It goes by the quickest connection to the source's location, of this store or of the site.
func (s *source[T]) carry(size, sitesQuickest int64) int64 {
	rate := max(s.quickest.ever, float64(sitesQuickest)) / s.depthTime().Seconds()
	if rate == 0 {
		return size
	}
	if s.needs >= maxConnections {
		return 0
	}
	needs := float64(size) / (usualSpeed * rate * horizon.Seconds())
	if s.needs += min(needs, copyConnections); needs <= copyConnections {
		return size
	}
	return int64(copyConnections * rate * carryTime.Seconds())
}

// depthTime is how long a connection's depth should last it.
func (s *source[T]) depthTime() time.Duration { return s.depthTimeAt(s.roundTrip) }

func (s *source[T]) depthTimeAt(roundTrip time.Duration) time.Duration {
	return 2*s.unqueued(roundTrip) + slack
}

// unqueued is as much of a round trip as may be the route's own.
func (s *source[T]) unqueued(roundTrip time.Duration) time.Duration {
	return min(roundTrip, max(farRoundTrip, s.quickest.route.least()), maxRoundTrip)
}

// stalled reports whether all the pieces that it owes are on connections that have fallen silent.
// After a cut, TCP may leave those so for as long again.
func (s *source[T]) stalled(now time.Time) bool {
	return !slices.ContainsFunc(s.connections, func(c *Connection[T]) bool {
		return c.bytes > 0 && now.Sub(c.moved) <= silence
	})
}

// measure takes in the bytes that have arrived between two reports.
func (s *source[T]) measure(now time.Time, arrived int64, took time.Duration) {
	if s.inFlight > 0 && took > 0 && (s.waiting || s.stalled(now)) {
		s.rate += (float64(arrived)/took.Seconds() - s.rate) * min(2*took.Seconds()/horizon.Seconds(), 1)
	}
}

// widen gives the source the connections to carry so many more bytes in the seconds that the window lasts. It goes by the quickest connection
// and not by its own, since those of a full link are all slow, and more would make them slower.
func (s *source[T]) widen(bytes, lasts float64) {
	if s.quickest.route.least() > farRoundTrip {
		// That may be a jam, in which even the quickest seems slow. So the source must earn them by what it delivers.
		bytes = min(bytes, float64(s.mayWant()))
	}
	carries := usualSpeed * s.quickest.bytes * lasts / s.depthTime().Seconds()
	s.width += min(bytes/max(carries, firstDepth), copyConnections)
	// One connection may be held to a crawl for seconds after a loss. So all but small copies have a second.
	if len(s.connections) > 0 && bytes > float64(s.connections[0].depth) {
		s.width = max(s.width, 2)
	}
}

// choose picks the connection for the next piece, which may be a new one. It returns nil if all that the source should use are full.
func (s *source[T]) choose(rank Rank) (best *Connection[T]) {
	width := min(max(int(math.Ceil(s.width)), 1), maxConnections)
	// Until one has delivered something, the source may be dead, unless it has ordered the copy itself.
	// The width, too, is a guess until some connection has been measured.
	sure := rank.freesBuffer() && s.quickest.bytes > 0
	if n := len(s.connections); n == 0 || n < width && (sure || s.connections[0].delivered > 0) {
		s.connections = append(s.connections, &Connection[T]{From: s.node, source: s, depth: firstDepth})
		return s.connections[n]
	}
	for _, c := range s.connections[:min(width, len(s.connections))] {
		if c.bytes < c.depth && (best == nil || c.fullness() < best.fullness()) {
			best = c
		}
	}
	return best
}

// A bestDepth is the greatest depth that a connection has lately needed.
type bestDepth struct {
	bytes float64
	// ever is not forgotten with time. A full link slows every connection, and if that let more copies in, it would slow them
	// further. If connections have become slower for good, the window's stretch makes up for it.
	ever float64
	at   time.Time
	// unreported is the greatest since the store's last report.
	unreported int64
	// route gives the round trip that these depths are for. By late answers, a connection would seem too quick.
	route route
}

func (b *bestDepth) see(now time.Time, depth int64) {
	used := min(now.Sub(b.at), time.Second) // an idle hour teaches nothing
	kept := math.Exp2(-used.Seconds() / quickestHalfLife.Seconds())
	b.bytes, b.ever, b.at = max(float64(depth), b.bytes*kept), max(float64(depth), b.ever), now
	b.unreported = max(b.unreported, depth)
}

// A Connection carries pieces from one source, in the order in which they were asked for.
//
// It is asked for only as much as keeps it busy. So a slow one gets fewer of a
// copy's pieces, and a copy that loses its credit is off the link within a few round trips.
type Connection[T any] struct {
	From   *cluster.Node
	source *source[T]

	pieces    []Piece[T] // on their way, the oldest first
	bytes     int64      // of those
	depth     int64      // how many bytes keep it busy
	delivered int64      // ever
	// moved is when it last delivered a piece, or was given one while idle.
	moved time.Time
	pace  pace // since it was last idle
}

func (c *Connection[T]) fullness() float64 { return float64(c.bytes) / float64(c.depth) }

// Oldest is the piece that the connection will bring next.
func (c *Connection[T]) Oldest() Piece[T] { return c.pieces[0] }

// pieceSize is the length in which to ask for bytes, of which at most so many may be in flight.
func (c *Connection[T]) pieceSize(credit int64) int64 {
	size := min(c.depth, credit) / piecesInDepth
	return 1 << (bits.Len64(uint64(min(max(size, minPiece), MaxPiece))) - 1)
}

// learn takes in how quickly the connection worked while a piece was on its way.
func (c *Connection[T]) learn(now time.Time, p Piece[T]) {
	took, enough := max(now.Sub(p.asked), time.Microsecond), c.source.depthTime()
	rate := float64(c.delivered-p.deliveredBefore) / took.Seconds()
	depth := int64(rate * enough.Seconds())
	if took < enough {
		// It came in time, and may only have had few before it. So it lowers the depth by no more than its own bytes.
		depth = max(depth, c.depth-p.expected)
	}
	c.depth = min(max(depth, piecesInDepth*minPiece), maxDepth)
	quickest := c.source.quickest
	proven := c.pace.rate() * c.source.depthTimeAt(quickest.route.least()).Seconds()
	quickest.see(now, min(depth, int64(hope*proven)))
	c.source.rate = max(c.source.rate, rate)
}
