package link

import (
	"cmp"
	"time"
)

const (
	// The window remembers the last few beats. They span two frame periods, so the
	// bursts of live frames keep the link's rate up, and a sag soon brings it down.
	beat  = 250 * time.Millisecond
	beats = 8

	// Nothing is known of a link at first, and bytes that have been asked for cannot be called back. So the window starts small.
	startWindow, minWindow = 4 * usualPiece, usualPiece

	// The link's queue should hold a fifth of a round trip. minTarget keeps that above the noise of a busy machine.
	targetShare = 5
	minTarget   = 10 * time.Millisecond
	// minSamples keeps a request or two that met a lost packet from being taken for a queue.
	minSamples = 4
	// gain is how much of the queue's error is corrected in one step. A change shows only two steps later.
	gain = 0.4

	// These are in turns: a round trip and a report. The window holds between so many turns of the link's rate.
	minTurns, maxTurns = 1.7, 3.6
	// A request is overdue after three times as long as the quickest took, but within these bounds.
	minOverdueTurns, maxOverdueTurns = 3, 8
)

// A window finds out how many bytes should be on their way over the link.
//
// The rate at which bytes arrive cannot tell a full link from slow connections or slow machines.
// The time that a request takes to be answered can, because answers wait in the link's queue.
// So, as in LEDBAT, the window grows while that wait is below a target, and shrinks while it is above.
// As in CoDel, the wait is the least in each round trip, which a burst or one slow machine does not raise.
type window struct {
	bytes     float64
	roundTrip time.Duration
	delay     time.Duration // the link's queue at the last step
	rate      float64       // in bytes a second; the latest that was not zero

	// These describe the present step, which lasts a round trip or more.
	stepBegan time.Time
	queued    time.Duration // the least of the samples
	samples   int
	full      bool
	// idleSteps counts the steps in a row in which the window was full and the link's queue empty.
	idleSteps int

	beats     [beats]beatFigures // the oldest first
	beatBegan time.Time          // of the last
}

type beatFigures struct {
	arrived  int64
	quickest time.Duration // see Report
}

func (w *window) size() int64 { return int64(cmp.Or(w.bytes, startWindow)) }

func (w *window) turn() time.Duration { return w.roundTrip + ReportEvery }

// least is the shorter of two durations, of which 0 is unknown.
func least(a, b time.Duration) time.Duration { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// observe takes in a report, and whether the stores together wanted the whole window.
func (w *window) observe(now time.Time, r Report, full bool) {
	w.bytes = cmp.Or(w.bytes, float64(r.Window))
	w.count(now, r)
	w.roundTrip = least(w.roundTrip, r.RoundTrip)
	if r.Queued != nil {
		w.sample(*r.Queued)
	}
	w.full = w.full || full
	if now.Sub(w.stepBegan) >= max(w.roundTrip, ReportEvery) && w.samples >= minSamples {
		w.step(w.queued)
		w.stepBegan, w.samples, w.full = now, 0, false
	}
}

func (w *window) sample(queued time.Duration) {
	if w.samples == 0 || queued < w.queued {
		w.queued = queued
	}
	w.samples++
}

// step resizes the window, given the link's queue.
func (w *window) step(queued time.Duration) {
	target := max(w.roundTrip/targetShare, minTarget)
	// The window is about a turn and a round trip of the link's time.
	change := gain * max(target-queued, -2*target).Seconds() / (w.turn() + w.roundTrip).Seconds()
	if change > 0 && !w.full {
		change = 0
	}
	// An empty queue does not say how far off the window is, so it grows ever faster.
	w.idleSteps++
	if !w.full || queued > target/4 {
		w.idleSteps = 0
	}
	before := float64(w.size())
	size := before * (1 + min(change*float64(max(w.idleSteps, 1)), 0.5))

	// The rate bounds it both ways. Other traffic, or busy machines, may keep the delay long whatever we do, and a link that
	// queues each connection apart, or drops packets, shows none. One step after a pause knows little of the rate.
	rate := w.bestRate(beats)
	w.rate = cmp.Or(rate, w.rate)
	size = min(size, max(maxTurns*rate*w.turn().Seconds(), before*0.8))
	w.bytes = max(size, minTurns*w.bestRate(2)*w.turn().Seconds(), minWindow)
	w.delay = queued
}

// bestRate is the highest rate, in bytes a second, as of any of the last few beats. Pieces that
// share a link fairly all arrive together, so a rate is taken over no less time than a piece took.
func (w *window) bestRate(last int) (best float64) {
	for i := beats - last; i < beats; i++ {
		span := int(w.beats[i].quickest/beat) + 1
		var arrived int64
		for _, b := range w.beats[max(i+1-span, 0) : i+1] {
			arrived += b.arrived
		}
		best = max(best, float64(arrived)/(float64(span)*beat.Seconds()))
	}
	return best
}

func (w *window) count(now time.Time, r Report) {
	if now.Sub(w.beatBegan) > beats*beat {
		clear(w.beats[:])
		w.beatBegan = now
	}
	for ; now.Sub(w.beatBegan) >= beat; w.beatBegan = w.beatBegan.Add(beat) {
		copy(w.beats[:], w.beats[1:])
		w.beats[beats-1] = beatFigures{}
	}
	last := &w.beats[beats-1]
	last.arrived += r.Arrived
	last.quickest = least(last.quickest, r.Quickest)
}

// overdueAfter is the age at which a request is no longer taken to be on the link. A full link slows all requests
// alike. One that takes far longer than others is waiting at a slow or dead machine, or for a lost packet.
func (w *window) overdueAfter() time.Duration {
	var quickest time.Duration
	for _, b := range w.beats {
		quickest = least(quickest, b.quickest)
	}
	// On a very slow link, even the smallest window takes a while. And in a long queue, requests are late but still on the link.
	smallest := time.Duration(float64(minWindow) / max(w.rate, minWindow) * float64(time.Second))
	return max(least(3*quickest, maxOverdueTurns*w.turn()), minOverdueTurns*w.turn()) + smallest + 2*w.delay
}
