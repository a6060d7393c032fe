package dispatch

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/work"
)

// handBacksLapse outlasts the longest pause of a worker that keeps returning attempts.
const handBacksLapse = 20 * time.Second

// handBacks are attempts that were returned since their pass's last result.
type handBacks struct {
	last         *attempt
	since, until time.Time
}

func (c *handBacks) note(a *attempt, now time.Time) {
	if now.Sub(c.until) > handBacksLapse {
		c.since = now
	}
	c.last, c.until = a, now
}

// keepsHandingBack reports whether a pass's attempts have been returned for so long, while none that began before them is at work.
func (t *Table) keepsHandingBack(p *pass, c handBacks, long time.Duration) bool {
	atWork := func(a *attempt) bool { return a.running() && a.started.Before(c.last.started) }
	return c.until.Sub(c.since) >= long && t.now.Sub(c.until) <= handBacksLapse && !slices.ContainsFunc(p.running, atWork)
}

// patienceWith is how long hand-backs may go on before they are shown, since most causes pass by themselves.
func (t *Table) patienceWith(c handBacks) time.Duration {
	if c.last != nil && c.last.Cause == work.LargeDir {
		return stallAfter
	}
	return max(handBacksLapse, t.config.Deadline/4)
}
