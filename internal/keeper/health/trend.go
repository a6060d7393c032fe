package health

import (
	"slices"

	"github.com/halcyon-daq/butterfly/client"
)

// minTrend is the fewest readings that a slope is drawn through.
const minTrend = 4

// A window is consecutive readings, oldest first. All list the same nodes in the same order.
type window []reading

// since is the readings after the last that matches.
func (w window) since(match func(reading) bool) window {
	for i, r := range slices.Backward(w) {
		if match(r) {
			return w[i+1:]
		}
	}
	return w
}

// rise is what a count has gained. A fall is a restart or a deletion, and takes nothing back.
func (w window) rise(count func(reading) int64) (rise int64) {
	for i := 1; i < len(w); i++ {
		rise += max(count(w[i])-count(w[i-1]), 0)
	}
	return rise
}

// keepsFalling reports whether a count has fallen in each half of the window, which must not be empty.
func (w window) keepsFalling(count func(reading) int) bool {
	middle := count(w[len(w)/2])
	return count(w[0]) > middle && middle > count(w[len(w)-1])
}

// rate is the rise of one node's counter, in a second. What it counted while it was
// silent is left out: that would be heard all at once, as a burst that never was.
func (w window) rate(node int, counter func(client.NodeStatus) int64) float64 {
	w = w.since(func(r reading) bool { return !r.nodes[node].Up })
	if len(w) < 2 {
		return 0
	}
	return float64(w.rise(func(r reading) int64 { return counter(r.nodes[node]) })) / w[len(w)-1].at.Sub(w[0].at).Seconds()
}

// slope is a value's change in a second, by least squares: buffers and debts move
// in a sawtooth, so two end points can show any trend at all.
func (w window) slope(value func(reading) int64) float64 {
	if len(w) < minTrend {
		return 0
	}
	var sumT, sumV, sumTT, sumTV float64
	for _, r := range w {
		t, v := r.at.Sub(w[0].at).Seconds(), float64(value(r)-value(w[0]))
		sumT, sumV, sumTT, sumTV = sumT+t, sumV+v, sumTT+t*t, sumTV+t*v
	}
	n := float64(len(w))
	return (n*sumTV - sumT*sumV) / (n*sumTT - sumT*sumT)
}
