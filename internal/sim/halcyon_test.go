package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

var long = flag.Bool("long", false, "play the three failures at their true length, and measure the pins' share; takes hours")

// TestHalcyon plays the three failures. Without -long, the true size gets half a minute of each.
func TestHalcyon(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("minutes of CPU, and nothing to race")
	}
	setups := map[string]Setup{
		"sag":        Outage(1.5, 0.4, 30*time.Second),
		"dark":       Outage(2.5, 0, 30*time.Second),
		"preemption": Preemption(1.2, 2, 2*time.Minute),
		"tenth-dark": Outage(1.5, 0, 5*time.Minute).Tenth(),
	}
	if *long {
		clear(setups)
		for _, link := range []float64{1.2, 1.5, 2.5} {
			sag, dark := Outage(link, 0.4, 20*time.Minute), Outage(link, 0, 2*time.Hour)
			preemption := Preemption(link, 0.05, time.Hour)
			many := preemption.Tenth() // with as many workers to preempt, and smaller ones
			many.Workers, many.Slots = preemption.Workers, preemption.Slots/10
			brief, half := dark, dark // the detector stops before the debt is repaid
			brief.Frames, half.Frames = 130*60, min(dark.Frames, 5*3600)
			for name, setup := range map[string]Setup{
				"2h10m-dark": brief, "5h-dark": half,
				"sag": sag, "dark": dark, "preemption": preemption,
				"tenth-sag": sag.Tenth(), "tenth-dark": dark.Tenth(), "tenth-preemption": many,
			} {
				setups[fmt.Sprint(name, "-", link)] = setup
			}
		}
	}
	for name, setup := range setups {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if *long {
				setup.Progress = func(f Figures) { t.Logf("so far: %+v", f) }
			}
			f := measure(t, setup)
			if f.Taken != setup.Streams*int(setup.Frames) || f.Results != f.Taken {
				t.Error("not every frame was taken and processed")
			}
			// The time is virtual. Of the ten seconds, five pass before a site counts as owing nothing.
			if f.Debt > 0 && (f.CatchUp == 0 || f.CatchUp > f.Ideal*5/4+10*time.Second) {
				t.Errorf("catching up took %s, and the link allows %s", f.CatchUp, f.Ideal)
			}
		})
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
