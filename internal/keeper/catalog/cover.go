package catalog

import (
	"math/bits"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/parity"
)

// A Cover is what parities do for the frames of one series.
type Cover struct {
	// Here and There are the frames that are at a site, and that it could rebuild after the loss of any one machine.
	Here, There frame.Set
	// Rebuildable frames are on no store that answers, and this site can rebuild them now.
	// Mending is the rest of their groups, which that will make safe again.
	Rebuildable, Mending frame.Set
	// Needed is the rest of each group of this site's that lacks a frame, and could rebuild it if every store answered.
	Needed frame.Set
	// Weakened is the part of Here that should survive two stores, and whose group could now lose only one.
	Weakened frame.Set
	// Needless has the first frame of each of this site's groups whose parities may go.
	Needless frame.Set

	grouped frame.Set
	// spent frames have a parity that has outlasted an eviction. It stays if its store finds no witness to that.
	spent frame.Set
	// recoverable frames could be rebuilt if every silent store came back. They are not lost.
	recoverable frame.Set
}

func (c *Cover) sets() [10]*frame.Set {
	return [...]*frame.Set{
		&c.Here, &c.There, &c.Rebuildable, &c.Mending, &c.Weakened, &c.Needless, &c.grouped, &c.recoverable,
		&c.Needed, &c.spent,
	}
}

// InUse is the frames whose groups at this site are of use. Each of them may be needed to rebuild another.
func (c Cover) InUse() frame.Set { return c.Here.Minus(c.spent).Union(c.Mending) }

// add takes in what a group does for one of its members. Frames must be added in order.
func (c *Cover) add(g *group, place int) {
	m := g.members[place]
	add := func(set *frame.Set, belongs bool) {
		if belongs && set.End() <= m.n {
			*set = frame.Extend(*set, frame.Range{From: m.n, To: m.n + 1})
		}
	}
	add(&c.Here, g.own && g.safe && !m.absent)
	add(&c.There, !g.own && g.safe && !m.absent)
	add(&c.Rebuildable, g.own && g.mendable && m.wanted)
	add(&c.Mending, g.own && g.mendable && !m.absent)
	add(&c.Needed, g.needs(m))
	add(&c.Weakened, g.own && g.weakened)
	add(&c.Needless, g.own && g.needless && place == 0)
	add(&c.spent, g.own && g.spent)
	add(&c.grouped, true)
	add(&c.recoverable, g.recoverable)
}

func (g *group) needs(m member) bool { return g.own && g.lacksFrames && g.recoverable && !m.absent }

// Cover is that of one series.
func (v *Facts) Cover(name frame.Series) Cover { return v.cover(v.series(name)) }

func (v *Facts) cover(s *series) Cover {
	if s.cover == nil || v.purged(s.name.Run) {
		return Cover{}
	}
	// A purge removes all of the run's parities, so the frames that it will spare must have copies by then.
	cover := *s.cover
	if late := v.runs[s.name.Run].late(s.name, s); !late.Empty() {
		cover.Here, cover.There = cover.Here.Minus(late), cover.There.Minus(late)
	}
	return cover
}

// worth is what a group does for its frames.
type worth struct {
	own         bool // it is this site's
	safe        bool // it can lose any one machine
	mendable    bool // it lacks frames, and they can be rebuilt
	weakened    bool // it is safe and lacks no frame, but cannot lose the two machines that it should
	lacksFrames bool
	recoverable bool
	needless    bool
	spent       bool
}

// A rowSet has a bit for each of a group's rows, and then for each of its parities.
type rowSet uint32

func (r rowSet) count() int { return bits.OnesCount32(uint32(r)) }

// counts reports whether a store's copies count for a group. As in a Summary, the other site is as it was last heard.
func (v *View) counts(g *group, s *Source) bool {
	return s.Role == cluster.Store && (s.Up || g.site != v.site && s.Location == g.site && !s.Gone)
}

// An exposure is which of a group's rows and parities cannot be read, and which would go with each store.
type exposure struct {
	lacking rowSet
	hangOn  map[*Source]rowSet
}

func (e *exposure) add(row int, f finding) {
	switch f.copies {
	case 0:
		e.lacking |= 1 << row
	case 1:
		e.hangOn[f.any] |= 1 << row
	}
}

// worst is how many would be lacking after the loss of one more store.
func (e *exposure) worst() int {
	worst := e.lacking.count()
	for _, rows := range e.hangOn {
		worst = max(worst, (e.lacking | rows).count())
	}
	return worst
}

