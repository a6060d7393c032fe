package dispatch

import (
	"fmt"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/work"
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

// returns are the hand-backs for lack of room, and those for any reason.
type returns struct{ crowding, all handBacks }

func (r *returns) note(a *attempt, now time.Time) {
	if a.Cause == work.NoRoom {
		r.crowding.note(a, now)
	}
	if !signalled(a.Report) {
		r.all.note(a, now)
	}
}

// whyHandedBack says why a pass's tasks keep coming back, or is empty. An owner's background passes share each worker's
// pause and take turns after it, so one of many is seldom tried. Its owner's later hand-backs therefore count for it.
func (t *Table) whyHandedBack(p *pass) string {
	own, owners := p.returned, p.owner.returned
	persists := func(own, owners handBacks, long time.Duration) bool {
		shares := own.last != nil && p.priority == background && p.busy()
		return t.keepsHandingBack(p, own, long) || shares && t.keepsHandingBack(p, owners, long)
	}
	switch {
	case persists(own.crowding, owners.crowding, stallAfter):
		a := own.crowding.last
		return fmt.Sprintf("its tasks are handed back until there is room; on %s: %s", a.worker.id.Name(), a.Error)
	case persists(own.all, owners.all, t.patienceWith(own.all)):
		a := own.all.last
		return fmt.Sprintf("its tasks keep being handed back; on %s: %s", a.worker.id.Name(), a.Error)
	}
	return ""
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
