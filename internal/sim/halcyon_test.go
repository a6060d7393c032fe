package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

var long = flag.Bool("long", false, "play the three failures at their true length, and measure the pins' share")

// TestHalcyon is always at the true size. Without -long the failures last a few seconds.
func TestHalcyon(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("one goroutine, and minutes of CPU")
	}
	links, sag, dark, preempt, share := []float64{1.5}, 40*time.Second, 40*time.Second, 90*time.Second, 2.0
	if *long {
		links, sag, dark, preempt, share = []float64{1.2, 1.5, 2.5}, 20*time.Minute, 2*time.Hour, time.Hour, 0.05
	}
	for _, link := range links {
		for name, setup := range map[string]Setup{
			"sag": Outage(link, 0.4, sag), "dark": Outage(link, 0, dark), "preemption": Preemption(link, share, preempt),
		} {
			t.Run(fmt.Sprint(name, "-", link), func(t *testing.T) {
				t.Parallel()
				f := measure(t, setup)
				if f.Refused > 0 || f.Taken != setup.Streams*int(setup.Frames) || f.Results != f.Taken {
					t.Error("not every frame was taken and processed")
				}
			})
		}
	}
}

func measure(t *testing.T, setup Setup) Figures {
	f, violation := Run(setup)
	t.Logf("%+v", f)
	if violation != nil {
		t.Error(violation)
	}
	return f
}
