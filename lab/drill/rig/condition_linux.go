package rig

import (
	"time"

	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// A condition is what the faults on one machine add up to, apart from its disks. Overlapping faults
// need no other rule: a node killed twice is down until both are undone.
type condition struct {
	joined      bool // it is part of the cluster
	down        bool
	paused      bool
	blackHole   bool
	clockOffset time.Duration
	// starvedBy is the seed of the slow_cpu fault that leaves the fewest cores, or 0.
	starvedBy uint64
	cores     float64
	// network is the bytes a second of the slowest slow_link fault, or 0.
	network float64
}

// takesDown lists the faults that end a node's process.
var takesDown = []scenario.Kind{scenario.Kill, scenario.PowerLoss, scenario.Wipe, scenario.Rollback, scenario.Preempt}

// conditionOf adds up faults. A spare machine runs only while it is grown.
func conditionOf(faults []scenario.Fault, spare bool) condition {
	c := condition{joined: !spare}
	for _, f := range faults {
		switch f.Do {
		case scenario.Grow:
			c.joined = true
		case scenario.Pause:
			c.paused = true
		case scenario.BlackHole:
			c.blackHole = true
		case scenario.SlowCPU:
			if c.cores == 0 || f.To < c.cores {
				c.starvedBy, c.cores = f.Seed, f.To
			}
		case scenario.SlowLink:
			if c.network == 0 || f.To < c.network {
				c.network = f.To
			}
		case scenario.SkewClock:
			c.clockOffset += f.Offset
		default:
			c.down = c.down || f.Is(takesDown...)
		}
	}
	c.down = c.down || !c.joined
	return c
}
