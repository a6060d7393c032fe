package judge

import (
	"slices"
	"time"
)

// StepLength is how long each Step lasts.
const StepLength = 10 * time.Second

// A Step is what the sites said held the cluster back during one StepLength.
type Step struct {
	From float64 `json:"from_s"`
	// Looks counts the answers of both sites.
	Looks int `json:"looks"`
	// Limits are those that either site named in at least half of its answers, in the order in which they came.
	Limits []string `json:"limits"`
}

// listLimits needs the gauges in the order of time. The sites are counted apart, since one that is cut off names
// nothing.
func (c *Case) listLimits() {
	type named struct {
		step        int
		site, limit string // with no limit, it counts all the answers
	}
	counts, steps := map[named]int{}, []Step{}
	var order []named
	for _, g := range c.gauges {
		step := int(max(c.since(g.At), 0) / StepLength)
		for len(steps) <= step {
			steps = append(steps, Step{From: float64(len(steps)) * StepLength.Seconds(), Limits: []string{}})
		}
		steps[step].Looks++
		counts[named{step, g.Site, ""}]++
		for _, limit := range g.Limits {
			n := named{step, g.Site, limit}
			if counts[n]++; counts[n] == 1 {
				order = append(order, n)
			}
		}
	}
	for _, n := range order {
		if s := &steps[n.step]; 2*counts[n] >= counts[named{n.step, n.site, ""}] &&
			!slices.Contains(s.Limits, n.limit) {
			s.Limits = append(s.Limits, n.limit)
		}
	}
	c.verdict.Limits = steps
}
