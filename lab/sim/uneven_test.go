package sim

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"
)

// The models must bite, or the plays on unequal machines prove nothing.
func TestNoMachineMovesMoreThanItsSpeed(t *testing.T) {
	t.Parallel()
	u := play(t, point("streams=6,stores=3,machine=6,short=0.5,outage=0,after=0").setup()).Uneven
	if short, other := u.Buffers[0].Moved, u.Buffers[1].Moved; short > 0.6 || other < 1.5 {
		t.Errorf("the short uplink has sent each byte %.2f times, and the other %.2f", short, other)
	}
	u = play(t, point("streams=6,stores=3,machine=6,slowstores=1,slowto=0.1,outage=0,after=0").setup()).Uneven
	if slow, other := u.Stores[0].Moved, u.Stores[1].Moved; slow > 0.1 || other < 0.1 {
		t.Errorf("the slow store has moved %.2f of a usual one's speed, and the other %.2f", slow, other)
	}
}

// A few results are expected to be late, which is bug 3061. Those schedules must keep every promise with a longer
// deadline.
func TestSlowMachines(t *testing.T) {
	t.Parallel()
	count := uint64(sample)
	if *full {
		count = 60
	}
	count = cmp.Or(*seeds, count)
	late := excuseAtMost(t, 2+count/50)
	for i := range count {
		t.Run(fmt.Sprint("seed/", *from+i), func(t *testing.T) {
			t.Parallel()
			s := SlowMachines(*from + i)
			s.Trace = *trace
			switch v := value(simulator.Run(s)).Violation; {
			case v == nil:
			case v.Promise == 4 && strings.Contains(v.What, "after its close"):
				late.Add(1)
				s.Deadline *= 3
				playOn(t, s, v, "bug-3061-late-results-on-slow-machines.md")
			default:
				t.Fatalf("%v\n%s\nreplay: %s", v, describe(s), replay(t, s))
			}
		})
	}
}

// Neither uplink can carry each frame twice.
func TestShortUplinksKeepUp(t *testing.T) {
	t.Parallel()
	o := play(t, point("streams=6,stores=3,size=10e6,buffer=15,short=1.2+1.5,outage=0,after=40").setup())
	transit := o.Uneven.ShortUplink
	t.Logf("their frames reach each site in %+v; the fullest buffer %.0f%%", transit, 100*o.PeakFill)
	if o.Refused > 0 || transit.P99 > 12 {
		t.Errorf("%d frames were refused, and one in a hundred took %.0f s", o.Refused, transit.P99)
	}
}

// The testbed's story, on hosts like its own: buffers send 1.3 times their rate, and stores seem busier than they are.
func TestShortUplinksKeepUpBesideBusyAndSlowStores(t *testing.T) {
	needs(t, full, takesAMinute)
	t.Parallel()
	const hosts = "streams=9,story=testbed,buffer=15,outage=53,after=60,bufferlink=1.3,noise=0.15,"
	for name, stores := range map[string]point{
		"busy": "stores=5,machine=5,nearby=50e6",
		"slow": "stores=6,machine=5.5,nearby=120e6,slowstores=1,slowto=0.05",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := play(t, (hosts + stores).setup())
			l := o.Links
			t.Logf("live p99 %s; link use %.2f", l.P99Transit, l.Use) // both vary much with the timing
			if o.Refused > 0 || l.MedianTransit > 7*time.Second {
				t.Errorf("%d frames were refused, and a usual one took %s", o.Refused, l.MedianTransit)
			}
		})
	}
}
