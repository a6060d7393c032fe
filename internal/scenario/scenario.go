// Package scenario reads the files that describe a drill: a cluster, its load, its network, and a
// schedule of faults. It checks a file and fills in its defaults, and can also draw a scenario at random
// from a seed. `butterfly up` uses the same files to size a cluster. scenarios/README.md describes the format.
package scenario

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// A Scenario is a file that has been checked, with its defaults filled in.
type Scenario struct {
	// Source is the text that was read. A drill's history keeps it.
	Source string

	Name     string
	Seed     int64
	Duration time.Duration // how long the detector emits
	Deadline time.Duration // the promise's 15 minutes, scaled
	Settle   time.Duration // the longest wait for calm, after the detector and the last fault

	Readout Readout
	Sites   [2]Site
	Load    Workload
	WAN     WAN
	// Faults are in order of time. One that repeats is listed once for each repeat.
	Faults []Fault
	Expect Expect
}

// Readout is the farm of buffer nodes.
type Readout struct {
	Nodes  int
	Buffer time.Duration // of each node's own mean rate
}

// A Site is one of the two host sites.
type Site struct {
	Name    string
	Stores  int
	Disks   int // in each store
	Workers int // slots, in all
	Slots   int // in each worker process
}

// Workload is what the detector emits, what it costs to process, and who asks about it.
type Workload struct {
	Streams   int
	Period    time.Duration
	Rate      float64 // bytes a second, over all streams
	Skew      float64
	SizeSigma float64
	Work      Work
	Runs      int
	Queries   Queries
}

// Work is the processing of one frame.
type Work struct {
	Mean   time.Duration
	Sigma  float64
	Output float64 // as a share of the frame
}

// Queries are the clients that poll the catalogs.
type Queries struct {
	Clients int
	Every   time.Duration
}

// WAN is the network between the three locations.
type WAN struct {
	Delay       time.Duration // one way
	Loss        float64       // share of packets, each way
	Link        float64       // each site's link, as a multiple of Load.Rate; 0 is uncapped
	ReadoutLink float64       // the readout's uplink, likewise
	MTU         int
	Queue       time.Duration // each link's queue, at its full capacity
	Window      int           // the most bytes that one connection has in flight; 0 leaves it to Linux
}

// Expect is what must hold beyond the promises. A nil field expects nothing.
type Expect struct {
	Throttled      *bool
	Excused        []Span
	UnsavedAtMost  *float64
	AttemptsAtMost *float64
}

// A Span is the time from From up to To, both counted from the detector's start.
type Span struct{ From, To time.Duration }

// StreamNames lists every stream.
func (l Workload) StreamNames() []string {
	names := make([]string, l.Streams)
	for i := range names {
		names[i] = fmt.Sprintf("s%03d", i)
	}
	return names
}

// StreamRates is each stream's mean, in bytes a second.
func (l Workload) StreamRates() []float64 {
	rates := make([]float64, l.Streams)
	var total float64
	for i := range rates {
		rates[i] = math.Pow(float64(i+1), -l.Skew)
		total += rates[i]
	}
	for i := range rates {
		rates[i] *= l.Rate / total
	}
	return rates
}

// Calm is when the detector has stopped and the last fault is undone or, if it
// stays, done. The time to settle runs from then.
func (s *Scenario) Calm() time.Duration {
	last := s.Duration
	for _, f := range s.Faults {
		last = max(last, f.At+f.Notice+f.For)
	}
	return last
}

// Has reports whether any fault is of one of the kinds.
func (s *Scenario) Has(kinds ...Kind) bool {
	return slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Is(kinds...) })
}
