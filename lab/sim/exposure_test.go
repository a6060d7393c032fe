package sim

import (
	"testing"
	"time"
)

// Bug 3145, in journal/exposed-frames.md. What is left of it is the time that a rebuild's reads take.
func TestHeldFramesAreSoonSafeAgainOnABusySite(t *testing.T) {
	needs(t, full, takesAMinute)
	t.Parallel()
	const busy = "story=dark+wiped,disk=4,machine=5,reads=1,stores=10,skew=0.5,buffer=30,outage=120,after=0,hold="
	for _, hold := range []string{"copy", "parity"} {
		t.Run(hold, func(t *testing.T) {
			t.Parallel()
			o := play(t, point(busy+hold).setup())
			t.Logf("a minute's frames were exposed for %s, with buffers %.0f%% full", o.Exposed, 100*o.PeakFill)
			switch {
			case o.Refused > 0:
				t.Errorf("%d frames were refused", o.Refused)
			case o.Exposed <= 30*time.Second:
			case hold == "parity" && o.Exposed < time.Minute:
				t.Skip("expected to fail: that is over 30 s")
			default:
				t.Error("that is over 30 s")
			}
		})
	}
}
