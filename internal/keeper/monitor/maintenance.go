package monitor

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/maintenance"
)

// Status is the state of the cluster now, without its Health.
func (mo *Monitor) Status() client.Status { return mo.statusOf(mo.survey()) }

// steerDrain has this keeper's workers drain for as long as its site can be spared.
func (mo *Monitor) steerDrain(status client.Status) {
	m := status.Map.Maintenance
	mo.tasks.Dispatcher.Drain(
		m != nil && m.Site == mo.Self.Location && maintenance.WhyNoDrain(status, mo.Config.Sites) == "")
}

func (j judgement) collectMaintenance(status client.Status, gauge func(string, string, float64, prometheus.Labels)) {
	excused := maintenance.Excused(status, j.Config.Sites)
	for _, site := range j.Config.Sites {
		gauge("maintenance", "1 while the site is in maintenance, and the other site answers.",
			map[bool]float64{true: 1}[site == excused], prometheus.Labels{"site": site})
	}
}
