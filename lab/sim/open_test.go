package sim

import (
	"strings"
	"testing"
	"time"
)

// Bug 4062.
func TestABackfillThatBeganInASagYieldsToLiveFrames(t *testing.T) {
	needs(t, full, "it is expected to fail: use -full")
	t.Parallel()
	transit := func(kind Kind) time.Duration {
		s := fullBuffers(79)
		s.Rival = false
		s.Faults = []Fault{{At: 5 * time.Second, For: 35 * time.Second, Kind: kind, To: 0.1, Location: Sites[0]}}
		return play(t, s).Links.CatchUpTransit
	}
	switch afterSag, afterCut := transit(Sag), transit(Cut); {
	case afterSag > time.Minute:
		t.Errorf("a live frame takes %s after a sag, which is more than the bug explains", afterSag)
	case afterSag > afterCut+5*time.Second:
		t.Skipf("expected to fail: a live frame takes %s after a sag, and %s after a cut", afterSag, afterCut)
	}
}

// This is what is left of bug 832.
func TestABusyWorkerGetsTheFramesThatOnlyAnotherKeeperReaches(t *testing.T) {
	needs(t, full, "it is expected to fail: use -full")
	t.Parallel()
	switch withOne, withTwo := waitsBesideBlindKeepers(t, 80*time.Second); {
	case withOne > 2*time.Minute: // the faults end after 85 s
		t.Errorf("a frame waited %s, which is more than the bug explains", withOne)
	case withOne > withTwo+30*time.Second:
		t.Skipf("expected to fail: a frame waited %s with one worker, and %s with two", withOne, withTwo)
	}
}

// Bug 3061.
func TestResultsAreOnTimeWhileASiteCatchesUpOnSlowMachines(t *testing.T) {
	needs(t, full, "it is expected to fail: use -full")
	t.Parallel()
	s := Random(1)
	s.MachineSpeed, s.Frames, s.Commands = 2.1, 90, nil
	s.Faults = []Fault{{At: 5 * time.Second, For: 35 * time.Second, Kind: Cut, Location: Sites[1]}}
	if v := value(simulator.Run(s)).Violation; v != nil && strings.Contains(v.What, "after its close") {
		s.Deadline *= 3
		playOn(t, s, v, "bug-3061-late-results-on-slow-machines.md")
	} else if v != nil {
		t.Fatalf("%v\n%s", v, describe(s))
	}
}
