package sim

import (
	"fmt"
	"testing"
	"time"
)

const takesAMinute = "it takes a minute: use -full"

// shortOutage is a twentieth of Halcyon from a cold start. Corbel is dark for ten seconds, and catches up while the run goes on.
func shortOutage() Setup {
	s := Halcyon(1.5, 70*time.Second).Part(20)
	s.Seed, s.Work, s.Settle = *from, 2*time.Second, 5*time.Minute
	s.Faults = []Fault{{At: 20 * time.Second, For: 10 * time.Second, Kind: Cut, Location: Sites[1]}}
	return s
}

// expectGoodLinks holds a schedule to a link use, and to a transit of live frames. The time is virtual.
func expectGoodLinks(t *testing.T, setup Setup, use float64, transit time.Duration) {
	t.Helper()
	expectGoodFigures(t, play(t, setup).Figures, use, transit)
}

func expectGoodFigures(t *testing.T, f Figures, use float64, transit time.Duration) {
	t.Helper()
	t.Logf("caught up in %s, where the link allows %s; %+v", f.CatchUp, f.Ideal, f.Links)
	if f.Refused > 0 {
		t.Errorf("%d frames were refused", f.Refused)
	}
	if f.Links.Use < use {
		t.Errorf("the link's use is %.2f while a site catches up, and should be %.2f", f.Links.Use, use)
	}
	if f.Links.CatchUpTransit > transit {
		t.Errorf("live frames take %s while a site catches up, and may take %s", f.Links.CatchUpTransit, transit)
	}
	if f.Links.WorstTransit > 2*transit {
		t.Errorf("one frame took %s over a healthy link, and may take %s", f.Links.WorstTransit, 2*transit)
	}
}

// This is the control for the three that follow.
func TestLinksThatShareFairly(t *testing.T) {
	needs(t, full, takesAMinute)
	t.Parallel()
	expectGoodLinks(t, shortOutage(), 0.9, 3*time.Second)
}

func TestLinksWhoseConnectionsAreSlowUntilKeptBusy(t *testing.T) {
	needs(t, full, takesAMinute)
	t.Parallel()
	setup := shortOutage()
	setup.Learning = true
	expectGoodLinks(t, setup, 0.9, 3*time.Second)
}

func TestLinksThatDropPacketsAndShowNoDelay(t *testing.T) {
	needs(t, full, takesAMinute)
	t.Parallel()
	for name, learning := range map[string]bool{"quick connections": false, "slow connections": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			setup := shortOutage()
			setup.Drops, setup.Learning = true, learning
			expectGoodLinks(t, setup, 0.9, 3500*time.Millisecond)
		})
	}
}

func TestLinksWhoseRouteGrowsLonger(t *testing.T) {
	needs(t, full, takesAMinute)
	t.Parallel()
	setup := shortOutage()
	setup.Faults = append(setup.Faults, Fault{At: 12 * time.Second, For: time.Minute, Kind: Reroute, Location: Sites[1], Delay: 100 * time.Millisecond})
	expectGoodLinks(t, setup, 0.9, 3500*time.Millisecond)
}

// On a jammed link every transfer looks stuck. When those no longer counted, thousands more
// were let in, and the jam outlasted its cause. See journal/jammed-link.md.
func TestLinksDoNotFeedAJam(t *testing.T) {
	needs(t, full, takesAMinute)
	t.Parallel()
	const stuckAtAStore = 32
	calm := Halcyon(2.5, 70*time.Second).Part(10)
	calm.Seed, calm.Buffers, calm.FrameSize, calm.Work, calm.Settle = *from, calm.Streams, 10e6, time.Second, 5*time.Minute
	jammed := calm
	jammed.Faults = []Fault{
		{At: 15 * time.Second, For: 30 * time.Second, Kind: Sag, Location: Sites[1], To: 0.001},
		{At: 15 * time.Second, For: 30 * time.Second, Kind: Reroute, Location: Sites[1], Delay: 750 * time.Millisecond},
	}
	// The control owes as much, so its link is as busy as a sound one gets.
	calm.Faults = []Fault{{At: 15 * time.Second, For: 30 * time.Second, Kind: Cut, Location: Sites[1]}}
	control, f := play(t, calm).Figures, play(t, jammed).Figures
	t.Logf("after a jam, caught up in %s; %+v", f.CatchUp, f.Links)
	t.Logf("after a cut, caught up in %s; %+v", control.CatchUp, control.Links)
	if limit := control.Links.PeakSending + stuckAtAStore*jammed.Stores; f.Links.PeakSending > limit {
		t.Errorf("%d connections were sending into the jam, and at most %d should be", f.Links.PeakSending, limit)
	}
	if f.CatchUp == 0 || f.CatchUp > control.CatchUp+10*time.Second {
		t.Errorf("the jam outlasts its cause: catching up takes %s, and %s after a cut", f.CatchUp, control.CatchUp)
	}
}

// Here the plain sender's frames wait for room as long as Butterfly's do, so only the use of the links decides.
func TestLinksInAnEvenContest(t *testing.T) {
	needs(t, full, takesAMinute)
	t.Parallel()
	contest(t, func(seed uint64) Setup {
		s := fullBuffers(seed)
		s.Wait = 4 * time.Second
		return s
	}, 100)
}

// TestLinksSweep prints the table in docs/links.md. It goes beyond where the link works well, so it demands only the promises.
func TestLinksSweep(t *testing.T) {
	needs(t, long, "it takes a quarter of an hour: use -long")
	for _, c := range []struct {
		frame      int64
		oneWay     time.Duration
		connection float64
	}{
		{100e3, wanDelay, 0}, {100e3, 150 * time.Millisecond, 0}, {4e6, wanDelay, 0}, {4e6, 150 * time.Millisecond, 0},
		{50e6, 100 * time.Millisecond, 0}, {50e6, 150 * time.Millisecond, 0}, {50e6, wanDelay, 10e6}, {50e6, wanDelay, 5e6},
	} {
		for _, drops := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d B, %s, %.0f B a second, drops %v", c.frame, c.oneWay, c.connection, drops), func(t *testing.T) {
				t.Parallel()
				s := shortOutage()
				s.FrameSize, s.Connection, s.Drops = c.frame, c.connection, drops
				s.Faults = append(s.Faults, Fault{At: time.Second, For: 2 * time.Minute, Kind: Reroute, Location: Sites[1], Delay: c.oneWay})
				f := play(t, s).Figures
				t.Logf("%s: use %.2f; live transit p50 %s, and p99 %s while catching up", t.Name(), f.Links.Use, f.Links.MedianTransit, f.Links.CatchUpTransit)
			})
		}
	}
}
