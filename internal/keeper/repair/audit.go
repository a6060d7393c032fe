package repair

import (
	"slices"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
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
	// sure is the frames on which all pairs were found to agree, since the view had so many upheavals,
	// and clear is the version of each run at which that was so of all its frames. They only save Doubts work.
	sure      map[frame.Series]frame.Set
	clear     map[uint64]uint64
	upheavals uint64
}

// A Pair is one of this site's stores, and another store whose bytes it must have.
type Pair struct{ Ours, Other *cluster.Node }

type compared struct {
	boots  [2]uint64
	frames frame.Set
	// agreed is those of the frames for which the comparison has ended, and our store lacked nothing.
	agreed frame.Set
}

// A Comparison asks whether two stores have the same bytes under some names.
type Comparison struct {
	Pair
	Frames map[frame.Series]frame.Set
	// Owed is what our store was found to need. The caller fills it in.
	Owed  []frame.Copy
	boots [2]uint64
	size  int
}

// NewAuditor makes an auditor for the view's site.
func NewAuditor(view *catalog.View) *Auditor {
	return &Auditor{
		view: view, compared: map[frame.Series]map[Pair]compared{}, due: map[frame.Series]struct{}{},
		busy: map[Pair]bool{}, sure: map[frame.Series]frame.Set{}, clear: map[uint64]uint64{},
	}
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

// mayDiffer reports whether a series is worth an audit. A run settles only once it is Compared, and a keeper that starts
// does not go through a year of them again, but for a store that was silent when the run settled.
// And a name that has been taken anew since then shows in a buffer, as a conflict, or as a site's second copy.
func (a *Auditor) mayDiffer(name frame.Series) bool {
	run, _ := a.view.Run(name.Run)
	if !name.Raw() {
		return run.Forked // or else the ledger has named one content for each output and each pack
	}
	if !run.Settled {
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
			done := compared{boots: a.boots(pair)}
			if before[pair].boots == done.boots {
				done.frames, done.agreed = before[pair].frames.Intersect(both).Minus(conflicts), before[pair].agreed.Intersect(both)
			}
			todo, c := both.Minus(done.frames), planned[pair]
			left = left || !todo.Empty() || !done.agreed.Equal(both)
			switch {
			case todo.Empty(), !ours.Up || !other.Up: // a store's return changes every series
			case a.busy[pair], c != nil && c.size >= comparisonSize:
				a.due[name] = struct{}{}
			default:
				if c == nil {
					c = &Comparison{Pair: pair, Frames: map[frame.Series]frame.Set{}, boots: done.boots}
					planned[pair], comparisons = c, append(comparisons, c)
				}
				c.Frames[name], c.size, done.frames = todo, c.size+todo.Len(), both
			}
			now[pair] = done
		}
		if a.compared[name] = now; !left && !a.mayDiffer(name) {
			delete(a.compared, name)
			delete(a.sure, name)
		}
	}
	for pair := range planned {
		a.busy[pair] = true
	}
	return comparisons
}

func (a *Auditor) boots(pair Pair) [2]uint64 {
	return [2]uint64{a.view.Source(pair.Ours).Boot(), a.view.Source(pair.Other).Boot()}
}

// shared is, for each pair, the names of a series that are primary at our store, and that the other has too.
func (a *Auditor) shared(name frame.Series) map[Pair]frame.Set {
	shared, holders := map[Pair]frame.Set{}, a.view.Holders(name)
	for _, ours := range holders {
		if ours.Location != a.view.Site() || ours.Now().Draining || ours.Marked[frame.Primary].Empty() {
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
	owed := map[frame.Series]frame.Set{}
	for _, copy := range c.Owed {
		owed[copy.Key.Series()] = owed[copy.Key.Series()].With(copy.Key.N)
	}
	for name, frames := range c.Frames {
		delete(a.clear, name.Run)
		done := a.compared[name][c.Pair]
		if done.boots != c.boots {
			continue // the pair has restarted, or shares nothing any more
		}
		done.frames, done.agreed = done.frames.Minus(undone[name]), done.agreed.Union(frames.Minus(undone[name])).Minus(owed[name])
		if a.compared[name][c.Pair] = done; !undone[name].Empty() || !a.mayDiffer(name) {
			a.due[name] = struct{}{} // to be compared again, or forgotten
		}
	}
}

// Doubts counts the names of a run that both sites have, but perhaps not with the same bytes: those that are known to be
// conflicts, and the rest. It leaves out what has only just been made, and what the view's Debt can judge, since a store has both contents.
// It goes by the view itself, since the changes of a settled run are announced late.
func (a *Auditor) Doubts(run uint64) (conflicts, uncompared int) {
	if upheavals := a.view.Upheavals(); upheavals != a.upheavals {
		a.upheavals = upheavals
		clear(a.sure)
		clear(a.clear)
	}
	_, version := a.view.Run(run)
	if a.clear[run] == version {
		return 0, 0
	}
	allSure := true
	for name := range a.view.AllSeries(run) {
		if a.compared[name] == nil && !a.mayDiffer(name) {
			continue
		}
		sum := a.view.Summary(name)
		atBoth := sum.Here.Intersect(sum.There).Minus(sum.Doubled)
		due, sure := atBoth.Intersect(a.view.Arrived(name)), a.sure[name].Minus(sum.Conflicts)
		if !due.Minus(sure).Empty() {
			sure = atBoth.Minus(a.unagreed(name))
			a.sure[name] = sure
		}
		doubts := due.Minus(sure)
		conflicts, uncompared = conflicts+doubts.Intersect(sum.Conflicts).Len(), uncompared+doubts.Minus(sum.Conflicts).Len()
		allSure = allSure && atBoth.Minus(sure).Empty()
	}
	if allSure {
		a.clear[run] = version
	}
	return conflicts, uncompared
}

// Compared reports whether the stores that answer have been found to agree on each of a run's frames, or its conflict is on record.
func (a *Auditor) Compared(run uint64) bool {
	return !slices.ContainsFunc(a.view.Series(run, ""), func(name frame.Series) bool {
		return !a.unagreed(name).Minus(a.view.Summary(name).Conflicts).Empty()
	})
}

// Agreed picks those of some frames that a store of this site has been found to have as one of the other site has them.
func (a *Auditor) Agreed(name frame.Series, frames frame.Set) (agreed frame.Set) {
	if a.compared[name] == nil && !a.mayDiffer(name) {
		return frames
	}
	for pair, done := range a.compared[name] {
		if pair.Other.Location != pair.Ours.Location && done.boots == a.boots(pair) {
			agreed = agreed.Union(frames.Intersect(done.agreed))
		}
	}
	return agreed
}

// unagreed is the names of a series on which some pair that answers has not been found to agree.
func (a *Auditor) unagreed(name frame.Series) (frames frame.Set) {
	for pair, both := range a.shared(name) {
		if done := a.compared[name][pair]; done.boots == a.boots(pair) {
			both = both.Minus(done.agreed)
		}
		if a.view.Source(pair.Ours).Up && a.view.Source(pair.Other).Up {
			frames = frames.Union(both)
		}
	}
	return frames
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
				owed = append(owed, later.ListedAfter(own[same]))
			}
		}
	}
	return owed, conflicts
}
