package catalog

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// A Debt is all that stands between what the machines have and "everything is at both sites". Operators wait for
// it to be nothing before they take a disk away, so it leaves out only what is on its way for the first time.
type Debt struct {
	// Sites are in the order of the cluster file.
	Sites [2]SiteDebt
	// Alone counts the saved frames that only one location is known to have, and Unreachable those that no answering machine has.
	Alone, Unreachable int
	// Uncompared counts the names that both sites have, and whose checksums are still to be compared. The view cannot know them.
	Uncompared int
	// Left counts the copies on each machine that is Leaving, by its name.
	Left map[string]int

	discarded []string // the passes that it leaves out
}

// A SiteDebt is what one site lacks.
type SiteDebt struct {
	// Frames are those of runs that are not deleted. Others are all the rest: outputs, files,
	// packs of results, the frames that a deleted run still has, and the second content of a name that was used twice.
	Frames, Others int
	OtherBytes     int64
}

// Add adds another debt to this one.
func (d *Debt) Add(o Debt) {
	for i, site := range o.Sites {
		d.Sites[i].Frames += site.Frames
		d.Sites[i].Others += site.Others
		d.Sites[i].OtherBytes += site.OtherBytes
	}
	d.Alone, d.Unreachable = d.Alone+o.Alone, d.Unreachable+o.Unreachable
	for name, copies := range o.Left {
		d.leave(name, copies)
	}
}

// Empty reports whether nothing is owed, exposed or left on a machine that is leaving.
func (d Debt) Empty() bool {
	return d.Sites == [2]SiteDebt{} && d.Alone+d.Unreachable+d.Uncompared+len(d.Left) == 0
}

func (d *Debt) leave(name string, copies int) {
	if d.Left == nil {
		d.Left = map[string]int{}
	}
	d.Left[name] += copies
}

// Leaving reports whether the cluster file gives the machine nothing new: it is a draining store, or a buffer without a stream.
func (s *Source) Leaving() bool {
	return s.Now().Draining || s.Role == cluster.Buffer && len(s.Now().Streams) == 0
}

// Debtors lists every run that can have a Debt, in order. That includes the deleted ones, and frame.FileRun.
func (v *View) Debtors() []uint64 { return slices.Clone(v.ids) }

// Debt is that of one run, given its discarded passes. The result is shared, and must not be changed.
func (v *View) Debt(id uint64, discarded ...string) Debt { return v.Snapshot(id).DebtOf(discarded...) }

// DebtOf is View.Debt, for a snapshot's run.
func (v *Facts) DebtOf(discarded ...string) Debt {
	r, debt := v.runs[v.only], Debt{discarded: slices.Sorted(slices.Values(discarded))}
	if r == nil {
		return debt
	}
	if last := r.debt.Load(); last != nil && slices.Equal(last.discarded, debt.discarded) {
		return *last
	}
	for name, s := range r.series.all {
		switch {
		case name.Discardable() && slices.Contains(discarded, name.Pass):
			v.addDebt(&debt, s, nil)
		case !r.record.Purged():
			v.addDebt(&debt, s, s.record.Seen)
		case name.Raw():
			v.addDebt(&debt, s, r.frozenLate[name.Stream])
		case name.Stream == frame.PackStream: // no loss is recorded here, so only what still exists is owed
			var packs frame.Set
			for _, h := range v.holders(s) {
				packs = packs.Union(h.Good())
			}
			v.addDebt(&debt, s, packs)
		}
	}
	r.debt.Store(&debt)
	return debt
}

// addDebt adds one series to its run's debt, given those of its members that have existed and are to be kept.
func (v *Facts) addDebt(total *Debt, s *series, kept frame.Set) {
	sum := v.summary(s.name, s)
	due := v.arrived(s)
	if s.name.Raw() { // a buffer that has let a frame go as held has given up bringing it to the other site
		due = due.Union(sum.Held.Minus(sum.InBuffer))
	}
	due = due.Intersect(kept).Minus(sum.Lost)
	for i, site := range v.config.Sites {
		has := v.NotOwedThere(s.name)
		if site == v.site {
			has = sum.KeptHere()
		}
		debt, lacks, others := &total.Sites[i], due.Minus(has).Len(), 0
		if s.name.Raw() {
			others = sum.Doubled.Intersect(kept).Intersect(has).Minus(v.doubledAt(s, site)).Len()
		}
		if s.name.Raw() && !v.runs[s.name.Run].record.Deleted() {
			debt.Frames += lacks
		} else {
			others += lacks
		}
		debt.Others, debt.OtherBytes = debt.Others+others, debt.OtherBytes+int64(others)*sum.MeanSize
	}
	for _, h := range v.holders(s) {
		if h.Leaving() {
			// Only what is committed is waited for. The logs of a stalled pass's failures may never be.
			total.leave(h.Name, h.Good().Len()+h.Marked[frame.Pending].Intersect(s.record.Seen).Len())
		}
	}
	if s.name.Raw() {
		alone, unreachable := v.exposed(s, due.Intersect(sum.Saved))
		total.Alone, total.Unreachable = total.Alone+alone.Len(), total.Unreachable+unreachable.Len()
	}
}

