// Package scenario reads the files that describe a drill: a cluster, its load, its network, and a
// schedule of faults. It checks a file and fills in its defaults, and can also draw a scenario at random
// from a seed. scenarios/README.md describes the format.
package scenario

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/sizing"
)

// A Scenario is a file that has been checked, with its defaults filled in.
type Scenario struct {
	// Source is the text that was read. A drill's history keeps it.
	Source string

	Name string
	Seed int64
	// Flood has the detector open a connection at once for each frame that finds none idle.
	Flood bool

	sizing.Sizing
	WAN WAN
	// Faults are in order of time. One that repeats is listed once for each repeat.
	Faults []Fault
	Expect Expect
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
