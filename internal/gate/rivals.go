package gate

import (
	"os"
	"slices"
	"time"
)

// Rival is an experiment: another way to admit backfill, in place of the window.
// Live copies share the window as before, and backfill stays outside it.
//
//	greedy   all of it, at once
//	between  a window's worth, only while no live frame is waiting or arriving
//	rate     a site-wide rate, raised while live frames are on time and cut when they are not
var Rival = os.Getenv("BUTTERFLY_BACKFILL")

const liveTarget = 1200 * time.Millisecond

type rival struct {
	rate, tokens     float64
	filled, adjusted time.Time
	worst            time.Duration
}

// admitRival says how many of the backfill requests at the end of a report may start.
func (g *Gate) admitRival(now time.Time, backfill []Request) (admitted int) {
	r := &g.rival
	room := float64(g.Window())
	for _, s := range g.stores {
		room -= float64(s.Backfilling)
		r.worst = max(r.worst, s.LiveAge)
	}
	switch Rival {
	case "greedy":
		return len(backfill)
	case "between":
		if slices.ContainsFunc(g.stores, func(s *report) bool { return s.LiveAge > 0 }) {
			return 0
		}
	case "rate":
		if now.Sub(r.adjusted) > Horizon {
			if r.worst > liveTarget {
				r.rate *= 0.9
			} else if len(backfill) > 0 {
				r.rate = r.rate*1.02 + 100e3
			}
			r.worst, r.adjusted = 0, now
		}
		r.tokens = min(r.tokens+r.rate*now.Sub(r.filled).Seconds(), r.rate*Horizon.Seconds())
		r.filled, room = now, r.tokens
	}
	for ; admitted < len(backfill) && room > 0; admitted++ {
		room -= float64(backfill[admitted].Weight)
		g.stores[len(g.stores)-1].Backfilling += backfill[admitted].Weight
	}
	r.tokens = room
	return admitted
}