// assess works out a group's worth. With n parities, it can do without any n of its rows and parities.
func (v *View) assess(g *group) worth {
	e, needless := exposure{hangOn: map[*Source]rowSet{}}, true
	var destroyed rowSet
	// An evicted frame costs the group its row like any other, but is not itself to be rebuilt.
	var anyEvicted, lacksFrames, lostFrames bool
	for i := range g.members {
		m := &g.members[i]
		found := v.find(g, *m)
		e.add(int(m.row), found)
		if m.absent = found.copies == 0; !found.kept {
			destroyed |= 1 << m.row
		}
		if v.evicted(*m) {
			m.wanted, anyEvicted = false, true
			continue
		}
		m.wanted, needless = m.absent, needless && g.doneWith(*m, found)
		lacksFrames, lostFrames = lacksFrames || m.absent, lostFrames || !found.kept
	}
	parities := v.findParities(g)
	for i, found := range parities {
		e.add(parity.MaxRows+i, found)
	}
	recoverable, spare := destroyed.count() <= len(parities), len(parities)-e.worst()
	return worth{
		own: g.site == v.site, safe: spare >= 0, recoverable: recoverable, lacksFrames: lacksFrames,
		weakened: spare == 0 && !lacksFrames && v.config.Hold == cluster.HoldByTwoParities,
		mendable: lacksFrames && e.lacking.count() <= len(parities),
		needless: needless && (!lostFrames || !recoverable), spent: needless && anyEvicted,
	}
}

// findParities has a finding for each different parity. One may be on two stores, if its first order broke.
func (v *View) findParities(g *group) (found []finding) {
	var sums []frame.Sum
	for _, p := range g.parities {
		if !slices.Contains(sums, p.sum) {
			sums, found = append(sums, p.sum), append(found, finding{})
		}
		if f := &found[slices.Index(sums, p.sum)]; v.usable(g, p) {
			f.copies, f.any = f.copies+1, p.Source
		}
	}
	return found
}

func (v *View) usable(g *group, p storedParity) bool { return v.counts(g, p.Source) && !p.offline }

// evicted reports whether a site has dropped a frame for its archive. A parity outlasts that if its store was away.
func (v *View) evicted(m member) bool {
	here, there := v.Archived(m.series.name)
	return here.Dropped().Has(m.n) || there.Dropped().Has(m.n)
}

func (g *group) doneWith(m member, found finding) bool {
	return found.primaries == [2]bool{true, true} || !found.kept && g.givenUp(m)
}

// givenUp reports whether a frame is on record as destroyed, and a store with one of its parities is being drained.
func (g *group) givenUp(m member) bool {
	return destroyedIn(m.series.record).Has(m.n) &&
		slices.ContainsFunc(g.parities, func(p storedParity) bool { return p.Now().Draining })
}

func destroyedIn(r inventory.Record) frame.Set {
	return r.Lost(inventory.Destroyed).Union(r.Forfeited())
}

// A finding is where a member of a group is.
type finding struct {
	kept   bool // on some store, even a silent one
	copies int  // on stores that count
	any    *Source
	// These are for the group's site, and then the other. A primary copy on a store that stays is preferred.
	stores    [2]string
	primaries [2]bool
}

func (v *View) find(g *group, m member) (f finding) {
	for _, h := range m.series.holders {
		primary := h.Marked[frame.Primary].Has(m.n)
		good := primary || h.Marked[frame.Extra].Has(m.n)
		if f.kept = f.kept || good || h.Role == cluster.Store && h.Offline.Has(m.n); !good || !v.counts(g, h.Source) {
			continue
		}
		f.copies, f.any = f.copies+1, h.Source
		site := 0
		if h.Location != g.site {
			site = 1
		}
		if !f.primaries[site] {
			f.stores[site], f.primaries[site] = h.Name, primary && !h.Now().Draining
		}
	}
	return f
}

// ToRebuild is what is left of a group from which a Rebuildable frame can be made. There may be several.
func (v *View) ToRebuild(key frame.Key) []parity.Whereabouts {
	return v.whereabouts(key, func(g *group, _ int) bool { return g.mendable })
}

// ToStrengthen is the groups of a Weakened frame.
func (v *View) ToStrengthen(key frame.Key) []parity.Whereabouts {
	return v.whereabouts(key, func(g *group, _ int) bool { return g.weakened })
}

// ToDrop is the groups that a Needless frame stands for.
func (v *View) ToDrop(key frame.Key) []parity.Whereabouts {
	return v.whereabouts(key, func(g *group, place int) bool { return g.needless && place == 0 })
}

func (v *View) whereabouts(key frame.Key, wanted func(g *group, place int) bool) (all []parity.Whereabouts) {
	s := v.series(key.Series())
	if v.groups.covered[s] == nil {
		return nil
	}
	for _, g := range v.groups.covered[s].groups[key.N] {
		if g.own && wanted(g, g.place(s, key.N)) {
			all = append(all, v.locate(g, g.members[g.place(s, key.N)].row))
		}
	}
	return all
}

func (v *View) locate(g *group, row uint8) parity.Whereabouts {
	where := parity.Whereabouts{Key: frame.ParityKey(g.members[0].key())}
	for _, p := range g.parities {
		if v.usable(g, p) {
			where.Parities = append(where.Parities, parity.Stored{Sum: p.sum, Store: p.Name})
		}
	}
	for _, m := range g.members {
		if f := v.find(g, m); f.copies > 0 {
			where.Frames = append(where.Frames, parity.Found{
				Key: m.key(), Here: f.stores[0], There: f.stores[1], SameRow: m.row == row,
			})
		}
	}
	return where
}

func (m member) key() frame.Key { return m.series.name.At(m.n) }
