package results

import (
	"cmp"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A claim is one key in the ledger: a batch of frames that a keeper asked for.
// It wins those that no other keeper's claim named when it was written. Its
// keeper then cuts it down to what it still wants, and at last deletes it.
type claim struct {
	key, keeper string
	created     int64
	parts       []part
}

type part struct {
	_      struct{} `cbor:",toarray"`
	Series frame.Series
	Frames frame.Set
}

func partsOf(keys []frame.Key) []part {
	numbers := map[frame.Series][]uint32{}
	for _, k := range keys {
		numbers[k.Series()] = append(numbers[k.Series()], k.N)
	}
	var parts []part
	for _, s := range slices.SortedFunc(maps.Keys(numbers), frame.Series.Compare) {
		parts = append(parts, part{Series: s, Frames: frame.SetOf(numbers[s]...)})
	}
	return parts
}

// A claimTable is every keeper's claims.
type claimTable struct {
	byKey    map[string]*claim
	bySeries map[frame.Series][]claimRange // by first frame
}

// A claimRange is one range of a claim's frames.
type claimRange struct {
	*claim
	frame.Range
}

func newClaimTable() claimTable {
	return claimTable{byKey: map[string]*claim{}, bySeries: map[frame.Series][]claimRange{}}
}

func (t claimTable) put(keeper string, r Record) (effect, error) {
	parts, err := inflate[[]part](r.Value)
	if err != nil {
		return effect{}, err
	}
	c := &claim{key: r.Key, keeper: keeper, created: r.Created, parts: parts}
	e := effect{changed: t.remove(r.Key)}
	if r.Created == r.Revision {
		e.claim = c
	}
	t.byKey[r.Key] = c
	for _, p := range parts {
		claimRanges := t.bySeries[p.Series]
		for _, r := range p.Frames {
			i, _ := slices.BinarySearchFunc(claimRanges, r.From, func(s claimRange, from uint32) int { return cmp.Compare(s.From, from) })
			claimRanges = slices.Insert(claimRanges, i, claimRange{c, r})
		}
		t.bySeries[p.Series], e.changed = claimRanges, append(e.changed, p.Series)
	}
	return e, nil
}

func (t claimTable) remove(key string) (changed []frame.Series) {
	c := t.byKey[key]
	if c == nil {
		return nil
	}
	delete(t.byKey, key)
	for _, p := range c.parts {
		if claimRanges := slices.DeleteFunc(t.bySeries[p.Series], func(s claimRange) bool { return s.claim == c }); len(claimRanges) > 0 {
			t.bySeries[p.Series] = claimRanges
		} else {
			delete(t.bySeries, p.Series)
		}
		changed = append(changed, p.Series)
	}
	return changed
}

// named is the frames that a keeper's own claims name, or else those of all the rest.
func (t claimTable) named(s frame.Series, keeper string, own bool) frame.Set {
	ranges := make([]frame.Range, 0, 64)
	for _, claimRange := range t.bySeries[s] {
		if (claimRange.keeper == keeper) == own {
			ranges = append(ranges, claimRange.Range)
		}
	}
	return frame.Join(ranges)
}

// rival is the keeper, other than the given one, whose claim to a frame is oldest.
func (t claimTable) rival(k frame.Key, keeper string) string {
	oldest := &claim{}
	for _, claimRange := range t.bySeries[k.Series()] {
		if claimRange.From <= k.N && k.N < claimRange.To && claimRange.keeper != keeper && (oldest.keeper == "" || claimRange.created < oldest.created) {
			oldest = claimRange.claim
		}
	}
	return oldest.keeper
}

func (t claimTable) of(keeper string) []*claim {
	var claims []*claim
	for _, c := range t.byKey {
		if c.keeper == keeper {
			claims = append(claims, c)
		}
	}
	slices.SortFunc(claims, func(a, b *claim) int { return cmp.Compare(a.key, b.key) })
	return claims
}

// Claim asks for frames. The proposal's Won are those that are neither done nor
// another keeper's, and include any that were already this keeper's.
func (c *Core) Claim(keys []frame.Key) *Proposal {
	t := newProposal()
	for _, k := range keys {
		if err := checkResultKey(k); err != nil {
			return t.answer(err)
		}
	}
	t.keys = slices.Clone(keys)
	switch {
	case len(keys) > maxClaim || len(c.claiming) >= maxProposals:
		return t.answer(errBusy)
	case !slices.ContainsFunc(keys, c.wanted):
		return c.grant(t)
	}
	c.claiming = append(c.claiming, t)
	return t
}

// open reports whether a frame is there for this keeper to claim.
func (c *Core) open(k frame.Key) bool {
	return !c.gone[k.Run] && !c.outcomes(k.Series()).Done.Has(k.N) && c.claims.rival(k, c.keeper) == ""
}

func (c *Core) holds(k frame.Key) bool  { return c.mine[k.Series()].Has(k.N) }
func (c *Core) wanted(k frame.Key) bool { return !c.holds(k) && c.open(k) }

// grant answers a claim's proposal with those of its frames that this keeper now has.
func (c *Core) grant(t *Proposal) *Proposal {
	for _, k := range t.keys {
		if c.holds(k) {
			t.Won = append(t.Won, k)
		}
	}
	return t.answer(nil)
}

// claimLanded answers the proposals that a claim was written for. It is called at
// the claim's own revision, when every other claim in the mirror is older.
func (c *Core) claimLanded(landed *claim) {
	named := map[frame.Series]frame.Set{}
	for _, p := range landed.parts {
		named[p.Series] = p.Frames
	}
	for _, t := range c.claiming {
		if t.Answered() || !slices.Contains(t.claimKeys, landed.key) {
			continue
		}
		won := slices.DeleteFunc(slices.Clone(t.keys), func(k frame.Key) bool { return !named[k.Series()].Has(k.N) || !c.open(k) })
		for _, p := range partsOf(won) {
			c.mine[p.Series] = c.mine[p.Series].Union(p.Frames)
		}
		c.grant(t)
	}
	c.claiming = slices.DeleteFunc(c.claiming, (*Proposal).Answered)
	for _, p := range landed.parts {
		c.untidy = c.untidy || !p.Frames.Minus(c.mine[p.Series]).Empty()
	}
}

// Unclaim gives frames back.
func (c *Core) Unclaim(keys []frame.Key) {
	for _, p := range partsOf(keys) {
		if mine := c.mine[p.Series]; !mine.Intersect(p.Frames).Empty() {
			c.setMine(p.Series, mine.Minus(p.Frames))
			c.untidy = true
		}
	}
}

// correct drops from this keeper's frames those that are done, or whose claim has lapsed.
func (c *Core) correct(s frame.Series) {
	if mine := c.mine[s]; !mine.Empty() {
		named := c.claims.named(s, c.keeper, true)
		c.setMine(s, mine.Intersect(named).Minus(c.outcomes(s).Done))
	}
}

func (c *Core) setMine(s frame.Series, frames frame.Set) {
	c.mine[s] = frames
	if frames.Empty() || c.gone[s.Run] {
		delete(c.mine, s)
	}
}

// tidy makes this keeper's claims in the ledger say what it still wants. Working
// from the difference covers frames lost or given back, callers that gave up,
// writes that landed late, and all that a previous incarnation left.
//
// It is urgent if another keeper is being kept from a frame; claims that are
// merely finished can wait for a transaction to ride on.
func (c *Core) tidy() (ops []Op, urgent bool) {
	size, keep := 0, []part(nil)
	for _, cl := range c.claims.of(c.keeper) {
		blocks := false
		keep = keep[:0]
		for _, p := range cl.parts {
			undone := p.Frames.Minus(c.outcomes(p.Series).Done)
			wanted := undone.Intersect(c.mine[p.Series])
			blocks = blocks || !wanted.Equal(undone)
			if !wanted.Empty() {
				keep = append(keep, part{Series: p.Series, Frames: wanted})
			}
		}
		switch {
		case c.tidying[cl.key] != nil:
			continue
		case len(keep) == 0:
			ops = append(ops, Op{Key: cl.key, Delete: true})
		case blocks:
			ops = append(ops, Op{Key: cl.key, Value: deflate(keep), Session: c.session})
			size += len(ops[len(ops)-1].Value)
		}
		urgent = urgent || blocks
		if len(ops) == maxTidied || size > maxWriteWeight {
			return ops, true
		}
	}
	return ops, urgent
}

// Claims is the unfinished frames that this keeper has, and those that others have.
func (c *Core) Claims(s frame.Series) (mine, others frame.Set) {
	mine = c.mine[s]
	return mine, c.claims.named(s, c.keeper, false).Minus(mine).Minus(c.outcomes(s).Done)
}

// Claimant names the keeper that has an unfinished frame, if any does.
func (c *Core) Claimant(k frame.Key) string {
	switch {
	case c.holds(k):
		return c.keeper
	case c.outcomes(k.Series()).Done.Has(k.N):
		return ""
	}
	return c.claims.rival(k, c.keeper)
}
