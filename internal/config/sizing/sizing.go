// Package sizing reads the part of a scenario file that sizes a cluster, for `butterfly up --scenario`.
// The network, the faults and the expectations are read by lab/scenario. scenarios/README.md describes the format.
package sizing

import (
	"fmt"
	"math"
	"time"
)

// A Sizing is a scenario's cluster and load, with the defaults filled in.
type Sizing struct {
	Duration time.Duration // how long the detector emits
	Deadline time.Duration // the promise's 15 minutes, scaled
	Settle   time.Duration // the longest wait for calm, after the detector and the last fault

	Readout Readout
	Sites   [2]Site
	Load    Workload
}

// Readout is the farm of buffer nodes.
type Readout struct {
	Nodes  int
	Buffer time.Duration // of each node's own mean rate
	// Standby has a drill's detector keep each frame until two machines have it, and turn to standbys.
	Standby bool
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
