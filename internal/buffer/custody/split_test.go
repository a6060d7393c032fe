package custody

import (
	"testing"
	"time"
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
