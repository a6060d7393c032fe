package link

import (
	"math"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// A copy from a buffer may crawl because of the link, the store or the buffer's own uplink. A full link or store slows
// all connections alike. So if those from the other site are much quicker, it is the uplink, and the buffer is
// outpaced. See journal/a-short-uplink.md.
const (
	// outpacedBy is how many times quicker they must be.
	outpacedBy = 2
	// paceLife is for how long a source's pace counts after it was last measured.
	paceLife = 2 * time.Second
)

// A pace is the bytes that connections have delivered, and the seconds for which they were busy with them.
// Both fade in a horizon. A busy machine reads many pieces at once, but the wait before them counts too.
type pace struct{ bytes, seconds float64 }

func (p *pace) add(bytes int64, took time.Duration) {
	kept := math.Exp(-took.Seconds() / horizon.Seconds())
	p.bytes, p.seconds = p.bytes*kept+float64(bytes), p.seconds*kept+max(took, time.Microsecond).Seconds()
}

func (p *pace) rate() float64 { return p.bytes / max(p.seconds, time.Microsecond.Seconds()) }

// timePiece adds a piece that has just arrived to the source's pace.
// One that came well in time had too few before it to fill its connection, and so can only raise the pace.
func (s *source[T]) timePiece(now time.Time, p Piece[T], bytes int64) {
	took := now.Sub(p.On.moved)
	if now.Sub(p.asked) < s.depthTime()*2/3 && float64(bytes) < s.pace.rate()*took.Seconds() {
		return
	}
	if now.Sub(s.paced) >= paceLife {
		s.pace = pace{}
	}
	s.pace.add(bytes, took)
	s.paced = now
}

// comparePaces finds the sources that are outpaced.
func (q *Queue[T]) comparePaces(now time.Time) {
	var best float64
	for _, s := range q.sources {
		if s.node.Role == cluster.Store && now.Sub(s.paced) < paceLife {
			best = max(best, s.pace.rate())
		}
	}
	for _, s := range q.sources {
		s.outpaced, s.unmatched = outpacedBy*s.pace.rate() < best, best == 0
		s.wasOutpaced = s.wasOutpaced || s.outpaced
	}
}

// SetScarce says whether a buffer is late, and is sparing its uplink.
func (q *Queue[T]) SetScarce(buffer *cluster.Node, scarce bool) { q.sourceOf(buffer).scarce = scarce }

// Outpaced reports whether it seems to be a buffer's own uplink that slows its copies. With nothing to compare
// them with, it does. Copies from the other site then come, and show whether that is true.
func (q *Queue[T]) Outpaced(buffer *cluster.Node) bool {
	s := q.byNode[buffer]
	return s != nil && (s.outpaced || s.unmatched)
}
