package sim

import (
	"testing"
	"time"
)

// Bug 971. Ridgeway has the first frames, and its short link has not brought their outputs when Corbel goes dark.
// The control has a grace that outlasts the outage, and so no redo.
func TestOutputsThatASiteIsOwedAreNotMadeAgain(t *testing.T) {
	t.Parallel()
	s := chainThrough(
		Fault{At: 10 * time.Second, For: 15 * time.Second, Kind: Cut, Location: Sites[0]},
		Fault{At: 25 * time.Second, For: 10 * time.Second, Kind: Sag, Location: Sites[0], To: 0.3},
		Fault{At: 35 * time.Second, For: 25 * time.Second, Kind: Cut, Location: Sites[1]},
	)
	s.Passes, s.Commands, s.Work, s.Slots, s.StoreGrace = nil, nil, 8*time.Second, 20, 10*time.Minute
	control := play(t, s)
	s.StoreGrace = 10 * time.Second
	switch f := play(t, s); {
	case f.Attempts > control.Attempts+f.Taken:
		t.Errorf("%d attempts, against %d: the bug explains only one redo of each frame", f.Attempts, control.Attempts)
	case f.Attempts > control.Attempts+f.Taken/20:
		t.Skipf("expected to fail: %d attempts, against %d; see journal/bugs/bug-971-a-needless-redo.md",
			f.Attempts, control.Attempts)
	}
}
