package sim

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// LinkFigures say how well the links were used. docs/drills.md defines transit and use.
type LinkFigures struct {
	// Transit is from a frame's close until it is durable at a site that no fault then hindered.
	// CatchUpTransit is the 99th percentile at a site that is catching up after the last sag or cut.
	MedianTransit, P99Transit, WorstTransit, CatchUpTransit time.Duration
	// Use is the share of that site's link that brought it something new, while the detector ran.
	Use float64
	// Opened counts the connections between locations.
	Opened int
	// The peaks are of the connections that had frames to send into one site, and of the bytes in their sockets.
	PeakSending int
	PeakWaiting int64
}

// An arrival is a site's first copy of a frame, or of an output that the other site made.
type arrival struct {
	key  frame.Key
	site int
	at   time.Duration
}

func (w *world) noteArrival(site int, key frame.Key) {
	s := w.byName[key.Stream]
	crossed := !s.reached[site].Has(key.N)
	if key.Pass != "" {
		crossed = !s.outputReached[site].Has(key.N) && s.outputReached[1-site].Has(key.N)
		s.outputReached[site] = s.outputReached[site].With(key.N)
	}
	if crossed {
		w.arrivals = append(w.arrivals, arrival{key, site, w.now()})
	}
}

// noteSending looks at the flows into one site.
func (f *LinkFigures) noteSending(flows []*flow) {
	var waiting int64
	for _, flow := range flows {
		waiting += flow.queued
	}
	f.PeakSending, f.PeakWaiting = max(f.PeakSending, len(flows)), max(f.PeakWaiting, waiting)
}

// sumUpLinks fills in the figures that follow from the arrivals.
func (w *world) sumUpLinks(f *Figures) {
	healed, behind := w.healed()
	caughtUp := closeOf(w.Frames)
	if f.CatchUp > 0 {
		caughtUp = min(caughtUp, healed+f.CatchUp)
	}
	catchingUp := func(site int, at time.Duration) bool { return Sites[site] == behind && healed <= at && at < caughtUp }
	var all, meanwhile []time.Duration
	var brought int64
	for _, a := range w.arrivals {
		if catchingUp(a.site, a.at) {
			brought += w.size(a.key)
		}
		closed := closeOf(a.key.N)
		hinders := func(fault Fault) bool {
			elsewhere := fault.Location == Sites[1-a.site]
			return !elsewhere && fault.Kind != Reroute && fault.At < a.at && closed < fault.At+fault.For
		}
		if a.key.Pass != "" || slices.ContainsFunc(w.Faults, hinders) {
			continue
		}
		if all = append(all, a.at-closed); catchingUp(a.site, closed) {
			meanwhile = append(meanwhile, a.at-closed)
		}
	}
	l := &f.Links
	l.MedianTransit, l.P99Transit, l.WorstTransit = percentile(all, 50), percentile(all, 99), percentile(all, 100)
	l.CatchUpTransit = percentile(meanwhile, 99)
	if brought > 0 {
		l.Use = float64(brought) / (w.Link * w.rate * (caughtUp - healed).Seconds())
	}
}

// percentile sorts its argument. It is 0 for none.
func percentile(times []time.Duration, p int) time.Duration {
	if slices.Sort(times); len(times) == 0 {
		return 0
	}
	return times[(len(times)-1)*p/100]
}
