package dispatch

import "time"

// lookAhead outlasts a claim's way through the ledger, and a small frame's to the site.
const lookAhead = 2 * patience

// turnover has when each of a pass's brief attempts ended, for the last lookAhead. As many slots will come free in the
// next, so as many frames are claimed beyond the free slots. Each slot would otherwise stand empty for longer than it
// works. Tasks that take longer than lookAhead are claimed only for a free slot, so that none waits at a busy keeper.
type turnover []time.Time

func (o *turnover) add(now time.Time, took time.Duration) {
	if took < lookAhead {
		*o = append(*o, now)
	}
}

func (o *turnover) count(now time.Time) int {
	for len(*o) > 0 && now.Sub((*o)[0]) > lookAhead {
		*o = (*o)[1:]
	}
	return len(*o)
}
