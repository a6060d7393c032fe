package custody

import "time"

const (
	// A full buffer is draining if a store has read from it, or taken a copy, within drainingFor.
	drainingFor = 5 * time.Second
	// RoomWait is how far the sites may fall behind the detector while a frame waits for room.
	RoomWait = 4 * time.Second
	// unsteady takes its place until they have fallen that far behind in all. Sites that come back begin unevenly.
	unsteady = 12 * time.Second
	// longestWait ends a wait even if the sites all but keep pace.
	longestWait = 30 * time.Second
)

// Patience is how long a frame that finds no room should wait at least. A refusal is for
// good, so it is worth a moment of the detector's time, but only while room is being made.
func (c *Custody) Patience(now time.Time) time.Duration {
	if now.Sub(c.moved) <= drainingFor {
		return RoomWait
	}
	return 0
}

// A tally is how many bytes had asked for room at some moment, and how many the sites had cleared.
type tally struct {
	at             time.Time
	asked, cleared int64
}

func (c *Custody) tally(now time.Time) tally { return tally{now, c.asked, c.cleared} }

// move notes that room is being made. What the sites lost while they were away is not held against them.
func (c *Custody) move(now time.Time) {
	if c.Patience(now) == 0 {
		c.level = c.tally(now)
	}
	c.moved = now
}

// A Wait is how things stood when a frame asked for room, and when WaitLeft was first asked about it.
type Wait struct {
	began, judged tally
	bears         time.Duration // how far the sites may fall behind meanwhile
}

// BeginWait is told of each frame that asks for room.
func (c *Custody) BeginWait(now time.Time, size int64) *Wait {
	w := &Wait{began: c.tally(now), bears: RoomWait}
	if c.asked-c.cleared <= c.level.asked-c.level.cleared {
		c.level = w.began
	}
	if c.untilBehind(now, c.level, unsteady) > 0 {
		w.bears = unsteady
	}
	c.asked += size
	return w
}

// WaitLeft is promise 6: a draining buffer refuses a frame only once the sites have shown that they are too slow.
// A fixed wait would not do, because room comes in lumps, so a queue that stands at any limit overruns it by chance.
func (c *Custody) WaitLeft(now time.Time, w *Wait) time.Duration {
	holds := c.senderHolds(now, w.began)
	if w.judged.at.IsZero() {
		w.judged = c.tally(now)
	} else { // the frame may have come in a burst, which says nothing of the detector's rate
		holds = max(holds, c.senderHolds(now, w.judged))
	}
	return min(c.untilBehind(now, w.began, w.bears), holds-now.Sub(w.began.at), drainingFor-now.Sub(c.moved))
}

// senderHolds is the longest that a sender is kept waiting: three quarters of the buffer's own time.
func (c *Custody) senderHolds(now time.Time, from tally) time.Duration {
	lasts := float64(now.Sub(from.at)) * float64(c.capacity) / float64(max(c.asked-from.asked, 1))
	return time.Duration(min(0.75*lasts, float64(longestWait)))
}

// untilBehind is how soon the sites will have lost so much time since a moment, at their pace since then.
func (c *Custody) untilBehind(now time.Time, from tally, by time.Duration) time.Duration {
	return time.Duration(float64(by)/max(1-c.pace(from), 1e-3)) - now.Sub(from.at)
}

// pace is what the sites have cleared since a moment, as a share of what has asked for room.
func (c *Custody) pace(from tally) float64 {
	return float64(c.cleared-from.cleared) / float64(max(c.asked-from.asked, 1))
}

// Overdraw makes room beyond the capacity, for a frame of the buffer's own whose sender can wait no longer.
//
// Sites that take frames free their room only seconds later, and in lumps. So a buffer that stands at its limit needs
// slack which the outage or overload that brought it there could not use up. It gets none while nothing drains, and
// otherwise as much of a second capacity as the sites' pace is of the detector's.
func (c *Custody) Overdraw(now time.Time, w *Wait, size int64) bool {
	pace := min(c.pace(w.began), 1)
	if c.untilBehind(now, c.level, unsteady) > 0 {
		pace = 1
	}
	limit := c.Limit() + int64(pace*float64(c.capacity))
	if c.Patience(now) == 0 || c.used+size > min(limit, 2*c.capacity, c.disk) {
		return false
	}
	c.used += size
	return true
}

// credit counts so many of a frame's bytes as cleared. Its first copy frees no room, but is half of the work.
func (c *Custody) credit(e *entry, bytes int64) {
	if bytes > e.cleared {
		c.cleared, e.cleared = c.cleared+bytes-e.cleared, bytes
	}
}
