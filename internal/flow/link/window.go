package link

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

const (
	// horizon is the most of the link's time that the window holds, and so about how long a copy takes once the link is full.
	// It must be longer than a frame takes on an idle link. It is shorter than a frame's period, so live frames do not pile up.
	horizon = 600 * time.Millisecond

	// Nothing is known of a link at first, and bytes that have been asked for cannot be called back. So the window starts small.
	startWindow, minWindow = 256 * frame.KiB, 32 * frame.KiB

	// The link's rate is measured in beats. The best is forgotten by half in each rateHalfLife for which copies were waiting.
	beat, rateHalfLife = 200 * time.Millisecond, 2 * time.Second

	// A link on which nothing arrives for so long is idle or cut.
	silence = time.Second

	// A probe makes the window probeGain times as large, which is more than any one machine can want, until probeBeats have brought
	// no more. There is one at the start, and one after each roundBeats in which one machine had most of the bytes: it may just be slow.
	probeGain, probeBeats, roundBeats = 8, 2, 16
	// A probe lets old copies take the link from new ones. So if that machine still has most of the bytes, the next waits for restRounds.
	restRounds = 8
)

// A window finds out how many bytes of copies should be crossing the link at once.
//
// It is a horizon of the best rate at which bytes have lately arrived, as in BBR. Until the link is full, each beat brings more than the
// last, and the window grows with it. Once more copies bring no more, it stays. That needs no sign of a queue, which a fast switch, a policer
// or a fair-queueing router does not give. Where the link's queue does show as delay, a queueLimit keeps the window smaller.
type window struct {
	// best and latest are in bytes a second. They change only while copies are waiting, so they are still known after an idle hour.
	best, latest float64
	queue        queueLimit
	full         bool // the stores together want all of it

	// heard is when bytes last arrived, and resumed when they last did so after a silence.
	heard, resumed time.Time

	beatBegan time.Time
	arrived   int64 // in this beat
	// probed counts the beats since the window last had a reason to probe.
	probed  int
	stretch stretch

	beats     int
	rest      int              // the rounds to pass before the next probe
	byMachine map[string]int64 // the bytes that each has sent or received in this round
	inRound   int64
	alone     bool // one machine had all of its first beat
}

// ceiling is the window's size with no queueLimit and no probe.
func (w *window) ceiling() float64 {
	// A window that lasted less than a round trip would bring less than the rate that it was made from.
	lasts := max(horizon, 2*min(w.queue.longestRoute(), maxRoundTrip))
	return w.best * lasts.Seconds() * w.stretch.factor()
}

func (w *window) size() int64 {
	size := cmp.Or(w.ceiling(), startWindow)
	if w.queue.bytes > 0 {
		size = min(size, w.queue.bytes)
	} else if w.best > 0 && w.probed < probeBeats {
		size *= probeGain / w.stretch.factor()
	}
	return max(int64(size), minWindow)
}

// count takes in the bytes that a store has had from each source. Unless copies were waiting, their rate tells of the detector and not of the link.
func (w *window) count(now time.Time, store string, arrived map[string]int64, waiting bool) {
	if w.byMachine == nil {
		w.byMachine = map[string]int64{}
	}
	for source, bytes := range arrived {
		if now.Sub(w.heard) > silence {
			w.resumed = now
			w.stretch.rest() // a trial would begin all the frames that have waited at once, and the oldest would crawl
		}
		w.heard = now
		w.byMachine[source] += bytes
		w.byMachine[store] += bytes
		w.arrived, w.inRound = w.arrived+bytes, w.inRound+bytes
	}
	if took := now.Sub(w.beatBegan); waiting && !w.beatBegan.IsZero() {
		if took < beat || w.arrived == 0 {
			return
		}
		w.endBeat(took)
	}
	w.beatBegan, w.arrived = now, 0
}

func (w *window) endBeat(took time.Duration) {
	w.latest = float64(w.arrived) / took.Seconds()
	if w.probed++; w.probed <= probeBeats && w.latest > 1.25*w.best {
		w.probed = 0
	}
	w.stretch.see(w.latest, w.best, w.full && w.probed > probeBeats, w.queue.bytes > 0)
	// A long silence is one piece of news, however long it was.
	w.best = max(w.latest, w.best*math.Exp2(-min(took.Seconds()/rateHalfLife.Seconds(), 1)))

	switch w.beats++; w.beats % roundBeats {
	case 0:
		w.endRound()
	case 1: // a machine that joins a probe later has no time to show its rate
		w.alone = w.mostOfOneMachine() == w.inRound
	}
}

func (w *window) mostOfOneMachine() int64 {
	return slices.Max(slices.Collect(maps.Values(w.byMachine)))
}

func (w *window) endRound() {
	lastProbeFoundNobody := w.rest == restRounds && w.alone
	switch {
	case w.mostOfOneMachine() <= w.inRound*3/4:
		w.rest = 0
	case w.rest == 0 || lastProbeFoundNobody:
		w.probed, w.rest = 0, restRounds
	default:
		w.rest--
	}
	w.byMachine, w.inRound = nil, 0
}
