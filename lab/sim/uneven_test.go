package sim

import (
	"testing"
)

// The models must bite, or the plays on unequal machines prove nothing.
func TestSlowMachinesMoveNoMoreThanTheirSpeed(t *testing.T) {
	t.Parallel()
	u := play(t, point("streams=6,stores=3,machine=6,slowstores=1,slowto=0.1,short=0.5,outage=0,after=0").setup()).Uneven
	if short, other := u.Buffers[0].Moved, u.Buffers[1].Moved; short > 0.6 || other < 1.5 {
		t.Errorf("the short uplink has sent each byte %.2f times, and the other %.2f", short, other)
	}
	if slow, other := u.Stores[0].Moved, u.Stores[1].Moved; slow > 0.1 || other < 0.1 {
		t.Errorf("the slow store has moved %.2f of a usual one's speed, and the other %.2f", slow, other)
	}
}
