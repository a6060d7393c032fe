package store

import (
	"math"
	"time"

	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// leastShare is what each class may move out of its order, for each byte that the others move. So none starves.
// The prompt pass's share covers outputs of the usual size, which therefore never wait. See journal/one-order.md.
var leastShare = [link.Classes]float64{
	link.PromptClass: 1.0 / 5, link.BackfillClass: 1.0 / 64, link.BackgroundClass: 1.0 / 64,
}

const (
	// shareMemory is for about how long an unused share is kept. It bounds a class's burst.
	shareMemory = 5 * time.Second
	// leastRate, in bytes a second, is each class's share of a store that moves nothing else.
	leastRate = 4 * frame.KiB
)

// shares is a deficit counter for each class. The zero value is ready for use.
type shares struct {
	unused [link.Classes]float64 // in bytes; below zero if the class has had more than its share
	at     time.Time
}

// moved counts some bytes of a transfer of the given size. A class owes for at most one transfer,
// so what it moved while nothing better was waiting is not held against it.
func (s *shares) moved(now time.Time, class link.Class, bytes, size int64) {
	s.advance(now)
	for other, unused := range s.unused {
		if link.Class(other) == class {
			s.unused[other] = max(unused-float64(bytes), min(unused, -float64(size)))
		} else {
			s.unused[other] += leastShare[other] * float64(bytes)
		}
	}
}

// giveBack forgives a class its debt for bytes that were counted, and then not moved.
func (s *shares) giveBack(class link.Class, bytes int64) {
	s.unused[class] = max(s.unused[class], min(s.unused[class]+float64(bytes), 0))
}

// left is how many bytes of its share a class has yet to move.
func (s *shares) left(now time.Time, class link.Class) int64 {
	s.advance(now)
	return int64(s.unused[class])
}

func (s *shares) advance(now time.Time) {
	kept := math.Exp(-now.Sub(s.at).Seconds() / shareMemory.Seconds())
	s.at = now
	for class, unused := range s.unused {
		s.unused[class] = min(unused, unused*kept) + (1-kept)*leastRate*shareMemory.Seconds()
	}
}
