package dispatch

import (
	"cmp"
	"hash/crc32"
	"maps"
	"math"
	"slices"
)

// The slots that prompt passes leave are shared among owners by their weights, and then equally among each owner's
// passes. A free slot goes to whoever is furthest below that share. No attempt is stopped for it.
// Each keeper shares out its own workers' slots, so the keepers need not agree on anything.

// An owner is all the background passes of one identity.
type owner struct {
	name   string
	weight float64
	// passes counts those that compete for slots. They fill so many slots, and so many more are promised to them.
	passes, slots, promised int
	// lead is how far its load has been above the mean, added up over time. It makes the shares come out right in the
	// long run where they cannot at any one moment, as with fewer slots than owners.
	lead float64
	// phase, from 0 to 1, is how much of its wait between turns it has before the first. Owners who came together would
	// otherwise have their turns together, and keep a heavier one waiting meanwhile.
	phase float64
	// returned has the hand-backs of all its passes, since the last result of any.
	returned returns
}

// maxLead bounds a lead, in slots of the lightest owner. So the past cannot outweigh the present by much.
const maxLead = 2

func (o *owner) load() float64 { return float64(o.slots+o.promised)/o.weight + o.lead }

// competes reports whether a background pass has slots, or could use one.
func (p *pass) competes() bool { return p.slots > 0 || len(p.backlog) > 0 && p.stalled == "" }

// compareTurns puts first the background pass that has the better right to a slot.
func compareTurns(a, b *pass) int {
	return cmp.Or(cmp.Compare(a.owner.load(), b.owner.load()), cmp.Compare(a.slots+a.promised, b.slots+b.promised))
}

// compareGrants is compareTurns, with a tie going to the pass that has waited longer.
func compareGrants(a, b *pass) int { return cmp.Or(compareTurns(a, b), a.granted.Compare(b.granted)) }

// ownerNamed finds an owner, or starts keeping track of it.
func (t *Table) ownerNamed(name string) *owner {
	if t.owners[name] == nil {
		phase := float64(crc32.ChecksumIEEE([]byte(name))) / (1 << 32)
		o := &owner{name: name, weight: float64(t.config.Weight(name)), phase: phase}
		o.lead, t.owners[name] = t.firstLead(o), o
	}
	return t.owners[name]
}

// firstLead is where an owner joins those that compete.
func (t *Table) firstLead(o *owner) float64 { return t.front + o.phase/o.weight }

// forgetOwners forgets those that have no pass left.
func (t *Table) forgetOwners() {
	kept := map[*owner]bool{}
	for _, p := range t.passes {
		kept[p.owner] = true
	}
	maps.DeleteFunc(t.owners, func(_ string, o *owner) bool { return !kept[o] })
}

// weighOwners brings every owner's load up to date.
func (t *Table) weighOwners() {
	for _, o := range t.owners {
		o.passes, o.slots, o.promised = 0, 0, 0
	}
	slots, weights, lightest := 0, 0.0, math.Inf(1)
	for _, p := range t.passes {
		if p.promised = 0; p.priority != background || !p.competes() {
			continue
		}
		o := p.owner
		if o.passes == 0 {
			weights, lightest = weights+o.weight, min(lightest, o.weight)
		}
		o.passes, o.slots, slots = o.passes+1, o.slots+p.slots, slots+p.slots
	}
	// Time is counted in rounds, in each of which every slot is granted once. So it suits tasks of any length.
	rounds := float64(t.granted) / float64(max(slots, t.granted, 1))
	t.granted, t.weights = 0, weights
	for _, o := range t.owners {
		o.lead += rounds * (float64(o.slots)/o.weight - float64(slots)/max(weights, 1))
		if o.passes == 0 {
			o.lead = max(o.lead, t.firstLead(o)) // an idle owner saves nothing up
		}
		o.lead = min(max(o.lead, -maxLead/lightest), maxLead/lightest)
	}
}

// hasHadItsTurn reports whether a background pass's grants in this Step have taken it past the next one that has
// frames waiting for a slot. If that one cannot use the rest, it is first in the next Step, and leaves them.
func (t *Table) hasHadItsTurn(p *pass) bool {
	if p.priority != background {
		return false
	}
	rest := t.order[slices.Index(t.order, p)+1:]
	next := slices.IndexFunc(rest, func(other *pass) bool { return other.queued > 0 })
	return next >= 0 && compareTurns(rest[next], p) < 0
}

// share lets the background passes claim, in their turns. Each gets only its part of the free slots, and none if an
// owner that has had its part is still no better off. So each Step evens the loads out a little more.
func (t *Table) share(later []*pass, slots *budget) {
	unpromised := t.counts.Slots - t.counts.Busy - slots.reserve
	for _, p := range later {
		p.promised = max(p.claiming+p.queued-len(p.turnover), 0) * p.width
		p.owner.promised, unpromised = p.owner.promised+p.promised, unpromised-p.promised
	}
	slices.SortStableFunc(later, func(a, b *pass) int {
		return cmp.Or(compareTurns(a, b), a.claimed.Compare(b.claimed))
	})
	level, lender := math.Inf(1), lenderAmong(later)
	for _, p := range later {
		if p.owner.load() >= level {
			continue
		}
		slots.resume(t, p)
		slots.borrows = lender != nil && unpromised+lender.soonFree() > 0 && lender.lendsTo(p)
		t.claim(p, slots, t.partOf(p, slots.spare(t)))
		if claimed := slots.own - p.claiming; claimed > 0 {
			p.claimed, p.owner.promised = t.now, p.owner.promised+claimed*p.width
			t.front = p.owner.lead
			level, unpromised = min(level, p.owner.load()), unpromised-claimed*p.width
		}
	}
}

// partOf is for how many attempts a pass may claim in one Step, if there are free slots for so many.
func (t *Table) partOf(p *pass, spare int) int {
	part := p.owner.weight / max(t.weights, p.owner.weight) / float64(max(p.owner.passes, 1))
	return min(max(int(part*float64(spare)), 1), maxClaim)
}

// lenderAmong finds the pass of brief attempts whose turn comes last, or nil. Such a pass claims ahead, and so leaves
// no slot free for long enough. The passes before it must claim ahead too, for the slots that it is about to free.
func lenderAmong(inTurn []*pass) *pass {
	for _, p := range slices.Backward(inTurn) {
		if p.soonFree() > 0 {
			return p
		}
	}
	return nil
}

func (p *pass) soonFree() int { return min(p.slots, len(p.turnover)*p.width) }

// lendsTo reports whether another pass has the better right to one of this one's slots, and could use it.
func (p *pass) lendsTo(other *pass) bool {
	able := other.width == 1 && !other.yields && !other.contained // a wider one saves up instead
	return able && compareTurns(other, p) < 0 &&
		slices.ContainsFunc(p.running, func(a *attempt) bool { return a.occupying() && a.worker.suits(other) })
}
