package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

var schedules = map[string][]Fault{
	// Short troubles, each repaid before the next.
	"blips": {
		{At: 20 * time.Second, For: 10 * time.Second, Kind: Cut, Location: Sites[1]},
		{At: 70 * time.Second, For: 20 * time.Second, Kind: Cut, Location: Sites[0]},
		{At: 160 * time.Second, For: 60 * time.Second, Kind: Sag, Location: Sites[1], To: 0.4},
		{At: 190 * time.Second, For: 20 * time.Second, Kind: PowerLoss, Location: Sites[0], Role: cluster.Store, Index: []int{1}},
		{At: 300 * time.Second, For: 60 * time.Second, Kind: Cut, Location: Sites[1]},
	},
	// One site goes, the pins run out, and at 2m0s the other goes for a minute.
	"both": {
		{At: 20 * time.Second, For: 220 * time.Second, Kind: Cut, Location: Sites[1]},
		{At: 120 * time.Second, For: 60 * time.Second, Kind: Cut, Location: Sites[0]},
	},
	// The same, but for longer than any buffer lasts.
	"longer": {
		{At: 20 * time.Second, For: 220 * time.Second, Kind: Cut, Location: Sites[1]},
		{At: 120 * time.Second, For: 100 * time.Second, Kind: Cut, Location: Sites[0]},
	},
}

// A full buffer with a hot stream must not go on refusing long after a site has come back.
func TestAHotBufferGetsItsShareAfterAnOutage(t *testing.T) {
	needs(t, full, "a minute of CPU: use -full")
	t.Parallel()
	if f := measure(t, uneven(0.1, schedules["both"])); f.Refused > 0 {
		t.Errorf("%d frames were refused", f.Refused)
	}
}

func uneven(pinShare float64, faults []Fault) Setup {
	setup := Halcyon(1.5, faults[len(faults)-1].At+3*time.Minute).Part(10)
	setup.Skew, setup.PinShare, setup.Faults, setup.Settle = 0.7, pinShare, faults, 20*time.Minute
	return setup
}

// TestPinShare measures what pins buy and cost, for journal/custody.md.
func TestPinShare(t *testing.T) {
	needs(t, long, "a measurement: use -long")
	for name, faults := range schedules {
		for _, share := range []float64{0, 0.1, 0.25, 0.5, 0.75} {
			t.Run(fmt.Sprint(name, "-", share), func(t *testing.T) {
				t.Parallel()
				measure(t, uneven(share, faults))
			})
		}
	}
}
