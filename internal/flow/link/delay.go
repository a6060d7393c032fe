package link

import (
	"cmp"
	"time"
)

const (
	// The link's queue should hold a fifth of a round trip. minTarget keeps that above the noise of a busy machine.
	targetShare, minTarget = 5, 10 * time.Millisecond
	// While the site is repaying a debt, the queue may be owingFactor times as long. New frames take a little longer, and the link never idles.
	owingFactor = 2
	// minSamples keeps a request or two that met a lost packet from being taken for a queue.
	minSamples = 3
	// gain is how much of the queue's error is corrected in one step. It is small, since a change shows only some steps later.
	gain, maxShrink, maxGrowth = 0.2, 0.3, 0.25
	// routeMemory is for how long a least round trip counts as that of an empty queue.
	routeMemory = 20 * time.Second
)

// A queueLimit keeps a window down to what fills the link, if the link's queue shows as delay. Fewer copies then cross at once,
// each sooner, and the keepers' messages do not wait behind them.
//
// As in LEDBAT, the limit grows while that delay is below a target, and shrinks while it is above. As in
// CoDel, the delay is the least in each step, which a burst or one slow machine does not raise.
type queueLimit struct {
	bytes  float64 // 0 while there is no limit
	routes map[string]*route
	step   step
	// steady is the first of the latest steps that all had the same delay, above the target.
	steady step
	// idleSteps counts the steps in a row in which the window was full and the link's queue empty.
	idleSteps int
}

// A step is what has been seen since the limit last changed. It lasts a round trip through the queue, or more.
type step struct {
	began     time.Time
	samples   int
	queued    time.Duration // the least of the samples
	roundTrip time.Duration // of the longest route
	full      bool          // the stores together wanted the whole window
	owing     bool          // one of them wanted an older copy
	inFlight  int64         // at its end
}

// A route remembers the least round trip to one place, in each half of its memory.
type route struct {
	earlier, latest time.Duration
	since           time.Time
}

func (r *route) see(now time.Time, took, memory time.Duration) {
	if now.Sub(r.since) > memory/2 {
		*r = route{earlier: cmp.Or(r.latest, took), latest: took, since: now}
	}
	r.latest = min(r.latest, took)
}

func (r *route) least() time.Duration { return min(r.earlier, r.latest) }

// longestRoute is the least round trip to the furthest place.
func (l *queueLimit) longestRoute() (longest time.Duration) {
	for _, r := range l.routes {
		longest = max(longest, r.least())
	}
	return longest
}

// A ping is what calls to one keeper of the other site have shown. A queue on their way out says nothing of the link's
// way in, so only the way back is timed. The two clocks' difference is in all those times alike, and drops out.
type ping struct {
	keeper          string
	roundTrip, back route
}

// see takes in a call, and returns its round trip as if nothing had delayed it on its way out.
func (p *ping) see(now time.Time, keeper string, took, back time.Duration) time.Duration {
	if keeper != p.keeper {
		*p = ping{keeper: keeper}
	}
	p.roundTrip.see(now, took, routeMemory)
	p.back.see(now, back, routeMemory)
	return min(p.roundTrip.least()+back-p.back.least(), took) // it is more only if a clock has been set
}

// sample takes in how long something took to go to a place and back. Each place has a route of its own, since one may be far nearer than another.
func (w *window) sample(now time.Time, place string, took time.Duration) {
	// What has waited out a cut tells nothing of the route or its queue.
	if took > silence && (now.Sub(w.heard) > silence || now.Add(-took).Before(w.resumed)) {
		return
	}
	l := &w.queue
	if l.routes == nil {
		l.routes = map[string]*route{}
	}
	l.routes[place] = cmp.Or(l.routes[place], &route{})
	l.routes[place].see(now, took, routeMemory)
	s, least := &l.step, l.routes[place].least()
	if s.samples == 0 || took-least < s.queued {
		s.queued = took - least
	}
	s.samples, s.roundTrip = s.samples+1, max(s.roundTrip, least)
	if now.Sub(s.began) >= max(s.roundTrip+s.queued, ReportEvery) && s.samples >= minSamples {
		l.adjust(*s, w.ceiling(), w.latest)
		l.step = step{began: now, inFlight: s.inFlight}
	}
}

// adjust ends a step. The ceiling is what the window would be without the limit, and the rate is the link's latest.
func (l *queueLimit) adjust(s step, ceiling, rate float64) {
	target, turn := max(s.roundTrip/targetShare, minTarget), s.roundTrip+ReportEvery
	if s.owing {
		target *= owingFactor
	}
	// The window is about a turn and a round trip of the link's time.
	change := gain * (target - s.queued).Seconds() / (turn + s.roundTrip).Seconds()
	if l.idleSteps++; !s.full || s.queued > target/4 {
		l.idleSteps = 0
	}
	if s.queued <= target || (s.queued-l.steady.queued).Abs() > s.queued/8 {
		l.steady = s
	}
	switch {
	case s.queued <= target && s.full:
		// An empty queue does not say how far off the limit is, so it grows ever faster.
		if l.bytes *= 1 + min(change*float64(max(l.idleSteps, 1)), maxGrowth); l.bytes > ceiling {
			l.bytes = 0
		}
	case s.full && s.inFlight < l.steady.inFlight/2:
		// Our own queue would have shrunk with the bytes in flight. So the route has grown longer, or the delay is others' doing.
		*l = queueLimit{}
	case s.queued > target:
		// With less than a turn of its rate, the link would idle whatever the delay says.
		l.bytes = max(min(cmp.Or(l.bytes, ceiling), ceiling)*(1+max(change, -maxShrink)), rate*turn.Seconds(), minWindow)
	}
}
