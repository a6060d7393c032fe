package testbed

import "slices"

// A series is one figure's readings, in order of time.
type series []reading

type reading struct{ at, value float64 }

// rate is how fast a counter rose between two times, a second. A counter
// that fell began again from nothing, with its process.
func (s series) rate(from, to float64) (rate float64) {
	for i := 1; i < len(s); i++ {
		before, now := s[i-1], s[i]
		rise := now.value - before.value
		if rise < 0 {
			rise = now.value
		}
		if overlap := min(now.at, to) - max(before.at, from); overlap > 0 {
			rate += rise / (now.at - before.at) * overlap / (to - from)
		}
	}
	return rate
}

// within is the readings from one time up to another.
func (s series) within(from, to float64) series {
	return slices.DeleteFunc(slices.Clone(s), func(r reading) bool { return r.at < from || r.at >= to })
}

func (s series) values() numbers { return each(s, func(r reading) float64 { return r.value }) }

func (s series) peak() float64 { return s.values().most() }

func (s series) last() reading {
	if len(s) == 0 {
		return reading{}
	}
	return s[len(s)-1]
}

// numbers are one figure of several hosts or nodes. Each summary of none is 0.
type numbers []float64

func each[T any](items []T, figure func(T) float64) (all numbers) {
	for _, item := range items {
		all = append(all, figure(item))
	}
	return all
}

func (n numbers) sum() (sum float64) {
	for _, x := range n {
		sum += x
	}
	return sum
}

func (n numbers) least() float64 {
	if len(n) == 0 {
		return 0
	}
	return slices.Min(n)
}

func (n numbers) most() float64 { return slices.Max(append(numbers{0}, n...)) }

func (n numbers) median() float64 {
	if len(n) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(n))[len(n)/2]
}

// ratio is 0 where there is nothing to divide by.
func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}
