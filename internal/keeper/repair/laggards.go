package repair

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// The link serves all of a site's fetches in one order. So they end in about that order, however short the link is,
// unless a machine at one end is slow. A fetch that later ones have long overtaken therefore shows a slow machine,
// whatever makes it so. Once the link has room, that machine keeps as many fetches as it has lately finished. The rest
// move to the frames' next homes, or to another source, and it gets no new ones for a while.
// See journal/slow-stores.md.
const (
	// finishesKept is how many of the latest fetches show the site's pace, and its place in the link's order.
	finishesKept = 32
	// reviewEvery spaces the looks at all fetches under way.
	reviewEvery = 250 * time.Millisecond
	// longestAvoidance bounds how long a machine that finishes nothing is left alone.
	longestAvoidance = time.Minute
	// carriedFor is about how long the bytes that a machine has carried count toward its speed.
	carriedFor = time.Minute
	// clearedBy is how many times sooner one end of a fetch must be done for the other to take all the blame.
	clearedBy = 2
)

// A flight is a fetch from the other site's store.
type flight struct {
	key      frame.Key
	place    link.Place
	to, from *cluster.Node
	sent     time.Time
	passed   time.Time // when it was first seen to be overtaken
	ended    time.Time // when it ended, or was called off
	// onlySource says that its source was known to be slow, and was chosen for want of another.
	onlySource bool
}

// laggards finds the machines that fall behind in a site's fetches.
type laggards struct {
	flights  []*flight // in the order in which they were sent; some have ended
	finished []*flight // the latest that succeeded
	since    time.Time // when the time began in which those ended
	carried  fading    // the bytes of all that have ended since began, when none was last under way
	began    time.Time
	reviewed time.Time
	machines map[*cluster.Node]*record
}

// A record is what the fetches have shown of a store, of this site as a target or of the other as a source.
type record struct {
	finishes []time.Time // the latest finishesKept
	carried  fading      // their bytes, and those of the ones before
	avoided  backoff
}

// A fading sum forgets in about carriedFor.
type fading struct {
	sum  float64
	asOf time.Time
}

func (f *fading) add(now time.Time, bytes int64) { f.sum, f.asOf = f.at(now)+float64(bytes), now }

func (f *fading) at(now time.Time) float64 {
	return f.sum * math.Exp(-now.Sub(f.asOf).Seconds()/carriedFor.Seconds())
}

func (l *laggards) of(n *cluster.Node) *record {
	if l.machines[n] == nil {
		l.machines[n] = &record{}
	}
	return l.machines[n]
}

// avoids reports whether a store should get no new work that another can do.
func (l *laggards) avoids(now time.Time, n *cluster.Node) bool {
	return l.machines[n] != nil && now.Before(l.machines[n].avoided.until)
}

// begin follows a fetch.
func (l *laggards) begin(now time.Time, r Request) *flight {
	if len(l.flights) == 0 {
		l.finished, l.since, l.began, l.carried = nil, now, now, fading{}
	}
	key := r.Series.At(r.Frames[0].From)
	f := &flight{key: key, place: link.PlaceOf(r.Rank(), key, r.Size), to: r.To, from: r.From, sent: now}
	l.flights, f.onlySource = append(l.flights, f), l.avoids(now, r.From)
	return f
}

// end is told of a fetch's end. One that was called off has ended before.
func (l *laggards) end(now time.Time, f *flight, succeeded bool) {
	calledOff := !f.ended.IsZero()
	if f.ended = now; calledOff || !succeeded {
		return
	}
	if l.finished = append(l.finished, f); len(l.finished) > finishesKept {
		l.since, l.finished = l.finished[0].ended, l.finished[1:]
	}
	l.carried.add(now, f.place.Size)
	for _, m := range []*record{l.of(f.to), l.of(f.from)} {
		m.finishes = append(m.finishes[max(len(m.finishes)+1-finishesKept, 0):], now)
		m.carried.add(now, f.place.Size)
	}
}

// review returns the frames whose fetches should be called off. stores is this keeper's part of the site's stores, and
// hasOtherSource reports whether a fetch could come from a store that is not avoided.
func (l *laggards) review(now time.Time, stores float64, hasOtherSource func(*flight) bool) (moved []frame.Key) {
	if now.Sub(l.reviewed) < reviewEvery {
		return nil
	}
	l.reviewed = now
	l.flights = slices.DeleteFunc(l.flights, func(f *flight) bool { return !f.ended.IsZero() })
	if len(l.finished) == 0 {
		return nil
	}
	keep := l.findSlow(now, stores)
	if len(keep) == 0 {
		return nil
	}
	inOrder := slices.SortedStableFunc(slices.Values(l.flights), byPlace)
	for _, f := range inOrder {
		surplus := func(n *cluster.Node) bool {
			left, slow := keep[n]
			if left > 0 {
				keep[n]--
			}
			return slow && left == 0
		}
		if surplus(f.to) || surplus(f.from) && hasOtherSource(f) {
			f.ended, moved = now, append(moved, f.key)
		}
	}
	return moved
}

