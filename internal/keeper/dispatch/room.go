package dispatch

import (
	"slices"
	"time"
)

// crowdingLapses outlasts the longest pause of a worker that keeps returning attempts.
const crowdingLapses = 20 * time.Second

// A crowding is the attempts that have found no room, in scratch or at the stores, since their pass's last result.
type crowding struct {
	last         *attempt
	since, until time.Time
}

func (c *crowding) note(a *attempt, now time.Time) {
	if now.Sub(c.until) > crowdingLapses {
		c.since = now
	}
	c.last, c.until = a, now
}

// waitsForRoom reports whether a pass's attempts keep finding no room, while none that began before them is at work.
func (t *Table) waitsForRoom(p *pass) bool {
	c := p.crowding
	atWork := func(a *attempt) bool { return a.running() && a.started.Before(c.last.started) }
	return c.until.Sub(c.since) >= stallAfter && t.now.Sub(c.until) <= crowdingLapses && !slices.ContainsFunc(p.running, atWork)
}
