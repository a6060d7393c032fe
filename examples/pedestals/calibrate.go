package pedestals

import (
	"context"
	"encoding/json"
	"fmt"
	"math"

	"github.com/halcyon-daq/butterfly/client"
)

// A Calibration is the sum of a pass's outputs.
type Calibration struct {
	Spectrum Spectrum
	streams  map[string]*Output
}

// Calibrate adds up a pass's outputs as they are committed, and returns when the
// pass is complete. Follow gives each result once, so no frame counts twice.
func Calibrate(ctx context.Context, c *client.Client, run uint64, pass string) (*Calibration, error) {
	calibration := new(Calibration)
	for result, err := range c.Follow(ctx, run, pass, "") {
		if err != nil {
			return nil, err
		}
		if result.Status != client.OK {
			continue
		}
		name := client.Name{Run: run, Pass: pass, Stream: result.Stream, Frame: result.Frame}
		output, err := c.Get(ctx, name)
		if err == nil {
			err = calibration.add(result.Stream, output)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	return calibration, nil
}

func (c *Calibration) add(stream string, output []byte) error {
	var out Output
	if err := json.Unmarshal(output, &out); err != nil {
		return err
	}
	for bin, count := range out.Spectrum {
		c.Spectrum[bin] += count
	}
	if c.streams == nil {
		c.streams = map[string]*Output{}
	}
	if c.streams[stream] == nil {
		c.streams[stream] = new(Output)
	}
	for channel := range channels {
		c.streams[stream].EmptySum[channel] += out.EmptySum[channel]
		c.streams[stream].EmptyCount[channel] += out.EmptyCount[channel]
	}
	return nil
}

// Parameters are the measured pedestals, in the form that Reconstruct takes.
func (c *Calibration) Parameters() map[string]string {
	parameters := map[string]string{}
	for stream, sum := range c.streams {
		var pedestals [channels]float64
		for channel, count := range sum.EmptyCount {
			pedestals[channel] = nominalPedestal
			if count > 0 {
				pedestals[channel] = math.Round(10*float64(sum.EmptySum[channel])/float64(count)) / 10
			}
		}
		text, _ := json.Marshal(pedestals) // finite numbers always marshal
		parameters[stream] = string(text)
	}
	return parameters
}
