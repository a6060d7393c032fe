package results

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/timing"
)

// This file takes frames over from a site that has gone dark, without waiting for its sessions to lapse.
//
// While anything is claimed, every keeper writes at least once a beat. If none of the other site's
// keepers has written for a few beats, this one deletes their claims. A site that is in fact alive
// loses no result by that, only the work that is then done twice.
const (
	beatGap = timing.KeeperBeat
	// slownessKept is how long a site that was slow is given more time.
	slownessKept = time.Minute
)

// otherSite is the part of a Core that listens for the other site's keepers.
type otherSite struct {
	keepers []string
	// theirs and ours are the last revisions that they and this keeper were seen to write.
	theirs, ours int64
	countedAt    time.Time
	// silence grows only as this keeper's own writes come back, and by a beat at most
	// for each. So an election, or a pause of this keeper, is not held against the others.
	silence time.Duration
	// slowest is the longest silence that the other site has lately come back from, and slowestAt when.
	slowest   time.Duration
	slowestAt time.Time
}

// SetOtherSite names the keepers whose claims this one takes over if they all fall silent.
func (c *Core) SetOtherSite(keepers ...string) { c.other.keepers = keepers }

// OtherSiteLive reports whether a keeper of the other site has a session in the ledger.
func (c *Core) OtherSiteLive() bool {
	return slices.ContainsFunc(c.other.keepers, func(keeper string) bool {
		_, live := c.live[keeper]
		return live
	})
}

// listen brings the other site's silence up to date.
func (c *Core) listen(now time.Time) {
	o := &c.other
	var theirs int64
	for _, keeper := range o.keepers {
		theirs = max(theirs, c.marks[keeper])
	}
	switch {
	case theirs != o.theirs:
		o.heard(now)
	case o.silence == 0 && !c.otherSiteClaims():
		// It has nothing to lose, and may have no reason to write.
	case c.marks[c.keeper] != o.ours:
		o.silence += min(now.Sub(o.countedAt), beatGap)
	default:
		return
	}
	o.theirs, o.ours, o.countedAt = theirs, c.marks[c.keeper], now
}

// heard ends a silence.
func (o *otherSite) heard(now time.Time) {
	wasAway := o.silence >= timing.LedgerSession
	if !wasAway && (o.silence >= o.slowest || now.Sub(o.slowestAt) > slownessKept) {
		o.slowest, o.slowestAt = o.silence, now
	}
	o.silence = 0
}

// patience is how long a silence must be for a takeover. A site that is merely busy earns more.
func (o *otherSite) patience() time.Duration { return max(timing.SiteSilence, o.slowest*3/2) }

func (c *Core) otherSiteClaims() bool {
	for _, cl := range c.claims.byKey {
		if slices.Contains(c.other.keepers, cl.keeper) {
			return true
		}
	}
	return false
}

// beatDue reports whether the keeper should write even if it has nothing to say.
func (c *Core) beatDue(now time.Time) bool {
	return c.Beating() && now.Sub(c.wroteAt) >= beatGap
}

// Beating reports whether the keeper is to write at least once a beat.
func (c *Core) Beating() bool {
	return len(c.other.keepers) > 0 && len(c.claims.byKey) > 0 && c.session != 0
}

// addTakeover deletes the other site's claims if it has been silent for too long, and still is when the write lands.
func (c *Core) addTakeover(w *Write) {
	if c.other.silence < c.other.patience() || !c.otherSiteClaims() {
		return
	}
	for _, keeper := range c.other.keepers {
		w.If = append(w.If, writtenAt(nodeKey(kindHead, keeper), c.marks[keeper]))
		w.Then = append(w.Then, deleteAll(nodeKey(kindClaim, keeper)+"/"))
	}
}
