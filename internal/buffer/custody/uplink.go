package custody

import (
	"math"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// A buffer that keeps up sends each frame to both sites at once. A late one sends it to one site, and the other site
// fetches it from there, as a spare copy. That halves the load on a short uplink, and lets two short links add up.
//
// The share of frames that are sent only once is controlled like a congestion window. It rises quickly while the buffer
// is late and falls slowly while it is not, so it settles at what the uplink can carry. See journal/slow-machines.md.
const (
	// A frame is late if no site has it this long after its bytes could have crossed.
	queueTarget = timing.FrameLate * 3 / 4
	// The share takes onceRises to go from none to all, and onceFades to go back.
	onceRises, onceFades = time.Second, 20 * time.Second
	// An uplink is ample for ampleFor after it has carried ampleCopies of all that came, over about countedFor.
	ampleCopies, countedFor, ampleFor = 1.9, 4 * time.Second, 20 * time.Second
)

// An uplink is what the buffer has measured of its way to both sites.
type uplink struct {
	// unplaced has the frames in their order of arrival, from the oldest that no site has.
	unplaced []*entry
	// late says that the oldest of them is late, and that sending frames once would help.
	late bool
	// onceShare is the share of new frames that are sent once. It adds up in onceDue, until that makes a whole frame.
	onceShare, onceDue float64
	// storesFull is when each site's frames last waited mostly at full stores.
	storesFull [2]time.Time
	// disksBehind is when most of the stores that were at work for the buffer, at either site, last were Behind.
	disksBehind time.Time
	// sent and came are the bytes of about the last countedFor. usuallyCame is the mean of came over ampleFor, since a
	// detector that waits for room sends less.
	sent, came, usuallyCame float64
	wasAmple, measured      time.Time
}

// patience is the age at which a frame is late. A frame crosses on several connections.
func patience(e *entry) time.Duration { return queueTarget + Crossing(e.Size)/4 }

// scarce reports whether the buffer is sparing its uplink.
func (u *uplink) scarce() bool { return u.late || u.onceShare > 0 }

// sharesLinks reports whether the sites should let other copies cross beside those that a scarce uplink holds back.
// That can slow these a little, so it ends when frames that no site has crowd the buffer.
func (c *Custody) sharesLinks(now time.Time) bool {
	return c.uplink.scarce() && !c.uplink.ample(now) && !Crowded(c.bytesAt[noSite], c.room())
}

// waited is for how long the oldest frame that no site has has been in the buffer.
func (u *uplink) waited(now time.Time) time.Duration {
	if len(u.unplaced) == 0 {
		return 0
	}
	return now.Sub(u.unplaced[0].since)
}

// add is told of each new frame, and decides whether it is one of the share that is sent once.
func (u *uplink) add(e *entry) {
	u.unplaced, u.came = append(u.unplaced, e), u.came+float64(e.Size)
	if u.onceDue += u.onceShare; u.onceDue >= 1 {
		u.onceDue, e.once = u.onceDue-1, true
	}
}

// ample reports whether the uplink has lately shown that it can carry each frame twice.
func (u *uplink) ample(now time.Time) bool { return now.Sub(u.wasAmple) < ampleFor }

// noteAmple brings that up to date. While a site is away it cannot show, and stays as it was.
func (u *uplink) noteAmple(now time.Time, bothAnswer bool) {
	passed := now.Sub(u.measured).Seconds()
	kept := math.Exp(-passed / countedFor.Seconds())
	u.sent, u.came = u.sent*kept, u.came*kept
	u.usuallyCame += (u.came - u.usuallyCame) * (1 - math.Exp(-passed/ampleFor.Seconds()))
	if u.sent > ampleCopies*max(u.came, u.usuallyCame) || !bothAnswer && u.ample(now) {
		u.wasAmple = now
	}
}

// measureUplink brings the uplink up to date, and reports whether that may change how frames are sent.
func (c *Custody) measureUplink(now time.Time) (changed bool) {
	u := &c.uplink
	for len(u.unplaced) > 0 && (u.unplaced[0].place == nil || u.unplaced[0].sites != noSite) {
		u.unplaced[0], u.unplaced = nil, u.unplaced[1:]
	}
	u.noteAmple(now, c.bothAnswer())
	c.noteFullStores(now)
	passed, wasLate, wasScarce := now.Sub(u.measured).Seconds(), u.late, u.scarce()
	late, storesLimit := len(u.unplaced) > 0 && u.waited(now) > patience(u.unplaced[0]), u.storesAreTheLimit(now)
	switch {
	case !c.bothAnswer(): // each frame goes to one site anyway, which shows nothing new
	case late && storesLimit:
		u.onceShare = max(u.onceShare-passed/timing.FrameLate.Seconds(), 0)
	case !late:
		u.onceShare = max(u.onceShare-passed/onceFades.Seconds(), 0)
	case !c.leftByOutage(u.unplaced[0]):
		u.onceShare = min(u.onceShare+passed/onceRises.Seconds(), 1)
	}
	u.late, u.measured = late && c.bothAnswer() && !storesLimit, now
	return u.late != wasLate || u.scarce() != wasScarce
}

func (c *Custody) bothAnswer() bool { return min(c.routes[0].answering, c.routes[1].answering) > 0 }

// leftByOutage reports whether a frame came before a site's return. Its age then says nothing of the uplink.
func (c *Custody) leftByOutage(e *entry) bool {
	return e.since.Before(c.routes[0].returned) || e.since.Before(c.routes[1].returned)
}

// storesAreTheLimit reports whether it is full stores that make frames late. Sending once would then make that worse,
// since it costs the first site a read and perhaps an extra copy.
// But stores may only seem full. So unless the uplink is ample, both sites must say so, and neither may blame it.
// Disks that are behind are beyond doubt.
func (u *uplink) storesAreTheLimit(now time.Time) bool {
	first, second := now.Sub(u.storesFull[0]) < timing.FrameLate, now.Sub(u.storesFull[1]) < timing.FrameLate
	return first && second || (first || second) && u.ample(now) || now.Sub(u.disksBehind) < timing.FrameLate
}

// noteFullStores brings storesFull and disksBehind up to date.
func (c *Custody) noteFullStores(now time.Time) {
	var surplus [2]int64 // the bytes on order at full stores, less those at others
	var behind [2]int    // it counts stores, since the bytes heap up at one slow disk
	for n, s := range c.stores {
		if atWork := now.Sub(s.said) < timing.FrameLate; atWork && s.Behind {
			behind[c.siteOf(n)]++
		} else if atWork {
			behind[c.siteOf(n)]--
		}
		if bytes := s.ordered[liveCopy] + s.ordered[extraCopy]; s.Full && (!s.Outpaced || c.uplink.ample(now)) {
			surplus[c.siteOf(n)] += bytes
		} else {
			surplus[c.siteOf(n)] -= bytes
		}
	}
	if max(behind[0], behind[1]) > 0 {
		c.uplink.disksBehind = now
	}
	for site, bytes := range surplus {
		if bytes > 0 {
			c.uplink.storesFull[site] = now
		}
	}
}

// decideOnce says whether a frame is to leave the buffer only once. That is too late when both sites are reading it.
// A site that comes back lacks several seconds of frames, and a scarce uplink would take long to make up for those.
func (c *Custody) decideOnce(now time.Time, e *entry) {
	begun := func(site int) bool { return c.at(e, site) || e.primary[site].crossing(now) }
	switch u := &c.uplink; {
	case !c.bothAnswer(), !u.scarce() && u.storesAreTheLimit(now):
		e.once = false
	case (u.late || u.scarce() && c.leftByOutage(e)) && (!begun(0) || !begun(1)):
		e.once = true
	}
}

// liveOrders is how many live orders a site may have for each stream. Copies share a short uplink evenly, so with many
// under way all of them are late. A growing backlog gets more, in case it is a long round trip that limits them.
func (c *Custody) liveOrders(now time.Time) int {
	if !c.uplink.scarce() {
		return ordersForAStream
	}
	return min(1+int(c.uplink.waited(now)/timing.SecondSite), ordersForAStream)
}

// leftToOther reports whether a frame that is sent once, and that no site has, is the other site's to take.
// A new one goes to the quicker site, and a late one to whichever has room for it first.
func (c *Custody) leftToOther(now time.Time, mine, other *slot) bool {
	switch {
	case c.stranded(now, other, mine):
		return false
	case c.stranded(now, mine, other):
		return !mine.crossing(now)
	case mine.live() != other.live():
		return other.live()
	case mine.crossing(now) != other.crossing(now):
		return other.crossing(now)
	case !mine.live() && now.Sub(mine.frame.since) >= timing.FrameLate:
		return false
	}
	return other.site == c.quickerSite(now, mine.frame)
}

// stranded reports whether a live order is late at its site, while the other site has finished a later one, or is idle,
// or has been asked in its place. One that has begun gets longer, the more so the more of it would be sent twice.
func (c *Custody) stranded(now time.Time, s, other *slot) bool {
	if !s.live() {
		return false
	}
	there, allowed := &c.routes[other.site].lanes[liveCopy], patience(s.frame)
	if s.readTo > 0 {
		left := max(1-float64(s.readTo)/float64(max(s.frame.Size, 1)), 0.25)
		allowed = time.Duration(float64(allowed+timing.SecondSite) / left)
	}
	due := s.order.sent.Add(allowed)
	idle := there.ordered == 0 && now.Sub(due) > timing.FrameLate
	return there.latestDone.After(due) || idle || other.live() && other.order.sent.After(due)
}

// quickerSite is the stream's first site, unless the other is well ahead.
func (c *Custody) quickerSite(now time.Time, e *entry) int {
	first := c.placement.FirstSite(e.Key.Stream)
	if c.routes[first].lanes[liveCopy].lag(now) > c.routes[1-first].lanes[liveCopy].lag(now)+timing.FrameLate {
		return 1 - first
	}
	return first
}
