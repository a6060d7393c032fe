package pedestals

import (
	"encoding/json"
	"testing"

	"github.com/halcyon-daq/butterfly/program"
)

func takeRun(t *testing.T, d *Detector, parameters map[string]string) *Calibration {
	t.Helper()
	calibration := new(Calibration)
	for range 20 {
		output, err := Reconstruct(program.Frame{Stream: "s000", Parameters: parameters, Data: d.Frame()})
		if err == nil {
			err = calibration.add("s000", output)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return calibration
}

func TestOneRunCalibratesTheNext(t *testing.T) {
	d := NewDetector(1)
	first := takeRun(t, d, nil)
	second := takeRun(t, d, first.Parameters())
	if before, after := first.Spectrum.Width(), second.Spectrum.Width(); before < 3*noise || after > 1.2*noise {
		t.Errorf("the line's width went from %.1f to %.1f; noise alone gives %d", before, after, noise)
	}
}

func TestOnlyStreamsOfTheSameMomentCoincide(t *testing.T) {
	for lag, want := range []int{20, 0} {
		detectors := []*Detector{NewDetector(0), NewDetector(1), NewDetector(2), NewDetector(3)}
		for range lag {
			detectors[3].Frame()
		}
		found := 0
		for range 20 {
			var slice program.Frame
			for _, d := range detectors {
				slice.Inputs = append(slice.Inputs, program.Input{Data: d.Frame()})
			}
			var search Search
			if output, err := Coincide(slice); err != nil || json.Unmarshal(output, &search) != nil {
				t.Fatal(err)
			}
			for _, count := range search.Coincident {
				found += count
			}
		}
		if found < want || found > want+2 {
			t.Errorf("with one stream %d frames ahead there are %d coincidences, and should be about %d", lag, found, want)
		}
	}
}

func FuzzReconstruct(f *testing.F) {
	f.Add([]byte{0, hitTrigger, 0xbc, 2}, "[400.5]")
	f.Add([]byte{channels, emptyTrigger, 0, 0, 1}, "[1e308]")
	f.Fuzz(func(_ *testing.T, data []byte, pedestals string) {
		_, _ = Reconstruct(program.Frame{Stream: "s", Parameters: map[string]string{"s": pedestals}, Data: data})
	})
}
