package link

import "time"

// burst is how much of its cap a link that has been idle may make up for. It outlasts a window's horizon.
const burst = time.Second

// An allowance is the bytes that a capped link may still carry. It grows at the cap's rate, and falls by what arrives.
// No more than that may be on the way, so it settles at what the cap carries in a round trip.
type allowance struct {
	rate, bytes float64 // a rate of 0 is no cap
	asOf        time.Time
}

// Cap keeps the link to a mean of so many bytes a second. With 0 it carries all that it can.
func (a *Allocator) Cap(rate int64) {
	if a.allowance.rate == float64(rate) {
		return
	}
	a.allowance = allowance{rate: float64(rate)}
	a.window.probed = 0 // the rate that it knows may be the old cap's
}

// limit takes in the bytes that have arrived, and returns how much of a window may be used.
func (l *allowance) limit(now time.Time, arrived map[string]int64, window int64) int64 {
	if l.rate == 0 {
		return window
	}
	if !l.asOf.IsZero() {
		l.bytes = min(l.bytes+l.rate*now.Sub(l.asOf).Seconds(), l.rate*burst.Seconds())
	}
	l.asOf = now
	var sum int64
	for _, bytes := range arrived {
		sum += bytes
	}
	l.bytes -= float64(sum)
	return min(window, max(int64(l.bytes), 0))
}
