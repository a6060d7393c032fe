package judge

import "time"

const (
	// calmAfter is how long after the last fault new frames may still be left to backfill.
	calmAfter = 30 * time.Second
	// leftAfter is the age from which a frame that a site lacks has been left to backfill, and so has an extra copy.
	leftAfter = 2 * fresh
)

// noOverloadOutlastsItsCause checks that after the last fault extra copies stop, or at least the debt falls.
// A cluster can stay overloaded without refusing a frame: each new one is held at one site, and none is saved.
func (c *Case) noOverloadOutlastsItsCause() {
	calm := span{0, c.plan.Closes(c.plan.Ticks - 1)}
	for _, f := range c.faults {
		calm.from = max(calm.from, min(f.maybe.to, calm.to)+calmAfter)
	}
	if len(c.faults) == 0 || calm.to-calm.from < calmAfter || c.idealArrivals() == nil {
		return
	}
	frames, left := 0, 0
	for f := range c.fates() {
		if calm.has(f.closed) && f.survives() {
			if frames++; max(f.here[0], f.here[1]) > f.closed+leftAfter {
				left++
			}
		}
	}
	if before, after := c.debtAt(calm.from), c.debtAt(calm.to); left > frames/4 && after >= before {
		c.broken(6, "the overload outlasts its cause: from %s on, %d of %d frames were left to backfill, "+
			"and the debt went from %d bytes to %d", seconds(calm.from), left, frames, before, after)
	}
}

// debtAt is the bytes that the two sites together are owed at a moment.
func (c *Case) debtAt(t moment) (bytes int64) {
	for f := range c.fates() {
		for _, here := range f.here {
			if f.survives() && f.closed+fresh < t && t < here {
				bytes += int64(f.size)
			}
		}
	}
	return bytes
}
