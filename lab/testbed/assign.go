package testbed

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// needOf is the rates that the scenario's frames ask of one host of a group, with no fault and no second copy.
func (l *Layout) needOf(g Group, s *scenario.Scenario) (need Capacity) {
	for _, role := range g.Runs {
		switch share := s.Load.Rate / float64(l.running(g.Location, role)); role {
		case cluster.Buffer:
			need.Send += share
		case cluster.Store:
			need.Send, need.Receive, need.Disk = need.Send+share/2, need.Receive+share, need.Disk+share
		case cluster.Worker:
			need.Receive += share / 2 // each site processes half of the frames
		default:
		}
	}
	return need
}

// margin is how many times a host can meet a need. It is infinite if nothing is needed.
func (c Capacity) margin(need Capacity) float64 {
	margin := math.Inf(1)
	for _, pair := range [][2]float64{{c.Send, need.Send}, {c.Receive, need.Receive}, {c.Disk, need.Disk}} {
		if pair[1] > 0 {
			margin = min(margin, pair[0]/pair[1])
		}
	}
	return margin
}

// assign lists each group's hosts, and the spares. With no survey the groups take the list in order, and all of it.
// With one, the groups that need the most choose first, and take the hosts that suit them best.
func (l *Layout) assign(
	s *scenario.Scenario, hosts []Listed, survey map[string]Capacity,
) (chosen [][]Listed, spares []Listed, _ error) {
	if survey == nil && len(hosts) != l.Hosts() {
		return nil, nil, fmt.Errorf("the layout needs %d hosts, and the list has %d. Put # before a heading, "+
			"and give a survey to choose among more", l.Hosts(), len(hosts))
	}
	order := make([]int, len(l.Groups))
	for i := range order {
		order[i] = i
	}
	if survey != nil {
		total := func(i int) float64 { n := l.needOf(l.Groups[i], s); return n.Send + n.Receive }
		slices.SortStableFunc(order, func(a, b int) int {
			return cmp.Or(cmp.Compare(l.Groups[b].Cores, l.Groups[a].Cores), cmp.Compare(total(b), total(a)))
		})
	}
	chosen, spares = make([][]Listed, len(l.Groups)), slices.Clone(hosts)
	for _, i := range order {
		g, need := l.Groups[i], l.needOf(l.Groups[i], s)
		fit := slices.DeleteFunc(slices.Clone(spares), func(h Listed) bool {
			c, surveyed := survey[h.Name]
			return h.Zone != "" && h.Zone != g.zone() || survey != nil && (!surveyed || c.Cores < g.Cores)
		})
		if len(fit) < g.Count {
			return nil, nil, fmt.Errorf(
				"the group %s needs %d hosts of %d cores in the zone %s, and %d are left for it",
				g.Name,
				g.Count,
				g.Cores,
				g.zone(),
				len(fit),
			)
		}
		slices.SortStableFunc(fit, func(a, b Listed) int {
			x, y := survey[a.Name], survey[b.Name]
			return cmp.Or(cmp.Compare(y.margin(need), x.margin(need)), cmp.Compare(x.Stolen, y.Stolen))
		})
		chosen[i] = fit[:g.Count]
		spares = slices.DeleteFunc(spares, func(h Listed) bool { return slices.Contains(chosen[i], h) })
	}
	return chosen, spares, nil
}

// checkMargins refuses hosts that could not carry the scenario even with no fault. Stores can stand in for each other,
// and buffers can if the detector turns to standbys.
func (p *Plan) checkMargins() error {
	var shortfalls []error
	for _, group := range groups(p.Hosts) {
		if group[0].Margin == nil {
			continue
		}
		margins := each(group, func(h *Host) float64 { return *h.Margin })
		margin := margins.sum() / float64(len(group))
		if group[0].runs(cluster.Buffer) && !p.scenario.Readout.Standby {
			margin = margins.least()
		}
		if margin < 1 {
			shortfalls = append(shortfalls, fmt.Errorf("the hosts of the group %s carry only %.2f of their load: "+
				"give it more hosts, or faster ones", group[0].Group, margin))
		}
	}
	return errors.Join(shortfalls...)
}

// printSurvey gives each group's slowest figures, if there was a survey.
func (p *Plan) printSurvey(w io.Writer) {
	if p.Hosts[0].Capacity == nil {
		return
	}
	fmt.Fprintln(
		w,
		"\nEach group's worst figures in the survey. A margin is a host's speed over its load with no fault.",
	)
	cli.Row(w, "GROUP", "MB/S OUT", "MB/S IN", "MB/S TO DISK", "STOLEN", "PACKETS", "MARGIN")
	for _, group := range groups(p.Hosts) {
		of := func(figure func(Capacity) float64) numbers {
			return each(group, func(h *Host) float64 { return figure(*h.Capacity) })
		}
		margin := "-"
		if group[0].Margin != nil {
			margin = fmt.Sprintf("%.1f", each(group, func(h *Host) float64 { return *h.Margin }).least())
		}
		cli.Row(w, group[0].Group, int(of(func(c Capacity) float64 { return c.Send }).least()/1e6),
			int(of(func(c Capacity) float64 { return c.Receive }).least()/1e6),
			int(of(func(c Capacity) float64 { return c.Disk }).least()/1e6),
			fmt.Sprintf("%.0f%%", 100*of(func(c Capacity) float64 { return c.Stolen }).most()),
			int(of(func(c Capacity) float64 { return float64(c.MTU) }).most()), margin)
	}
	fmt.Fprintf(w, "%d hosts are spare, or were not surveyed: %.200s\n", len(p.Spares), fmt.Sprint(p.Spares))
}
