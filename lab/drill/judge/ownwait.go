package judge

import (
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// lostWork is how long a frame's earlier attempts had run when a fault struck
// them. It counts once where they overlap, and only until the winner began.
// A frame's own wait is its added wait less this.
func (c *Case) lostWork(f *fate) time.Duration {
	attempts, prompt := c.promptAttempts[f.key], f.results[0]
	if len(attempts) < 2 || len(prompt.lines) == 0 || c.plan.Poisoned(f.Frame) {
		return 0
	}
	winner := slices.IndexFunc(attempts, func(a *history.Attempt) bool { return a.Name == prompt.lines[0].Attempt })
	if winner < 0 {
		return 0
	}
	won := c.since(attempts[winner].At)
	var lost []span
	for _, a := range attempts {
		began := c.since(a.At)
		worked := began + c.plan.Work(f.Frame)
		for _, struck := range c.strikesOn(a.Worker) {
			// An attempt lasts a little beyond its work, until its result is committed.
			if began <= struck && struck < min(worked+clockSlack, prompt.firstSeen()) {
				lost = append(lost, span{began, min(struck, worked, won)})
				break
			}
		}
	}
	var total time.Duration
	for _, s := range merged(lost) {
		total += s.to - s.from
	}
	return total
}

// strikesOn lists in order when faults killed or paused a worker, or cut its site off from the majority.
func (c *Case) strikesOn(worker string) []moment {
	var moments []moment
	for i := range c.faults {
		switch f := &c.faults[i]; {
		case !f.strikesNode(worker):
		case f.Is(scenario.Kill, scenario.PowerLoss, scenario.Wipe, scenario.Rollback, scenario.Preempt, scenario.Pause):
			moments = append(moments, f.maybe.from+f.Notice)
		case f.Is(scenario.Grow, scenario.FailDisk): // these kill a worker when they end
			moments = append(moments, f.surely.to)
		}
	}
	for site, s := range c.scenario.Sites {
		if !strings.HasPrefix(worker, s.Name+"-"+string(cluster.Worker)) {
			continue
		}
		// Any two locations have a majority of the ledger's members.
		from := func(other string) spans { return c.while(0, func(f *fault) bool { return f.severs(s.Name, other) }) }
		for _, alone := range from(cluster.Readout).intersect(from(c.siteName(1 - site))) {
			moments = append(moments, alone.from)
		}
	}
	slices.Sort(moments)
	return moments
}
