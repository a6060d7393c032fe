package health

import (
	"slices"
	"sort"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// maxMarks bounds what is remembered of one stream.
const maxMarks = 128

// arrivals dates a stream's frames. Inventories carry frame numbers and no times,
// so the keeper remembers when the stream's length grew, by its own monotonic clock.
type arrivals struct {
	marks []mark // oldest first
}

// A mark is when a stream was first known to have so many frames.
type mark struct {
	known uint32
	at    time.Time
}

func (a *arrivals) note(now time.Time, known uint32) {
	if len(a.marks) > 0 && known <= a.marks[len(a.marks)-1].known {
		return
	}
	if a.marks = append(a.marks, mark{known, now}); len(a.marks) > maxMarks {
		i := a.leastUseful(now)
		a.marks = slices.Delete(a.marks, i, i+1)
	}
}

// latest is when the stream last grew, or else was first noted.
func (a *arrivals) latest() time.Time { return a.marks[len(a.marks)-1].at }

// leastUseful is the mark whose neighbours are closest together for their age.
// Forgetting it keeps the error of every age a small share of that age.
func (a *arrivals) leastUseful(now time.Time) (best int) {
	least := 2.0
	for i := 1; i < len(a.marks)-1; i++ {
		before, after := a.marks[i-1].at, a.marks[i+1].at
		if blur := float64(after.Sub(before)) / float64(now.Sub(before)); blur < least {
			best, least = i, blur
		}
	}
	return best
}

// oldest is the age of the first of some frames. Those that were heard of together,
// as by a keeper that has just started or was cut off, are taken to be a period apart.
func (a *arrivals) oldest(now time.Time, s Stream, frames frame.Set) time.Duration {
	if frames.Empty() {
		return 0
	}
	n := frames[0].From
	i := sort.Search(len(a.marks), func(i int) bool { return a.marks[i].known > n })
	if i == len(a.marks) {
		return 0
	}
	heard, limit := now.Sub(a.marks[i].at), s.Age
	if i > 0 {
		limit = now.Sub(a.marks[i-1].at)
	}
	before := min(float64(a.marks[i].known-1-n)*float64(s.Period), float64(limit-heard))
	return heard + time.Duration(max(before, 0))
}
