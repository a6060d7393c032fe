package custody

import (
	"cmp"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// gapLength is for how long a site that has skipped a frame leaves that frame's stream to the other site.
// A site that cannot keep up then lacks a few long spans, and not every other frame of every stream.
const gapLength = 16 * time.Second

// A gap is the frames of a stream that arrive until a certain time, and that one site takes only if it has time.
type gap struct {
	site  int
	until time.Time
}

func (c *Custody) inGap(s *slot) bool {
	g := c.gaps[s.frame.Key.Stream]
	return g.site == s.site && s.frame.since.Before(g.until) && !s.frame.once && !c.routes[1-s.site].down()
}

// primaryWanted is how a site is to take a frame. Both sites take every frame, oldest first. A copy that
// the frame's room does not wait for is spare: it gets only the time that the site has left over.
func (c *Custody) primaryWanted(now time.Time, e *entry, site int) kind {
	mine, other := &e.primary[site], &e.primary[1-site]
	switch {
	case c.has(mine):
		return noCopy
	case mine.skipped, c.inGap(mine), e.once && c.has(other):
		return spareCopy
	case e.once && c.leftToOther(now, mine, other):
		c.watch(e)
		return noCopy
	case c.givesWay(e, site):
		return spareCopy
	}
	return liveCopy
}

// givesWay reports whether a frame is pinned in a crowded buffer, whose other frames one site alone can free.
func (c *Custody) givesWay(e *entry, site int) bool {
	due := c.pinsDue && e.sites == noSite
	return e.Mark == frame.Pinned && !due && c.crowded() && c.routes[1-site].down()
}

// decidePinsDue ends that after two thirds of the deadline, since no worker can read a frame that no site has.
// It reports whether anything has changed.
func (c *Custody) decidePinsDue(now time.Time) bool {
	if !c.crowded() {
		c.crowdedSince = time.Time{}
	} else if c.crowdedSince.IsZero() && c.HearsAStore() {
		c.crowdedSince = now
	}
	was := c.pinsDue
	c.pinsDue = c.deadline > 0 && !c.crowdedSince.IsZero() && now.Sub(c.crowdedSince) > c.deadline*2/3
	return c.pinsDue != was
}

// noteSkip decides whether the buffer has stopped waiting for a site to take a frame that the other has.
func (c *Custody) noteSkip(now time.Time, mine, other *slot) {
	switch {
	case c.has(mine) || !c.has(other):
		mine.skipped = false
	case !mine.skipped && (c.tooFarBehind(now, mine, other) || c.mustGather(now, mine)):
		if mine.skipped = true; mine.live() && c.linkIsShort(now, mine.site) {
			c.gaps[mine.frame.Key.Stream] = gap{mine.site, mine.frame.since.Add(gapLength)}
		}
	case !mine.skipped || mine.crossing(now):
		c.watch(mine.frame)
	}
}

// linkIsShort reports whether a site that skips frames is likely to go on doing so.
func (c *Custody) linkIsShort(now time.Time, site int) bool {
	r := &c.routes[site]
	otherCause := c.uplink.scarce() || c.routes[0].strained() || c.routes[1].strained()
	return !r.down() && now.Sub(r.returned) > gapLength && !otherCause
}

// longLead is for how long a site is waited for, if holding the frame at the other would gain little.
const longLead = 4 * timing.SecondSite

// tooFarBehind goes by how long the other site has had the frame, or in a small buffer by how much more it has.
func (c *Custody) tooFarBehind(now time.Time, mine, other *slot) bool {
	pressed := c.crowded() || mine.frame.relayed
	switch lead := c.ahead(other.site) - c.ahead(mine.site); {
	case c.routes[mine.site].down():
		return pressed || now.Sub(mine.frame.since) > timing.FrameLate
	case c.awaits(now, mine):
		return false
	case mine.beingWritten() && !mine.frame.relayed: // an extra copy would begin later, and mostly end later
		return now.Sub(other.taken) > longLead
	case mine.frame.once: // the buffer cannot see whether the site has begun to fetch it
		waited := now.Sub(other.taken)
		return waited > 2*timing.SecondSite || waited > timing.FrameLate && pressed
	case c.routes[0].strained() && c.routes[1].strained():
		// The other site has little time to spare either, so only a long lead is worth it.
		return now.Sub(other.taken) > longLead || lead > c.room()/2 && !mine.crossing(now)
	default:
		return now.Sub(other.taken) > timing.SecondSite || lead > c.room()/2
	}
}

// mustGather reports whether the buffer lacks the room to wait for a copy to begin, and then for the frame's group.
func (c *Custody) mustGather(now time.Time, s *slot) bool {
	return c.crowded() && c.routes[1-s.site].parity && !s.frame.once && !s.crossing(now)
}

// ahead is the bytes that only one site has. It leaves out those that an extra copy would have freed by now,
// or waiting for a parity would itself make the other site seem to need one.
func (c *Custody) ahead(site int) int64 { return c.bytesAt[only(site)] - c.pooledAt[only(site)] }

// awaits reports whether a copy is crossing its link, and the buffer can afford to let it finish.
func (c *Custody) awaits(now time.Time, s *slot) bool {
	return s.crossing(now) && !c.has(s) && !c.crowded() && !s.frame.relayed
}

// spareSource is where a spare copy comes from, or nil for the buffer. To spare a scarce uplink it is the other
// site's store, except if that is slow, or after a failure, since the sites may be cut off from each other.
func (c *Custody) spareSource(s *slot) *cluster.Node {
	spares := (s.frame.once || c.uplink.scarce()) && !s.slowSource
	if other := &s.frame.primary[1-s.site]; spares && c.has(other) && s.tries == 0 && !s.broke {
		return other.store
	}
	return nil
}

// extraWanted has a site hold the frames that the other skips. A pinned frame's second copy is the buffer's own.
func (c *Custody) extraWanted(now time.Time, e *entry, site int) kind {
	if !e.primary[1-site].skipped || e.Mark == frame.Pinned || c.held(e, site) {
		return noCopy
	}
	c.routes[site].leftAlone = now
	switch {
	case c.grouped(e, site):
		return noCopy
	case e.extra[site].order == nil && c.wantsParity(e, site):
		c.count(e, -e.Size)
		e.pooled = cmp.Or(e.pooled, now)
		c.count(e, e.Size)
		return parityCopy
	}
	return extraCopy
}
