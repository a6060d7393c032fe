package pedestals

import "math"

// A Spectrum's bins cover the ADC counts, above the pedestal, around the source's line.
const (
	SpectrumLow  = 204
	SpectrumHigh = 396
	binWidth     = 3
)

// A Spectrum is a histogram of the hits' amplitudes.
type Spectrum [(SpectrumHigh - SpectrumLow) / binWidth]int

func (s *Spectrum) fill(amplitude float64) {
	if amplitude >= SpectrumLow && amplitude < SpectrumHigh {
		s[int(amplitude-SpectrumLow)/binWidth]++
	}
}

// Width is the standard deviation of the line, in ADC counts.
func (s *Spectrum) Width() float64 {
	var hits, sum, squares float64
	for bin, count := range s {
		x := float64(bin * binWidth)
		hits += float64(count)
		sum += float64(count) * x
		squares += float64(count) * x * x
	}
	return math.Sqrt(squares/hits - sum*sum/hits/hits)
}
