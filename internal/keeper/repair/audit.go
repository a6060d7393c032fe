package repair

import (
	"slices"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
)

// comparisonSize is the number of frames at which a Comparison takes no further series.
const comparisonSize = 1 << 16

// An Auditor plans the search for different bytes under one name. Inventories name frames and not their
// checksums, so a buffer that had forgotten a name, and took it a second time, can leave two stores that seem to agree.
//
// The rule is that each primary copy at this site is compared with every other store's copy of that name, once in
// each life of the two stores. Nothing waits for a stream to rest, or for any store but those two.
type Auditor struct {
	view *catalog.View
	// compared is the frames that each pair has been asked to compare, for the series that may differ or have comparisons to come.
	compared map[frame.Series]map[Pair]compared
	due      map[frame.Series]struct{}
	busy     map[Pair]bool
}

// A Pair is one of this site's stores, and another store whose bytes it must have.
type Pair struct{ Ours, Other *cluster.Node }

type compared struct {
	boots  [2]uint64
	frames frame.Set
}

// A Comparison asks whether two stores have the same bytes under some names.
type Comparison struct {
	Pair
	Frames map[frame.Series]frame.Set
	size   int
}

// NewAuditor makes an auditor for the view's site.
func NewAuditor(view *catalog.View) *Auditor {
	return &Auditor{view: view, compared: map[frame.Series]map[Pair]compared{}, due: map[frame.Series]struct{}{}, busy: map[Pair]bool{}}
}

// Changed says that the view of a series has changed.
func (a *Auditor) Changed(name frame.Series) {
	if a.compared[name] == nil {
		if !a.mayDiffer(name) {
			return
		}
		a.compared[name] = map[Pair]compared{}
	}
	a.due[name] = struct{}{}
}

// mayDiffer reports whether a series is worth an audit. The copies of a settled run have been compared, and a keeper that starts
// does not go through a year of them again. That does not hold for a store that was silent when the run settled, nor if the run is
// Early. And a name that has been taken anew since then shows in a buffer, as a conflict, or as a site's second copy.
func (a *Auditor) mayDiffer(name frame.Series) bool {
	run, _ := a.view.Run(name.Run)
	if !name.Raw() {
		return run.Forked // or else the ledger has named one content for each output and each pack
	}
	if !run.Settled || run.Early {
		return true
	}
	summary := a.view.Summary(name)
	return !summary.Conflicts.Empty() || !summary.InBuffer.Empty() || !summary.Twice.Empty() ||
		slices.ContainsFunc(a.view.Holders(name), func(h catalog.Holder) bool { return slices.Contains(run.Unheard, h.Name) && !h.Good().Empty() })
}

// Plan returns the comparisons to start now, at most one for each pair. Each must be reported to Finished.
func (a *Auditor) Plan() (comparisons []*Comparison) {
	planned, due := map[Pair]*Comparison{}, a.due
	a.due = map[frame.Series]struct{}{}
	for name := range due {
		before, now, left := a.compared[name], map[Pair]compared{}, false
		conflicts := a.view.Summary(name).Conflicts // a store can gain other bytes under these with no change in its sets
		for pair, both := range a.shared(name) {
			ours, other := a.view.Source(pair.Ours), a.view.Source(pair.Other)
			done := compared{boots: [2]uint64{ours.Boot(), other.Boot()}}
			if before[pair].boots == done.boots {
				done.frames = before[pair].frames.Intersect(both).Minus(conflicts)
			}
			todo, c := both.Minus(done.frames), planned[pair]
			left = left || !todo.Empty()
			switch {
			case todo.Empty(), !ours.Up || !other.Up: // a store's return changes every series
			case a.busy[pair], c != nil && c.size >= comparisonSize:
				a.due[name] = struct{}{}
			default:
				if c == nil {
					c = &Comparison{Pair: pair, Frames: map[frame.Series]frame.Set{}}
					planned[pair], comparisons = c, append(comparisons, c)
				}
				c.Frames[name], c.size, done.frames = todo, c.size+todo.Len(), both
			}
			now[pair] = done
		}
		if a.compared[name] = now; !left && !a.mayDiffer(name) {
			delete(a.compared, name)
		}
	}
	for pair := range planned {
		a.busy[pair] = true
	}
	return comparisons
}

// shared is, for each pair, the names of a series that are primary at our store, and that the other has too.
func (a *Auditor) shared(name frame.Series) map[Pair]frame.Set {
	shared, holders := map[Pair]frame.Set{}, a.view.Holders(name)
	for _, ours := range holders {
		if ours.Location != a.view.Site() || ours.Draining || ours.Marked[frame.Primary].Empty() {
			continue
		}
		for _, other := range holders {
			if both := ours.Marked[frame.Primary].Intersect(other.Good()); other.Role == cluster.Store && other.Node != ours.Node && !both.Empty() {
				shared[Pair{ours.Node, other.Node}] = both
			}
		}
	}
	return shared
}

// Finished reports the end of a comparison. The frames that it left undone are compared again.
func (a *Auditor) Finished(c *Comparison, undone map[frame.Series]frame.Set) {
	delete(a.busy, c.Pair)
	for name, frames := range undone {
		if a.compared[name] == nil {
			a.compared[name] = map[Pair]compared{}
		}
		done := a.compared[name][c.Pair]
		a.compared[name][c.Pair], a.due[name] = compared{done.boots, done.frames.Minus(frames)}, struct{}{}
	}
}

// Differences compares two stores' lists of the same frames, each in its order. It returns the frames under which
// the two have more than one content, and the copies that ours is to take: those that it lacks, and those that it must put later
// than it has them. The same bytes can enter twice, so two stores can have the same contents in different orders.
func Differences(ours, other []frame.Copy) (owed []frame.Copy, conflicts frame.Set) {
	pending := func(c frame.Copy) bool { return c.Mark == frame.Pending } // such an output may yet lose
	ours, other = slices.DeleteFunc(ours, pending), slices.DeleteFunc(other, pending)
	has := map[uint32][]frame.Copy{}
	for _, c := range ours {
		has[c.Key.N] = append(has[c.Key.N], c)
	}
	for i, c := range other {
		own := has[c.Key.N]
		// A store that has just lost a frame gets it back by repair, which may choose another home.
		if !slices.ContainsFunc(own, func(o frame.Copy) bool { return o.Sum != c.Sum }) {
			continue
		}
		conflicts = conflicts.With(c.Key.N)
		same := slices.IndexFunc(own, func(o frame.Copy) bool { return o.Sum == c.Sum })
		served := i == 0 || other[i-1].Key != c.Key
		switch {
		case same < 0:
			owed = append(owed, c)
		case served && c.Compare(own[0]) < 0:
			for _, later := range own[:same] {
				owed = append(owed, later.After(own[same]))
			}
		}
	}
	return owed, conflicts
}
