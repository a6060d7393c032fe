package sim

import (
	"testing"
	"time"
)

// besideLargeOutputs plays a run whose prompt pass and two later passes make outputs of three times a frame's size.
func besideLargeOutputs(t *testing.T, limit point) Figures {
	s := (limit + ",streams=6,stores=3,size=4e6,buffer=15,outage=0").setup()
	s.OutputSize, s.Work = 3, time.Second
	for _, pass := range []string{"a", "b"} {
		s.Commands = append(s.Commands, Command{At: 15 * time.Second, Verb: BeginPass, Run: run, Pass: pass})
	}
	f := play(t, s).Figures
	t.Logf("the fullest buffer %.0f%%, %d results, %d attempts", 100*f.PeakFill, f.Results, f.Attempts)
	return f
}

// Bug 941. Every output went before the frames, at the links, the disks and the stores' machines.
func TestLargeOutputsCostNoFrame(t *testing.T) {
	needs(t, full, takesAMinute)
	t.Parallel()
	for _, limit := range []point{"link=1.5", "link=10,disk=1.8", "link=10,machine=4"} {
		t.Run(string(limit), func(t *testing.T) {
			t.Parallel()
			if f := besideLargeOutputs(t, limit+",after=40"); f.Refused > 0 || f.Results == 0 {
				t.Errorf("%d frames were refused, and %d have a result", f.Refused, f.Results)
			}
		})
	}
}

// The outputs make frames late for a moment, and the extra copies that follow must stop (bug 1020).
func TestLargeOutputsCostNoFrameOnMachinesWithLittleToSpare(t *testing.T) {
	needs(t, full, takesAMinute)
	t.Parallel()
	if f := besideLargeOutputs(t, "link=10,machine=2.75,after=100"); f.Refused > 0 {
		t.Errorf("%d frames were refused, and %d had an extra copy", f.Refused, f.Extras)
	}
}

// Bug 971. Corbel goes dark with frames and outputs that Ridgeway is still owed. A redo could run only on its return.
func TestOutputsAreNotRedoneWhileTheirFramesAreOutOfReach(t *testing.T) {
	t.Parallel()
	s := chainThrough(
		Fault{At: 5 * time.Second, For: 30 * time.Second, Kind: Cut, Location: Sites[0]},
		Fault{At: 34 * time.Second, For: 30 * time.Second, Kind: Cut, Location: Sites[1]},
		Fault{At: 60 * time.Second, For: 30 * time.Second, Kind: Sag, Location: Sites[0], To: 0.2},
	)
	s.Passes, s.Commands, s.StoreGrace, s.PinShare = nil, nil, 10*time.Second, 0.05
	if f := play(t, s); f.Attempts > f.Taken*5/4 {
		t.Errorf("%d frames had %d attempts", f.Taken, f.Attempts)
	}
}
