package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
)

// TestPinShare measures what pins buy and cost, for journal/custody.md.
func TestPinShare(t *testing.T) {
	if !*long {
		t.Skip("a measurement: use -long")
	}
	const s = time.Second
	schedules := map[string][]Fault{
		// Short troubles, each repaid before the next.
		"blips": {
			{At: 20 * s, For: 10 * s, Kind: Cut, Location: Sites[1]},
			{At: 70 * s, For: 20 * s, Kind: Cut, Location: Sites[0]},
			{At: 160 * s, For: 60 * s, Kind: Sag, Location: Sites[1], To: 0.4},
			{At: 190 * s, For: 20 * s, Kind: PowerLoss, Location: Sites[0], Role: cluster.Store, Index: []int{1}},
			{At: 300 * s, For: 60 * s, Kind: Cut, Location: Sites[1]},
		},
		// One site goes, the pins run out, and at 2m0s the other goes for a minute.
		"both": {
			{At: 20 * s, For: 220 * s, Kind: Cut, Location: Sites[1]},
			{At: 120 * s, For: 60 * s, Kind: Cut, Location: Sites[0]},
		},
		// The same, but for longer than any buffer lasts.
		"longer": {
			{At: 20 * s, For: 220 * s, Kind: Cut, Location: Sites[1]},
			{At: 120 * s, For: 100 * s, Kind: Cut, Location: Sites[0]},
		},
	}
	for name, faults := range schedules {
		for _, share := range []float64{0, 0.1, 0.25, 0.5, 0.75} {
			t.Run(fmt.Sprint(name, "-", share), func(t *testing.T) {
				t.Parallel()
				setup := Halcyon(1.5, faults[len(faults)-1].At+3*time.Minute).Tenth()
				setup.Skew, setup.PinShare, setup.Faults, setup.Settle = 0.7, share, faults, 20*time.Minute
				measure(t, setup)
			})
		}
	}
}
