package pedestals

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
)

// The simulated detector, in ADC counts.
const (
	line           = 300
	noise          = 6
	pedestalSpread = 25  // between channels
	driftPerFrame  = 0.4 // each pedestal walks at random

	emptiesPerChannel = 2

	// Each frame has many stray pulses, and one shower. The showers come at about the same tick of every frame.
	strayPulses  = 200
	showerTick   = 40000
	showerSpread = 3000

	// FrameSize is the size of every simulated frame.
	FrameSize = 64 << 10
)

// A Detector simulates one stream.
type Detector struct {
	random    *rand.Rand
	pedestals [channels]float64
	showers   *rand.Rand // the same in every stream
}

// NewDetector makes a stream whose frames follow from the seed.
func NewDetector(seed uint64) *Detector {
	d := &Detector{random: rand.New(rand.NewPCG(seed, 0)), showers: rand.New(rand.NewPCG(0, 1))}
	for channel := range d.pedestals {
		d.pedestals[channel] = nominalPedestal + pedestalSpread*d.random.NormFloat64()
	}
	return d
}

// Frame closes the next frame.
func (d *Detector) Frame() []byte {
	for channel := range d.pedestals {
		d.pedestals[channel] += driftPerFrame * d.random.NormFloat64()
	}
	data := make([]byte, 0, FrameSize)
	for i := range FrameSize/sampleSize - strayPulses - 1 {
		channel, trigger, signal := i%channels, hitTrigger, float64(line)
		if i < emptiesPerChannel*channels {
			trigger, signal = emptyTrigger, 0
		}
		adc := math.Round(d.pedestals[channel] + signal + noise*d.random.NormFloat64())
		data = binary.LittleEndian.AppendUint16(append(data, byte(channel), byte(trigger)), uint16(adc))
	}
	pulses := []int{showerTick + int(showerSpread*d.showers.NormFloat64()) + d.random.IntN(window+1)}
	for range strayPulses {
		pulses = append(pulses, d.random.IntN(ticks))
	}
	slices.Sort(pulses)
	for _, tick := range pulses {
		data = binary.LittleEndian.AppendUint16(append(data, 0, pulseTrigger), uint16(tick))
	}
	return data
}
