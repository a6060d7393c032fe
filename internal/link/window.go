package link

import (
	"cmp"
	"math"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

const (
	// horizon is the most of the link's time that the window holds, and so how long a copy takes once the link is full. It must be
	// longer than a frame takes on an idle link. It is shorter than a frame's period, so live frames do not pile up.
	horizon = 600 * time.Millisecond

	// Nothing is known of a link at first, and bytes that have been asked for cannot be called back. So the window starts small.
	startWindow, minWindow = 256 * frame.KiB, 32 * frame.KiB

	// The link's rate is measured in beats. The best is forgotten by half in each rateHalfLife for which copies were waiting.
	beat, rateHalfLife = 200 * time.Millisecond, 2 * time.Second

	// For probeBeats in every probeEvery, the window may be probeGain times as large. That is more than any
	// one source can claim, so others get a turn, and a slow machine is not taken for a slow link.
	probeBeats, probeEvery, probeGain = 2, 32, 6

	// The link's queue should hold a fifth of a round trip. minTarget keeps that above the noise of a busy machine.
	targetShare, minTarget = 5, 10 * time.Millisecond
	// minSamples keeps a request or two that met a lost packet from being taken for a queue.
	minSamples = 3
	// gain is how much of the queue's error is corrected in one step. A change shows only two steps later.
	gain = 0.2
	// A delay that outlasts routeMemory, however the window shrinks, is no queue of ours: the route has grown longer.
	routeMemory = 20 * time.Second
)

// A window finds out how many bytes of copies should be crossing the link at once. It is the smaller of two answers.
//
// The first is a horizon of the best rate at which bytes have lately arrived, as in BBR. Until the link is full, each beat brings
// more than the last, and the window grows with it. Once more copies bring no more, it stays. That works on any link.
//
// The second is only for a link whose queue shows as delay. As in LEDBAT, it grows while that delay is below a target, and shrinks while it is
// above. Fewer copies then cross at once, each sooner. As in CoDel, the delay is the least in each step, which a burst or one slow machine does not raise.
type window struct {
	// rate is in bytes a second. It falls only while copies are waiting, so it is still known after an idle hour.
	rate      float64
	latest    float64 // in the last beat
	beats     int
	beatBegan time.Time
	arrived   int64

	// forQueue is the second answer, or 0 while there is none.
	forQueue float64
	routes   map[string]*route // by where they lead
	step     step
	// idleSteps counts the steps in a row in which the window was full and the link's queue empty.
	idleSteps int
	inFlight  int64
	queued    time.Duration // at the last step
	steady    struct {
		queued time.Duration
		size   int64
	}
}

// A step is what has been seen since the second answer last changed. It lasts a round trip or more.
type step struct {
	began     time.Time
	samples   int
	queued    time.Duration // the least of the samples
	roundTrip time.Duration // of the longest route
	full      bool          // the stores together wanted the whole window
}

// A route remembers the least round trip to one place, in each half of routeMemory.
type route struct {
	earlier, latest time.Duration
	since           time.Time
}

// least takes in a round trip, and gives the least that is remembered.
func (r *route) least(now time.Time, took time.Duration) time.Duration {
	if now.Sub(r.since) > time.Duration(knob("MEM", routeMemory.Seconds())*float64(time.Second))/2 {
		*r = route{earlier: cmp.Or(r.latest, took), latest: took, since: now}
	}
	r.latest = min(r.latest, took)
	return min(r.earlier, r.latest)
}

func (w *window) size() int64 { return int64(min(w.forRate(), cmp.Or(w.forQueue, math.Inf(1)))) }

func (w *window) forRate() float64 {
	size := max(cmp.Or(w.rate*knob("T", horizon.Seconds()), startWindow), minWindow)
	if w.beats < probeBeats && w.rate > 0 {
		size *= probeGain
	}
	return size
}

// count takes in bytes that have arrived. Unless copies were waiting, their rate tells of the detector and not of the link.
func (w *window) count(now time.Time, bytes int64, waiting bool) {
	w.arrived += bytes
	if took := now.Sub(w.beatBegan); waiting && !w.beatBegan.IsZero() {
		if took < beat || w.arrived == 0 {
			return
		}
		// A long silence is one piece of news, however long it was.
		rate := float64(w.arrived) / took.Seconds()
		if w.beats++; w.beats <= probeBeats && rate > 1.25*w.rate || w.beats == int(knob("EVERY", probeEvery)) {
			w.beats = 0
		}
		w.latest = rate
		w.rate = max(rate, w.rate*math.Exp2(-min(took.Seconds()/rateHalfLife.Seconds(), 1)))
	}
	w.beatBegan, w.arrived = now, 0
}

// sample takes in how long something took to go to a place and back.
func (w *window) sample(now time.Time, to string, took time.Duration) {
	if w.routes == nil {
		w.routes = map[string]*route{}
	}
	w.routes[to] = cmp.Or(w.routes[to], &route{})
	s, least := &w.step, w.routes[to].least(now, took)
	if s.samples == 0 || took-least < s.queued {
		s.queued = took - least
	}
	s.samples, s.roundTrip = s.samples+1, max(s.roundTrip, least)
	if now.Sub(s.began) >= max(s.roundTrip, ReportEvery) && s.samples >= minSamples && knob("DELAY", 1) > 0 {
		w.followQueue(*s)
		w.step = step{began: now}
	}
}

// followQueue ends a step.
func (w *window) followQueue(s step) {
	target, turn := time.Duration(knob("TARGET", 1.5)*float64(max(s.roundTrip/targetShare, minTarget))), s.roundTrip+ReportEvery
	// The window is about a turn and a round trip of the link's time.
	change := knob("GAIN", gain) * (target - s.queued).Seconds() / (turn + s.roundTrip).Seconds()
	// An empty queue does not say how far off the window is, so it grows ever faster.
	if w.idleSteps++; !s.full || s.queued > target/4 {
		w.idleSteps = 0
	}
	if drift := s.queued - w.steady.queued; change > 0 || drift.Abs() > s.queued/8 {
		w.steady.queued, w.steady.size = s.queued, w.inFlight
	} else if s.full && w.inFlight < w.steady.size/2 {
		// Our own queue would have shrunk with the window. So the route has grown longer, or the delay is others' doing.
		w.routes, w.forQueue, w.steady.queued = nil, 0, 0
		return
	}
	draining := s.queued < w.queued*9/10
	if w.queued = s.queued; change > 0 && (!s.full || w.forQueue == 0) || change < 0 && draining {
		return
	}
	change = min(max(change*float64(max(w.idleSteps, 1)), -knob("SHRINK", 0.3)), 0.25)
	// Other traffic, or busy machines, may keep the delay long whatever we do. With less than a turn of its rate, the link would idle.
	w.forQueue = max(min(float64(w.size()), w.rate*horizon.Seconds())*(1+change), knob("FLOOR", 1)*w.latest*turn.Seconds(), minWindow)
	if w.forQueue > w.rate*horizon.Seconds() && change > 0 {
		w.forQueue = 0
	}
}
