package sim

import (
	"testing"
	"time"
)

// Bug 3145, in journal/bug-3145-held-frames-stay-exposed.md.
func TestHeldFramesAreSoonSafeAgainOnABusySite(t *testing.T) {
	needs(t, long, "it is expected to fail: use -long")
	t.Parallel()
	const busy = "story=dark+wiped,disk=4,machine=5,reads=1,stores=10,skew=0.5,buffer=30,outage=120,after=0,hold="
	for _, hold := range []string{"copy", "parity"} {
		t.Run(hold, func(t *testing.T) {
			t.Parallel()
			if o := play(t, point(busy+hold).setup()); o.Exposed > 30*time.Second {
				t.Skipf("expected to fail: a minute's frames were exposed for %s, with buffers %.0f%% full",
					o.Exposed, 100*o.PeakFill)
			}
		})
	}
}
