package sim

import (
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A cluster can stay overloaded without refusing a frame: each new frame is held at one site, and none is saved.
// So with Setup.RecoversIn, extra copies must stop after the last fault, and the debt must fall.

// outlasts begins the violations of this file.
const outlasts = "the overload outlasts its cause: "

// debtFallsIn is the time over which the debt must fall.
const debtFallsIn = 30 * time.Second

// noteExtra hears of every extra copy of a frame.
func (w *world) noteExtra(m *machine, key frame.Key) {
	w.figures.Extras++
	w.checkRecovered(m, key)
}

// checkRecovered hears of every frame that gets an extra copy or a parity.
func (w *world) checkRecovered(m *machine, key frame.Key) {
	if since := closeOf(key.N) - w.calmAt; w.RecoversIn > 0 && since > w.RecoversIn {
		w.broken(6, outlasts+"%s closed %s after the last fault, and gets an extra copy at %s", key, since, m.Name)
	}
}

// checkDebtFalls watches what the two sites lack together, in seconds of data, for as long as the detector runs.
func (w *world) checkDebtFalls() {
	debt := func() float64 { return float64(w.debt(0)+w.debt(1)) / w.rate }
	time.Sleep(w.calmAt + w.RecoversIn)
	for w.now()+debtFallsIn <= closeOf(w.Frames) {
		before := debt()
		time.Sleep(debtFallsIn)
		if after := debt(); after >= before && after > 2*settledAfter.Seconds() {
			w.broken(6, outlasts+"in %s the debt has gone from %.0f s of data to %.0f", debtFallsIn, before, after)
		}
	}
}

// A Moment is a line of Figures.Timeline.
type Moment struct {
	At                              int
	Fullest, Fill                   float64 // of the buffers: the worst, and the mean
	Refused, Extras, Results, Tried int
	// Unplaced is the seconds of data that no site has, and Sent those that the buffers have sent since the start.
	Unplaced, Sent float64
	// These are by site, in seconds of data. All but the first are sums since the start.
	Lacks, Crossed, Written, Carried [2]float64
	// Window is each site's, in seconds of data too.
	Window [2]float64
}

const momentEvery = 5 * time.Second

func (w *world) noteMoment() {
	if !w.Stops || w.now().Round(period)%momentEvery != 0 {
		return
	}
	f := &w.figures
	m := Moment{Refused: f.Refused, Extras: f.Extras, Results: len(w.waits), Tried: f.Attempts}
	m.At = int(w.now().Round(period).Seconds())
	for _, b := range w.machines[:w.Buffers] {
		m.Fullest, m.Fill = max(m.Fullest, b.fill()), m.Fill+b.fill()/float64(w.Buffers)
	}
	for _, s := range w.streams {
		for n := range s.taken.Minus(s.reached[0]).Minus(s.reached[1]).All() {
			m.Unplaced += float64(w.size(s.raw().At(n))) / w.rate
		}
	}
	m.Sent = float64(f.sent) / w.rate
	for site := range Sites {
		m.Lacks[site], m.Crossed[site] = float64(w.debt(site))/w.rate, float64(f.crossed[site])/w.rate
		m.Window[site] = w.window(site)
		m.Written[site], m.Carried[site] = float64(f.wrote[site])/w.rate, float64(f.moved[site])/w.rate
	}
	f.Timeline = append(f.Timeline, m)
}