// doubledAt is the frames of which a store that stays at a site has more than one content.
func (v *Facts) doubledAt(s *series, site string) (doubled frame.Set) {
	for _, h := range v.holders(s) {
		if h.Location == site && !h.Gone && !h.Now().Draining {
			doubled = doubled.Union(h.Doubled)
		}
	}
	return doubled
}

// exposed picks out the saved frames that are in fewer than two locations, and those that no answering machine has.
// A silent store is taken to have what it had until it is Gone. A buffer has no such grace, since nothing replaces its copies.
func (v *Facts) exposed(s *series, saved frame.Set) (alone, unreachable frame.Set) {
	var buffered frame.Set
	here, there := v.summary(s.name, s).ArchivedHere, v.summary(s.name, s).ArchivedThere
	unreachable = saved.Minus(here).Minus(there)
	for _, h := range v.holders(s) {
		if h.Holding == &noCopies {
			continue
		}
		good := h.Good()
		if h.Up {
			unreachable = unreachable.Minus(good)
		}
		switch {
		case h.Gone, h.Role == cluster.Buffer && !h.Up:
		case h.Role == cluster.Buffer:
			buffered = buffered.Union(good)
		case h.Location == v.site:
			here = here.Union(good)
		default:
			there = there.Union(good)
		}
	}
	here, there = here.Union(v.credited(s.name, v.site)), there.Union(v.credited(s.name, v.OtherSite()))
	inTwo := here.Intersect(there).Union(buffered.Intersect(here.Union(there)))
	return saved.Minus(inTwo).Minus(unreachable), unreachable
}

// A moment is about a second, and has the runs that changed in it. Moments are numbered from Facts.firstMoment on.
type moment struct {
	ended time.Time // zero for the present one
	runs  map[*run]struct{}
}

// A seenBefore is what had been seen of a series before its first change in one moment.
type seenBefore struct {
	moment uint64
	seen   frame.Set
}

// noteChange is called before a series changes, once it may be edited.
func (v *View) noteChange(r *run, s *series) {
	if n := len(v.moments); n == 0 || !v.moments[n-1].ended.IsZero() {
		v.moments = append(v.moments, moment{runs: map[*run]struct{}{}})
	}
	present := v.firstMoment + uint64(len(v.moments)-1)
	if n := len(s.recent); n == 0 || s.recent[n-1].moment != present {
		s.recent = append(slices.Clip(v.recent(s)), seenBefore{present, s.record.Seen}) // a snapshot may have the last
		v.moments[len(v.moments)-1].runs[r] = struct{}{}
	}
}

// recent is a series' changes in the moments that are not yet forgotten.
func (v *Facts) recent(s *series) []seenBefore {
	recent := s.recent
	for len(recent) > 0 && recent[0].moment < v.firstMoment {
		recent = recent[1:]
	}
	return recent
}

// Arrived is arrived, by the series' name.
func (v *Facts) Arrived(name frame.Series) frame.Set { return v.arrived(v.series(name)) }

// arrived is the members of a series that are no longer on their way for the first time. They were
// heard of more than timing.UnsavedAlarm ago, or before the last upheaval.
func (v *Facts) arrived(s *series) frame.Set {
	if recent := v.recent(s); len(recent) > 0 {
		return recent[0].seen
	}
	return s.record.Seen
}

// passTime ends the present moment if it is time, and forgets those that are long enough ago.
func (v *View) passTime(now time.Time) {
	if n := len(v.moments); n > 0 && v.moments[n-1].ended.IsZero() && (n == 1 || now.Sub(v.moments[n-2].ended) >= time.Second) {
		v.moments[n-1].ended = now
	}
	for len(v.moments) > 0 && !v.moments[0].ended.IsZero() && now.Sub(v.moments[0].ended) >= timing.UnsavedAlarm {
		for r := range v.moments[0].runs {
			v.touchRun(r) // for Debt
		}
		v.moments, v.firstMoment = slices.Delete(v.moments, 0, 1), v.firstMoment+1
	}
}

// upheaval notes that a machine has come, gone or restarted. It may have lost what had only just reached it, so nothing is on its way any more.
func (v *View) upheaval() {
	v.moments, v.firstMoment = nil, v.firstMoment+uint64(len(v.moments))
	v.rejudge()
}

func (v *View) rejudge() { v.machines, v.touchedAll, v.upheavals = nil, true, v.upheavals+1 }

// Upheavals rises whenever a machine comes, goes or restarts. What was judged before that may no longer be so.
func (v *View) Upheavals() uint64 { return v.upheavals }
