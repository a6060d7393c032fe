package sim

import "testing"

func TestAttributesOutlastAnySchedule(t *testing.T) {
	t.Parallel()
	playSeeds(t, func(seed uint64) Setup {
		kinds := []func(uint64) Setup{Random, parityFaults, Failover, BadDisks}
		s := kinds[seed%uint64(len(kinds))](seed)
		s.Attributes = true
		return s
	}, 24)
}
