package protocol

import (
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Arrivals asks a store how a frame came to it. The answer is empty if the store no longer remembers.
var Arrivals = method[frame.Key, []Arrival]("arrivals", cluster.Keeper)

// An Arrival is the time that one copy of a frame took to reach a store's disk, in three stages that follow each other.
type Arrival struct {
	From string
	// Queue lasts from the frame's reaching its buffer until the fetch that succeeded began. It rests on two clocks.
	Queue time.Duration
	// Transfer lasts until the last byte had come, and Sync until the copy was durable.
	Transfer, Sync time.Duration
}
