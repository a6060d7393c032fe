// Package pedestals is a small but whole analysis, to copy and change: a
// detector, the program that workers run on its frames, and the calibration
// that one run's outputs give the next.
//
// The detector watches a source with a single line. Every channel adds its own
// pedestal to what it measures, and the pedestals drift. A frame has too few
// empty triggers to measure them well, but a run has enough. Uncalibrated, the
// line is smeared by the spread of the pedestals; calibrated, only by noise and
// by the drift since the last run.
//
// Each stream also times the pulses of a veto counter. Nearly all are noise, but
// now and then a shower crosses every stream at once. No stream alone can show
// those; a task that reads the same frame of all of them can (coincide.go).
package pedestals

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"

	"github.com/halcyon-daq/butterfly/program"
)

// A frame is a sequence of samples: a byte for the channel, a byte for the
// trigger, and the ADC's count in two bytes, little-endian.
const (
	sampleSize = 4
	channels   = 32

	emptyTrigger = 0 // the channel was read with nothing in it
	hitTrigger   = 1
	pulseTrigger = 2 // the two bytes are not a count, but the tick at which the veto counter fired

	// nominalPedestal is assumed of a channel that was never calibrated.
	nominalPedestal = 400
)

// An Output is what Reconstruct makes of one frame.
type Output struct {
	Spectrum Spectrum `json:"spectrum"`
	// EmptySum over EmptyCount is each channel's pedestal. Unlike means, they add up over a run.
	EmptySum   [channels]int `json:"empty_sum"`
	EmptyCount [channels]int `json:"empty_count"`
}

// Reconstruct processes one frame.
func Reconstruct(f program.Frame) ([]byte, error) {
	pedestals, err := pedestalsFor(f)
	if err != nil {
		return nil, err
	}
	if len(f.Data)%sampleSize != 0 {
		return nil, fmt.Errorf("%d bytes are not whole samples", len(f.Data))
	}

	var out Output
	for rest := f.Data; len(rest) > 0; rest = rest[sampleSize:] {
		channel, trigger, adc := rest[0], rest[1], binary.LittleEndian.Uint16(rest[2:])
		switch {
		case channel >= channels:
			return nil, fmt.Errorf("channel %d does not exist", channel)
		case trigger == emptyTrigger:
			out.EmptySum[channel] += int(adc)
			out.EmptyCount[channel]++
		case trigger == hitTrigger:
			out.Spectrum.fill(float64(adc) - pedestals[channel])
		}
	}
	return json.Marshal(out)
}

// pedestalsFor finds a stream's pedestals in the pass's file "calibration", which holds Constants,
// or in the parameter that is named after the stream, as a JSON list. With neither they are nominal.
func pedestalsFor(f program.Frame) (pedestals [channels]float64, _ error) {
	for i := range pedestals {
		pedestals[i] = nominalPedestal
	}
	if path := f.File("calibration"); path != "" {
		var constants Constants
		text, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(text, &constants)
		}
		if measured, ok := constants.Pedestals[f.Stream]; ok || err != nil {
			return measured, err
		}
	}
	if text, ok := f.Parameters[f.Stream]; ok {
		if err := json.Unmarshal([]byte(text), &pedestals); err != nil {
			return pedestals, fmt.Errorf("parameter %s: %w", f.Stream, err)
		}
	}
	return pedestals, nil
}
