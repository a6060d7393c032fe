package health

import (
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/queueing"
)

// traffic is all that the limits are worked out from.
type traffic struct {
	buffers []machine
	sites   [2]siteTraffic
	silent  map[string]bool
	// working says that frames are coming in or being repaid, or that they wait for results.
	working bool
	// queued is the fewest prompt tasks that have lately waited for a slot, and finished how many get a result each
	// second.
	queued   int
	finished float64
	// slotsFull says that next to no slot has been free at some time in that while.
	slotsFull   bool
	slots       int
	slowWorkers []string
}

type siteTraffic struct {
	client.SiteHealth
	stores []machine
	// overdue counts the frames that the site should have by now, and lacks.
	overdue int
}

// A machine is a buffer or a store that answers.
type machine struct {
	name string
	queueing.Figures
}

// traffic gathers the latest figures, and gives the Health those that people are shown.
func (m *Monitor) traffic(s Sample, h *client.Health) traffic {
	w := m.last(rateWindow)
	t := traffic{silent: map[string]bool{}, slots: m.latest().workers.Slots}
	workers := 0
	for _, site := range s.Status.Workers {
		workers += site.Workers
	}
	if len(s.Status.SlowWorkers) <= workers/2 { // or else it is the stores or the frames
		t.slowWorkers = s.Status.SlowWorkers
	}
	for i, n := range s.Status.Nodes {
		if !n.Up {
			t.silent[n.Name] = true
			continue
		}
		one := machine{n.Name, s.Strains[n.Name]}
		rate := w.rate(i, func(n client.NodeStatus) int64 { return n.LiveBytes + n.BackfillBytes })
		h.Machines = append(h.Machines, client.MachineHealth{Name: n.Name, Rate: int64(rate), Queue: one.Queue})
		if site := slices.Index(m.config.Sites[:], n.Location); site >= 0 {
			t.sites[site].stores = append(t.sites[site].stores, one)
		} else if n.Role == string(cluster.Buffer) {
			t.buffers = append(t.buffers, one)
		}
	}
	for i := range t.sites {
		h.Sites[i].LinkCapacity = median(t.sites[i].stores, func(m machine) float32 { return m.LinkRate })
		t.sites[i].SiteHealth, t.sites[i].overdue = h.Sites[i], s.Debt.Sites[i].Frames
	}
	t.queued = slices.MinFunc(w, func(a, b reading) int { return a.queued - b.queued }).queued
	t.working = h.IntakeRate > 0 || h.Sites[0].Behind || h.Sites[1].Behind || t.queued > 0
	t.finished = m.resultsIn(rateWindow) / rateWindow.Seconds()
	t.slotsFull = slices.ContainsFunc(w, reading.slotsFull)
	return t
}

// median is the lower one, so that of two machines the slower stands out. It is 0 of none.
func median(machines []machine, figure func(machine) float32) float64 {
	if len(machines) == 0 {
		return 0
	}
	values := make([]float32, len(machines))
	for i, m := range machines {
		values[i] = figure(m)
	}
	slices.Sort(values)
	return float64(values[(len(values)-1)/2])
}
