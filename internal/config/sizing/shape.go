package sizing

import (
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// A scenario does not size the control processes. These are production's counts:
// with three members a location, a dark site plus a restart leaves a majority.
const (
	KeepersPerSite     = 3
	ledgersPerLocation = 3
)

// Buffers is how many buffer nodes have a stream to take.
func (s *Sizing) Buffers() int { return min(s.Readout.Nodes, s.Load.Streams) }

// Capacities is how many bytes each buffer holds.
func (s *Sizing) Capacities() []cluster.Size {
	capacities := make([]cluster.Size, s.Buffers())
	for i, rate := range s.Load.StreamRates() {
		capacities[i%len(capacities)] += cluster.Size(rate*s.Readout.Buffer.Seconds()) + 1
	}
	return capacities
}

// Processes is how many worker processes the site has. The last may have fewer slots.
func (s Site) Processes() int { return (s.Workers + s.Slots - 1) / s.Slots }

// Shape is the scenario's cluster, but for its programs.
func (s *Sizing) Shape() local.Shape {
	shape := local.Shape{
		Buffers:  s.Buffers(),
		Streams:  s.Load.StreamNames(),
		Capacity: s.Capacities(),
		Ledgers:  ledgersPerLocation,
		Tune:     s.tune,
	}
	for i, site := range s.Sites {
		shape.Sites[i] = local.SiteShape{Stores: site.Stores, Disks: site.Disks, Keepers: KeepersPerSite, Workers: site.Processes(), Slots: site.Slots}
	}
	return shape
}

func (s *Sizing) tune(c *cluster.Config) {
	c.Deadline = s.Deadline
	c.ScrubPeriod = s.Settle / 2
	c.StoreGrace = min(20*time.Second, s.Settle/4)
	for _, n := range c.Nodes {
		if i := slices.Index(c.Sites[:], n.Location); i >= 0 {
			n.Name = s.Sites[i].Name + strings.TrimPrefix(n.Name, n.Location)
			n.Location = s.Sites[i].Name
		}
	}
	for i, site := range s.Sites {
		c.Sites[i] = site.Name
		if workers := c.Select(site.Name, cluster.Worker); site.Workers%site.Slots > 0 {
			workers[site.Processes()-1].Slots = site.Workers % site.Slots
		}
	}
}
