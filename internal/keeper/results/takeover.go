package results

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// This file takes frames over from keepers that have fallen silent, without waiting for their sessions to lapse.
//
// While anything is claimed, every keeper writes at least once a beat. If a keeper of this site has not written for a
// few beats, or none of the other site's has, this one deletes their claims. A keeper that is in fact alive loses no
// result by that, only the work that is then done twice.
const (
	beatGap = timing.KeeperBeat
	// slownessKept is how long a party that was slow is given more time.
	slownessKept = time.Minute
)

// A party is some keepers whose silence is counted together.
type party struct {
	keepers []string
	least   time.Duration // see patience
	// theirs and ours are the last revisions that they and this keeper were seen to write.
	theirs, ours int64
	countedAt    time.Time
	// silence grows only as this keeper's own writes come back, and by a beat at most
	// for each. So an election, or a pause of this keeper, is not held against the others.
	silence time.Duration
	// slowest is the longest silence that the party has lately come back from, and slowestAt when.
	slowest   time.Duration
	slowestAt time.Time
}

// SetOtherSite names the keepers whose claims this one takes over if they all fall silent.
func (c *Core) SetOtherSite(keepers ...string) {
	c.other.keepers, c.other.least = keepers, timing.SiteSilence
}

// SetNeighbours names the keepers of its own site, whose claims it takes over one by one.
func (c *Core) SetNeighbours(keepers ...string) {
	c.neighbours = nil
	for _, keeper := range keepers {
		if keeper != c.keeper {
			c.neighbours = append(c.neighbours, &party{keepers: []string{keeper}, least: timing.NeighbourSilence})
		}
	}
}

func (c *Core) parties() []*party { return append([]*party{&c.other}, c.neighbours...) }

// OtherSiteLive reports whether a keeper of the other site has a session in the ledger.
func (c *Core) OtherSiteLive() bool { return slices.ContainsFunc(c.other.keepers, c.Live) }

// Live reports whether a keeper has a session in the ledger.
func (c *Core) Live(keeper string) bool {
	_, live := c.live[keeper]
	return live
}

// listen brings each party's silence up to date.
func (c *Core) listen(now time.Time) {
	for _, p := range c.parties() {
		var theirs int64
		for _, keeper := range p.keepers {
			theirs = max(theirs, c.marks[keeper])
		}
		switch {
		case theirs != p.theirs:
			p.heard(now)
		case p.silence == 0 && !c.hasClaims(p):
			// It has nothing to lose, and may have no reason to write.
		case c.marks[c.keeper] != p.ours:
			p.silence += min(now.Sub(p.countedAt), beatGap)
		default:
			continue
		}
		p.theirs, p.ours, p.countedAt = theirs, c.marks[c.keeper], now
	}
}

// heard ends a silence.
func (p *party) heard(now time.Time) {
	wasAway := p.silence >= timing.LedgerSession
	if !wasAway && (p.silence >= p.slowest || now.Sub(p.slowestAt) > slownessKept) {
		p.slowest, p.slowestAt = p.silence, now
	}
	p.silence = 0
}

// patience is how long a silence must be for a takeover. A party that is merely busy earns more.
func (p *party) patience() time.Duration { return max(p.least, p.slowest*3/2) }

func (c *Core) hasClaims(p *party) bool {
	for _, cl := range c.claims.byKey {
		if slices.Contains(p.keepers, cl.keeper) {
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

// addTakeover deletes a party's claims if it has been silent for too long, and still is when the write lands.
func (c *Core) addTakeover(w *Write) {
	for _, p := range c.parties() {
		if p.silence < p.patience() || !c.hasClaims(p) {
			continue
		}
		for _, keeper := range p.keepers {
			w.If = append(w.If, writtenAt(nodeKey(kindHead, keeper), c.marks[keeper]))
			w.Then = append(w.Then, deleteAll(nodeKey(kindClaim, keeper)+"/"))
		}
	}
}
