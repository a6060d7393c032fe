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
// whatever makes it so. Once others are idle, that machine keeps as many fetches as it has lately finished. The rest
// move to the frames' next homes, or to another source, and it gets no new ones for a while.
// See journal/slow-stores.md.
const (
	// finishesKept is how many of the latest fetches show the site's pace, and its place in the link's order.
	finishesKept = 32
	// reviewEvery spaces the looks at all fetches under way.
	reviewEvery = 250 * time.Millisecond
	// longestAvoidance bounds how long a machine that finishes nothing is left alone.
	longestAvoidance = time.Minute
)

// A flight is a fetch from the other site's store.
type flight struct {
	key      frame.Key
	place    link.Place
	to, from *cluster.Node
	sent     time.Time
	passed   time.Time // when it was first seen to be overtaken
	ended    time.Time // when it ended, or was called off
}

// laggards finds the machines that fall behind in a site's fetches.
type laggards struct {
	flights  []*flight // in the order in which they were sent; some have ended
	finished []*flight // the latest that succeeded
	since    time.Time // when the time began in which those ended
	reviewed time.Time
	machines map[*cluster.Node]*record
}

// A record is what the fetches have shown of a store, of this site as a target or of the other as a source.
type record struct {
	finishes []time.Time // the latest finishesKept
	keptUp   time.Time   // when it last finished one that was not overtaken
	avoided  backoff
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
		l.finished, l.since = nil, now
	}
	key := r.Series.At(r.Frames[0].From)
	f := &flight{key: key, place: link.PlaceOf(r.Rank(), key, r.Size), to: r.To, from: r.From, sent: now}
	l.flights = append(l.flights, f)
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
	for _, m := range []*record{l.of(f.to), l.of(f.from)} {
		m.finishes = append(m.finishes[max(len(m.finishes)+1-finishesKept, 0):], now)
		if f.passed.IsZero() {
			m.keptUp = now
		}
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

// halfAreIdle reports whether half of the targets, or half of the sources, have no fetch left. Until then a move gains
// nothing, since the link has work enough. It may cost, since a fetch that has begun is finished, and so crosses twice.
func (l *laggards) halfAreIdle() bool {
	busy := map[*cluster.Node]bool{}
	for _, f := range l.flights {
		busy[f.to], busy[f.from] = true, true
	}
	idleOverBusy := map[string]int{} // by site
	for n := range busy {
		idleOverBusy[n.Location]--
	}
	for n := range l.machines { // it has every machine that has finished a fetch
		if !busy[n] {
			idleOverBusy[n.Location]++
		}
	}
	return slices.Max(slices.Collect(maps.Values(idleOverBusy))) >= 0
}

func byPlace(a, b *flight) int { return a.place.Compare(b.place) }

// findSlow avoids the machines that have just proved slow, and says how many fetches each may keep.
func (l *laggards) findSlow(now time.Time, stores float64) map[*cluster.Node]int {
	// The median, since each store's oldest fetch may cross out of its order; see link.Output.
	front := slices.SortedFunc(slices.Values(l.finished), byPlace)[len(l.finished)/2]
	middle, last := l.finished[len(l.finished)/2], l.finished[len(l.finished)-1]
	secondsForAByte := l.pace(stores)
	// Nothing comes after the last few fetches, and nothing is left for them to wait behind.
	lastFew := float64(len(l.flights)) <= stores

	keep, othersIdle := map[*cluster.Node]int{}, l.halfAreIdle()
	for _, f := range l.flights {
		overtaken := f.sent.Before(middle.ended) && byPlace(f, front) < 0 || lastFew && f.sent.Before(last.ended)
		if overtaken && f.passed.IsZero() {
			f.passed = now
		}
		// In this time, a store at the site's pace would have done it twice.
		patience := max(timing.FrameLate, time.Duration(2*secondsForAByte*float64(f.place.Size)*float64(time.Second)))
		if !othersIdle || f.passed.IsZero() || now.Sub(f.passed) < patience {
			continue
		}
		suspects := []*cluster.Node{f.from, f.to}
		if l.avoids(f.sent, f.from) { // it had to come from there
			suspects = suspects[:1]
		}
		for _, n := range suspects {
			if m := l.of(n); m.keptUp.Before(f.passed) && now.Sub(m.struck()) >= patience {
				keep[n] = m.strike(now, 2*patience)
			}
		}
	}
	return keep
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
