// Package pedestals is a small but whole analysis, to copy and change: a
// detector, the program that workers run on its frames, and the calibration
// that one run's outputs give the next.
//
// The detector watches a source with a single line. Every channel adds its own
// pedestal to what it measures, and the pedestals drift. A frame has too few
// empty triggers to measure them well, but a run has enough. Uncalibrated, the
// line is smeared by the spread of the pedestals; calibrated, only by noise and
// by the drift since the last run.
package pedestals

import (
	"encoding/binary"
	"encoding/json"
	"fmt"

	"github.com/halcyon-daq/butterfly/program"
)

// A frame is a sequence of samples: a byte for the channel, a byte for the
// trigger, and the ADC's count in two bytes, little-endian.
const (
	sampleSize = 4
	channels   = 32

	emptyTrigger = 0 // the channel was read with nothing in it
	hitTrigger   = 1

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

// Reconstruct processes one frame. The parameter named after the frame's
// stream, if there is one, is a JSON list of that stream's pedestals.
func Reconstruct(f program.Frame) ([]byte, error) {
	var pedestals [channels]float64
	for i := range pedestals {
		pedestals[i] = nominalPedestal
	}
	if text, ok := f.Parameters[f.Stream]; ok {
		if err := json.Unmarshal([]byte(text), &pedestals); err != nil {
			return nil, fmt.Errorf("parameter %s: %w", f.Stream, err)
		}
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
		default:
			out.Spectrum.fill(float64(adc) - pedestals[channel])
		}
	}
	return json.Marshal(out)
}
