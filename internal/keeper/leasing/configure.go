package leasing

import (
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// configure tells the table what the cluster's map says, if that has changed. The caller holds mu.
func (d *Dispatcher) configure() {
	config := d.node.Config.Now()
	if config == d.configured {
		return
	}
	d.redefined = d.redefinedBy(config)
	d.configured = config
	c := d.base
	c.Map, c.Redefined = config.Origin().Serial, d.redefined
	c.Workers, c.Programs = cluster.Names(config.Select("", cluster.Worker)), slices.Sorted(maps.Keys(config.Programs))
	c.Streams, c.Deadline = config.Streams(), config.Deadline
	c.Widths, c.Timeouts, c.Builds = map[string]int{}, map[string]time.Duration{}, map[string]string{}
	c.Needs = map[string]work.Amounts{}
	for name, program := range config.Programs {
		c.Needs[name] = program.Amounts()
		c.Widths[name], c.Timeouts[name], c.Builds[name] = program.Slots, program.Timeout, program.ID
	}
	inAll, ofJob := map[string]int{}, map[string]int{}
	for _, n := range config.Select(d.node.Self.Location, cluster.Worker) {
		inAll[n.Name], ofJob[n.Name] = n.SlotsInAll(), n.Now().Slots
	}
	c.MaxSlots = func(node string) int { return inAll[node] }
	c.JobSlots = func(node string) int { return ofJob[node] }
	c.Held = config.Origin().Held
	c.Weight = func(owner string) int { return config.Limit(owner).Weight }
	d.table.Configure(c)
}

// redefinedBy adds the programs that a new map gives other files. Workers need a while to read those.
func (d *Dispatcher) redefinedBy(config *cluster.Config) map[string]int64 {
	serials := map[string]int64{}
	if d.configured == nil {
		return serials
	}
	for name, now := range config.Programs {
		serials[name] = d.redefined[name]
		was := d.configured.Programs[name]
		released := slices.Contains(d.configured.Origin().Held, name) && !slices.Contains(config.Origin().Held, name)
		if released || now.Dir != was.Dir || !slices.Equal(now.Arguments(), was.Arguments()) ||
			!slices.Equal(now.Build, was.Build) {
			serials[name] = config.Origin().Serial
		}
	}
	return serials
}
