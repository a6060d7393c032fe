package pedestals

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/halcyon-daq/butterfly/program"
)

const (
	// ticks is how many steps of the clock a frame lasts.
	ticks = 1 << 16
	// window is how many ticks apart two streams may see the same shower.
	window = 2
)

// Times is a histogram of when in their frames pulses came.
type Times [32]int

func (t *Times) fill(tick int) { t[tick*len(t)/ticks]++ }

// A Search is what Coincide finds in a time slice, or AddSearches in a run.
type Search struct {
	// Single is all the pulses of the first stream, and Coincident those that every other stream has too.
	Single     Times `json:"single"`
	Coincident Times `json:"coincident"`
	// Slices counts those that were whole. One that lacks a stream could show no coincidence, and is left out.
	Slices int `json:"slices"`
}

// Coincide processes one time slice: the same frame of every stream.
func Coincide(slice program.Frame) ([]byte, error) {
	var search Search
	var streams [][]int
	for _, in := range slice.Inputs {
		if in.Missing != "" {
			return json.Marshal(search)
		}
		data, err := in.Read()
		if err != nil {
			return nil, err
		}
		streams = append(streams, pulsesIn(data))
	}
	if len(streams) < 2 {
		return nil, fmt.Errorf("a coincidence needs a group of streams, and %s has %d", slice.Stream, len(streams))
	}
	for _, tick := range streams[0] {
		near := func(other int) bool { return max(other-tick, tick-other) <= window }
		search.Single.fill(tick)
		if !slices.ContainsFunc(streams[1:], func(pulses []int) bool { return !slices.ContainsFunc(pulses, near) }) {
			search.Coincident.fill(tick)
		}
	}
	search.Slices = 1
	return json.Marshal(search)
}

func pulsesIn(data []byte) (pulses []int) {
	for sample := range slices.Chunk(data, sampleSize) {
		if len(sample) == sampleSize && sample[1] == pulseTrigger {
			pulses = append(pulses, int(binary.LittleEndian.Uint16(sample[2:])))
		}
	}
	return pulses
}

// AddSearches is a program that adds up outputs of Coincide, or its own.
func AddSearches(task program.Frame) ([]byte, error) {
	var sum Search
	err := eachOutput(task, func(_ string, output []byte) error {
		var part Search
		err := json.Unmarshal(output, &part)
		for bin := range sum.Single {
			sum.Single[bin] += part.Single[bin]
			sum.Coincident[bin] += part.Coincident[bin]
		}
		sum.Slices += part.Slices
		return err
	})
	if err != nil {
		return nil, err
	}
	return json.Marshal(sum)
}

// eachOutput reads the inputs that a task has. Sums need not be of all of them, and the result counts those that are missing.
func eachOutput(task program.Frame, add func(stream string, output []byte) error) error {
	for _, in := range task.Inputs {
		if in.Missing != "" {
			continue
		}
		output, err := in.Read()
		if err == nil {
			err = add(in.Stream, output)
		}
		if err != nil {
			return fmt.Errorf("frame %d of %s: %w", in.Frame, in.Stream, err)
		}
	}
	return nil
}
