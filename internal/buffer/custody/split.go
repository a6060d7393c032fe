package custody

import (
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/timing"
)

const (
	// splitHold is how long a split goes on after a frame was last late at both sites.
	// It doubles, up to maxSplitHold, each time that frames are soon late again.
	splitHold, maxSplitHold = 10 * time.Second, 160 * time.Second
	// A backlog has grown once it is one part in marginShare of the buffer above its least. Less may be chance.
	marginShare = 8
)

// While both sites are late, and links are the reason, the sites split the frames: each is left to one of them.
// Two short links then add up, and a frame leaves the readout only once.
//
// A split costs the stores more, so it ends if they are busy. But busy is not full. If the backlog then grows, the
// split begins again, and busy stores end it only if the backlog grows as much again from there.
type split struct {
	on, barred, proven bool
	changed            time.Time // when it last began or ended

	late time.Time     // when a frame was last late at both sites
	hold time.Duration // for how long that counts
	// The backlog is the bytes that no site has, with all that were ever refused.
	// These are what it was when the split last began or ended, and its least since then.
	refused, firstBacklog, leastBacklog int64
}

// noteLateness is told of each frame that is under way.
func (s *split) noteLateness(now time.Time, e *entry) {
	if e.sites != noSite || now.Sub(e.since) <= timing.FrameLate+Crossing(e.Size) {
		return
	}
	switch calm := now.Sub(s.late); {
	case calm > s.hold+3*splitHold:
		s.hold = splitHold
	case calm > s.hold:
		s.hold = min(2*s.hold, maxSplitHold)
	}
	s.late = now
}

// leftToOther reports whether, in a split, a frame that no site has is the other site's. A new one goes
// to the quicker site, and a late one to whichever has room for it first.
func (c *Custody) leftToOther(now time.Time, mine, other *slot) bool {
	switch {
	case c.stranded(now, mine), c.stranded(now, other):
		return mine.live()
	case mine.live() != other.live():
		return other.live()
	case mine.crossing(now) != other.crossing(now):
		return other.crossing(now)
	case !mine.live() && now.Sub(mine.frame.since) >= timing.FrameLate:
		return false
	}
	return other.site == c.quickerSite(now, mine.frame)
}

// stranded reports whether an order has long waited to begin, while the other site has none of this buffer's.
// A pin that is due cannot wait for that. It is enough that the other site has finished a later order.
func (c *Custody) stranded(now time.Time, s *slot) bool {
	if !s.live() || s.crossing(now) || now.Sub(s.order.sent) <= timing.SecondSite {
		return false
	}
	other := &c.routes[1-s.site].lanes[liveCopy]
	return other.ordered == 0 || c.pinsDue && s.frame.Mark == frame.Pinned && other.front.After(s.order.sent)
}

// quickerSite is the stream's first site, unless the other is well ahead.
func (c *Custody) quickerSite(now time.Time, e *entry) int {
	first := c.placement.FirstSite(e.Key.Stream)
	if c.routes[first].lanes[liveCopy].lag(now) > c.routes[1-first].lanes[liveCopy].lag(now)+timing.FrameLate {
		return 1 - first
	}
	return first
}

// noteStrain is told of each word from a site's stores, and whether that store is busy.
func (r *route) noteStrain(strained bool) {
	const kept = 7.0 / 8
	if r.strain *= kept; strained {
		r.strain += 1 - kept
	}
}

// strained reports whether a third of the site's stores have lately been busy.
func (r *route) strained() bool { return r.strain > 1.0/3 }

func (c *Custody) storesSetThePace() bool { return c.routes[0].strained() || c.routes[1].strained() }

func (c *Custody) bothStrained() bool { return c.routes[0].strained() && c.routes[1].strained() }

// splitHasServed reports whether a split leaves little backlog, and both sites busy. Its own extra copies may then be
// all that makes frames late, so it would never end. If it is still needed, the backlog grows and it begins again.
func (c *Custody) splitHasServed(backlog int64) bool {
	return c.split.on && c.bothStrained() && backlog < c.room()/marginShare
}

// extrasAreLate reports whether busy stores are behind with copies that cross no link. A split makes more of those.
func (c *Custody) extrasAreLate(now time.Time) bool {
	lag := max(c.routes[0].lanes[extraCopy].lag(now), c.routes[1].lanes[extraCopy].lag(now))
	return lag > timing.SecondSite && c.storesSetThePace()
}

func (c *Custody) splitIsNeeded(now time.Time) bool {
	return min(c.routes[0].answering, c.routes[1].answering) > 0 && now.Sub(c.split.late) < c.split.hold
}

// decideSplit begins or ends a split, and reports whether it has.
func (c *Custody) decideSplit(now time.Time) bool {
	s, was := &c.split, c.split.on
	backlog := c.bytesAt[noSite] + s.refused
	needed := c.splitIsNeeded(now)
	// In a small buffer the frames' own lumps pass for growth over the least. Only that over the first is sure.
	margin := c.room() / marginShare
	if s.on && now.Sub(s.changed) < splitHold { // any split loses ground at first, so it is judged from its peak
		s.firstBacklog = max(s.firstBacklog, backlog)
	}
	switch grown, losing := backlog > s.leastBacklog+margin, backlog > s.firstBacklog+margin; {
	case !needed:
		s.barred, s.proven = c.storesSetThePace(), false
	case c.extrasAreLate(now):
		s.barred = true
	case s.barred && (losing || grown && !c.bothStrained()):
		s.barred, s.proven = false, true
	case c.storesSetThePace() && (losing || !s.proven), c.splitHasServed(backlog):
		s.barred = true
	}
	if s.on = needed && !s.barred; s.on != was || !needed {
		s.changed, s.firstBacklog, s.leastBacklog = now, backlog, backlog
	}
	s.leastBacklog = min(s.leastBacklog, backlog)
	return s.on != was
}
