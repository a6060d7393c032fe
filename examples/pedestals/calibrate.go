package pedestals

import (
	"context"
	"encoding/json"
	"fmt"
	"math"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/program"
)

// A Calibration is the sum of a pass's outputs.
type Calibration struct {
	Spectrum Spectrum
	streams  map[string]*Output
}

// Calibrate adds up a pass's outputs as they are committed, and returns when the pass is complete.
// Follow gives each result once, so no frame counts twice, and it fails unless the pass is whole in the end.
func Calibrate(ctx context.Context, c *client.Client, run uint64, pass string) (*Calibration, error) {
	calibration := new(Calibration)
	add := func(name client.Name) error {
		output, err := c.Get(ctx, name)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		return calibration.add(name.Stream, output)
	}

	// An output that cannot be read now is made again before its pass is complete.
	later := map[client.Name]bool{}
	for result, err := range c.Follow(ctx, run, pass, "") {
		if err != nil {
			return nil, err
		}
		name := client.Name{Run: run, Pass: pass, Stream: result.Stream, Frame: result.Frame}
		if result.ReplacedIn != "" || result.Status == client.OK && add(name) != nil {
			later[name] = true
		}
	}
	if len(later) == 0 {
		return calibration, nil
	}
	for result, err := range c.Results(ctx, run, pass, "") {
		if err != nil {
			return nil, err
		}
		name := client.Name{Run: run, Pass: pass, Stream: result.Stream, Frame: result.Frame}
		if !later[name] {
			continue
		}
		if name, err = result.Output(run, pass); err != nil {
			return nil, err
		}
		if err := add(name); err != nil {
			// Only an output whose frame is lost may be left out. The listing cannot say so: its keeper may not yet know of the replacement.
			if story, _ := c.Story(ctx, name); story.State != client.Lost {
				return nil, err
			}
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

// Constants are a run's calibration, as a file for Reconstruct.
type Constants struct {
	Pedestals map[string][channels]float64 `json:"pedestals"`
	// Spectrum is that of the run in which they were measured.
	Spectrum Spectrum `json:"spectrum"`
}

func (c *Calibration) constants() Constants {
	constants := Constants{Pedestals: map[string][channels]float64{}, Spectrum: c.Spectrum}
	for stream, sum := range c.streams {
		var pedestals [channels]float64
		for channel, count := range sum.EmptyCount {
			pedestals[channel] = nominalPedestal
			if count > 0 {
				pedestals[channel] = math.Round(10*float64(sum.EmptySum[channel])/float64(count)) / 10
			}
		}
		constants.Pedestals[stream] = pedestals
	}
	return constants
}

// Parameters are the measured pedestals, as parameters for Reconstruct.
func (c *Calibration) Parameters() map[string]string {
	parameters := map[string]string{}
	for stream, pedestals := range c.constants().Pedestals {
		text, _ := json.Marshal(pedestals) // finite numbers always marshal
		parameters[stream] = string(text)
	}
	return parameters
}

// MeasurePedestals is Calibrate as a program, for a pass whose one task reads all of Reconstruct's outputs. Its output is Constants.
func MeasurePedestals(task program.Frame) ([]byte, error) {
	var c Calibration
	if err := eachOutput(task, c.add); err != nil {
		return nil, err
	}
	return json.Marshal(c.constants())
}
