package custody

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/timing"
)

// Bug 1440. Both sites are busy, and frames are late throughout.
func TestASplitIsJudgedOnlyOnceItIsUnderWay(t *testing.T) {
	c := &Custody{capacity: 100, disk: 100}
	for site := range c.routes {
		c.routes[site].answering, c.routes[site].strain = 3, 1
	}
	for _, step := range []struct {
		second, backlog int64
		on              bool
	}{{0, 20, false}, {2, 35, true}, {6, 50, true}, {15, 55, true}, {20, 65, false}} {
		now := time.Unix(step.second, 0)
		c.split.late, c.split.hold, c.bytesAt[noSite] = now, splitHold, step.backlog
		if step.second == 0 {
			c.split.firstBacklog, c.split.leastBacklog = step.backlog, step.backlog
		}
		if c.decideSplit(now); c.split.on != step.on {
			t.Errorf("at %d s, with a backlog of %d%%, the split is on: %t", step.second, step.backlog, c.split.on)
		}
	}
}

// Bug 3063. The split has proven itself, frames are late throughout, and the backlog is steady.
func TestASplitEndsWhileBusyStoresAreLateWithItsExtraCopies(t *testing.T) {
	for _, test := range []struct {
		strain float64
		lag    time.Duration
		on     bool
	}{{1, timing.SecondSite / 2, true}, {0, 2 * timing.SecondSite, true}, {1, 2 * timing.SecondSite, false}} {
		now, c := time.Unix(1000, 0), &Custody{capacity: 100, disk: 100}
		c.split = split{on: true, proven: true, late: now, hold: splitHold, firstBacklog: 50, leastBacklog: 50}
		c.bytesAt[noSite], c.routes[0].answering, c.routes[1].answering, c.routes[1].strain = 50, 3, 3, test.strain
		extras := &c.routes[1].lanes[extraCopy]
		extras.ordered, extras.front = 1, now.Add(-test.lag)
		if c.decideSplit(now); c.split.on != test.on {
			t.Errorf("%+v: the split is on: %t", test, c.split.on)
		}
		extras.ordered, c.bytesAt[noSite] = 0, 70
		if c.decideSplit(now); !test.on && !c.split.on {
			t.Error("the copies are made and the backlog grows, but no split begins again")
		}
	}
}