// waiting is the bytes of each machine's fetches that have had to wait.
func (l *laggards) waiting(now time.Time) map[*cluster.Node]float64 {
	bytes := map[*cluster.Node]float64{}
	for _, f := range l.flights {
		if now.Sub(f.sent) >= patience {
			bytes[f.to] += float64(f.place.Size)
			bytes[f.from] += float64(f.place.Size)
		}
	}
	return bytes
}

// linkHasRoom reports whether nothing waits at the targets, or at the sources, that have lately carried half of all
// bytes. On a full link fetches wait everywhere, and a move gains nothing. It may cost, since a fetch that has begun is
// finished, and so crosses twice.
func (l *laggards) linkHasRoom(now time.Time, waiting map[*cluster.Node]float64) bool {
	idleOverBusy := map[string]int64{} // by site
	for n, m := range l.machines {
		if _, busy := waiting[n]; busy {
			idleOverBusy[n.Location] -= int64(m.carried.at(now))
		} else {
			idleOverBusy[n.Location] += int64(m.carried.at(now))
		}
	}
	return slices.Max(slices.Collect(maps.Values(idleOverBusy))) >= 0
}

// toBlame is the ends of a fetch that may be holding it up. One is cleared if, at the speed that it has shown, it
// would be done with all that waits for it much sooner than the other.
func (l *laggards) toBlame(now time.Time, f *flight, waiting map[*cluster.Node]float64) []*cluster.Node {
	needs := func(n *cluster.Node) float64 { return waiting[n] / max(l.of(n).carried.at(now), 1) }
	switch to, from := needs(f.to), needs(f.from); {
	case to > clearedBy*from:
		return []*cluster.Node{f.to}
	case from > clearedBy*to || f.onlySource:
		return []*cluster.Node{f.from}
	}
	return []*cluster.Node{f.from, f.to}
}

func byPlace(a, b *flight) int { return a.place.Compare(b.place) }

// findSlow avoids the machines that have just proved slow, and says how many fetches each may keep.
func (l *laggards) findSlow(now time.Time, stores float64) map[*cluster.Node]int {
	// The median, since each store's oldest fetch may cross out of its order; see link.Output.
	front := slices.SortedFunc(slices.Values(l.finished), byPlace)[len(l.finished)/2]
	middle, last := l.finished[len(l.finished)/2], l.finished[len(l.finished)-1]
	secondsForAByte := l.pace(stores)
	keep, waiting := map[*cluster.Node]int{}, l.waiting(now)
	hasRoom := l.linkHasRoom(now, waiting)
	// Nothing comes after the last fetches, and nothing is left for them to wait behind. Many may be left, if a few
	// stores had more than their share.
	theLast := float64(len(l.flights)) <= stores || hasRoom && l.hasSlackened(now)
	for _, f := range l.flights {
		overtaken := f.sent.Before(middle.ended) && byPlace(f, front) < 0 || theLast && f.sent.Before(last.ended)
		if overtaken && f.passed.IsZero() {
			f.passed = now
		}
		// In this time, a store at the site's pace would have done it twice.
		patience := max(timing.FrameLate, time.Duration(2*secondsForAByte*float64(f.place.Size)*float64(time.Second)))
		if !hasRoom || f.passed.IsZero() || now.Sub(f.passed) < patience {
			continue
		}
		for _, n := range l.toBlame(now, f, waiting) {
			if m := l.of(n); now.Sub(m.struck()) >= patience {
				keep[n] = m.strike(now, 2*patience)
			}
		}
	}
	return keep
}

// hasSlackened reports whether the latest fetches have come at under half of the site's usual rate.
func (l *laggards) hasSlackened(now time.Time) bool {
	var latest float64
	for _, f := range l.finished {
		latest += float64(f.place.Size)
	}
	lasted := carriedFor.Seconds() * (1 - math.Exp(-now.Sub(l.began).Seconds()/carriedFor.Seconds()))
	return 2*latest*lasted < l.carried.at(now)*now.Sub(l.since).Seconds()
}

// pace is a usual store's seconds for a byte. A busy site's rate shows that, and so does a fetch that did not wait.
func (l *laggards) pace(stores float64) float64 {
	bytes, quickest := int64(0), math.Inf(1)
	for _, f := range l.finished {
		bytes += f.place.Size
		quickest = min(quickest, f.ended.Sub(f.sent).Seconds()/float64(max(f.place.Size, 1)))
	}
	took := l.finished[len(l.finished)-1].ended.Sub(l.since)
	return min(took.Seconds()*stores/float64(max(bytes, 1)), quickest)
}

func (m *record) struck() time.Time { return m.avoided.until.Add(-m.avoided.pause) }

// strike avoids a machine for a while, and says how many fetches it should finish in that time.
func (m *record) strike(now time.Time, while time.Duration) (finishes int) {
	for _, at := range m.finishes {
		if now.Sub(at) < while {
			finishes++
		}
	}
	if again := now.Before(m.avoided.until.Add(longestAvoidance)); again && finishes == 0 {
		while = max(while, min(2*m.avoided.pause, longestAvoidance))
	}
	m.avoided = backoff{until: now.Add(while), pause: while}
	return finishes
}
