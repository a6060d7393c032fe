package sim

import (
	"fmt"
	"testing"
	"time"
)

// TestHalcyon plays the three failures with frames of 50 MB. Without -long they are short, and on a part of the streams.
func TestHalcyon(t *testing.T) {
	needs(t, full, "minutes of CPU: use -full")
	t.Parallel()
	setups := map[string]Setup{
		"sag":        Outage(1.5, 0.4, 30*time.Second).Part(10),
		"dark":       Outage(2.5, 0, 30*time.Second).Part(10),
		"preemption": Preemption(Halcyon(1.2, 2*time.Minute).Part(10), 20),
		"5m-dark":    Outage(1.5, 0, 5*time.Minute).Part(80),
	}
	if *long {
		setups["whole-sag"], setups["whole-dark"] = Outage(1.5, 0.4, 30*time.Second), Outage(2.5, 0, 30*time.Second)
		setups["whole-preemption"] = Preemption(Halcyon(1.2, 2*time.Minute), 2)
		for name, s := range map[string]Setup{
			"sized-dark": Outage(1.5, 0, 2*time.Hour).Part(40),
			"sized-sag":  Outage(1.5, 0.4, 20*time.Minute).Part(2),
		} {
			// The stores are as docs/scale.md advises.
			s.FrameSize, s.DiskSpeed, s.MachineSpeed, s.Poll = 50e3, [2]float64{2.7, 2.7}, 5, 10*time.Second
			setups[name] = s
		}
		for _, link := range []float64{1.2, 1.5, 2.5} {
			dark := Outage(link, 0, 2*time.Hour).Part(80)
			dark.Frames = 130 * 60 // the detector stops before the debt is repaid
			setups[fmt.Sprint("2h-dark-", link)] = dark
			setups[fmt.Sprint("20m-sag-", link)] = Outage(link, 0.4, 20*time.Minute).Part(80)
		}
	}
	for name, setup := range setups {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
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

// A limit on bytes that is not written in frame.KiB would be a thousand times too large in most simulations.
func TestHeavyBytesBehaveLikeRealOnes(t *testing.T) {
	needs(t, full, "gigabytes to copy: use -full")
	t.Parallel()
	setup := Halcyon(2.5, 20*time.Second).Part(80)
	setup.Streams, setup.Connection, setup.Settle = 1, 50e6, 3*time.Minute
	setup.Faults = []Fault{{At: time.Second, For: 45 * time.Second, Kind: Cut, Location: Sites[1]}}
	setup.Buffer = 10 * time.Second // so that most frames come back as backfill
	heavy := measure(t, setup)
	setup.RealBytes = true
	if real := measure(t, setup); (heavy.CatchUp - real.CatchUp).Abs() > real.CatchUp/4 {
		t.Errorf("catching up takes %s with real bytes, and %s with heavy ones", real.CatchUp, heavy.CatchUp)
	}
}

func measure(t *testing.T, setup Setup) Figures {
	t.Helper()
	f := play(t, setup).Figures
	t.Logf("%+v", f)
	return f
}
