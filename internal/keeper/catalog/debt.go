package catalog

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/timing"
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
func (v *View) Debt(id uint64, discarded ...string) Debt {
	r := v.run(id)
	version, discarded := r.version+v.epoch+v.upheavals, slices.Sorted(slices.Values(discarded))
	if r.debtVersion != version || !slices.Equal(r.debt.discarded, discarded) {
		r.debt, r.debtVersion = Debt{discarded: discarded}, version
		var late map[string]frame.Set
		if r.record.Purged() {
			late = v.Late(id)
		}
		for name, s := range r.series.all {
			switch {
			case name.Discardable() && slices.Contains(discarded, name.Pass):
				v.addDebt(r, s, nil)
			case !r.record.Purged():
				v.addDebt(r, s, s.record.Seen)
			case name.Raw():
				v.addDebt(r, s, late[name.Stream])
			case name.Stream == frame.PackStream: // no loss is recorded here, so only what still exists is owed
				var packs frame.Set
				for _, h := range s.holders {
					packs = packs.Union(h.Good())
				}
				v.addDebt(r, s, packs)
			}
		}
	}
	return r.debt
}

// addDebt adds one series to its run's debt, given those of its members that have existed and are to be kept.
func (v *View) addDebt(r *run, s *series, kept frame.Set) {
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
		debt, lacks, others := &r.debt.Sites[i], due.Minus(has).Len(), 0
		if s.name.Raw() {
			others = sum.Doubled.Intersect(kept).Intersect(has).Minus(s.doubledAt(site)).Len()
		}
		if s.name.Raw() && !r.record.Deleted() {
			debt.Frames += lacks
		} else {
			others += lacks
		}
		debt.Others, debt.OtherBytes = debt.Others+others, debt.OtherBytes+int64(others)*sum.MeanSize
	}
	for _, h := range s.holders {
		if h.Leaving() {
			// Only what is committed is waited for. The logs of a stalled pass's failures may never be.
			r.debt.leave(h.Name, h.Good().Len()+h.Marked[frame.Pending].Intersect(s.record.Seen).Len())
		}
	}
	if s.name.Raw() {
		alone, unreachable := v.exposed(s, due.Intersect(sum.Saved))
		r.debt.Alone, r.debt.Unreachable = r.debt.Alone+alone.Len(), r.debt.Unreachable+unreachable.Len()
	}
}

// doubledAt is the frames of which a store that stays at a site has more than one content.
func (s *series) doubledAt(site string) (doubled frame.Set) {
	for _, h := range s.holders {
		if h.Location == site && !h.Gone && !h.Now().Draining {
			doubled = doubled.Union(h.Doubled)
		}
	}
	return doubled
}

// exposed picks out the saved frames that are in fewer than two locations, and those that no answering machine has.
// A silent store is taken to have what it had until it is Gone. A buffer has no such grace, since nothing replaces its copies.
func (v *View) exposed(s *series, saved frame.Set) (alone, unreachable frame.Set) {
	var buffered frame.Set
	here, there := v.summary(s.name, s).ArchivedHere, v.summary(s.name, s).ArchivedThere
	unreachable = saved.Minus(here).Minus(there)
	for _, h := range s.holders {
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

// A moment has the series that changed within about a second, and what had been seen of each before that.
type moment struct {
	ended time.Time // zero for the present one
	seen  map[*series]frame.Set
}

// noteChange is called before a series changes.
func (v *View) noteChange(s *series) {
	if n := len(v.moments); n == 0 || !v.moments[n-1].ended.IsZero() {
		v.moments = append(v.moments, moment{seen: map[*series]frame.Set{}})
	}
	present := v.moments[len(v.moments)-1].seen
	if _, noted := present[s]; !noted {
		present[s] = s.record.Seen
	}
}

// Arrived is arrived, by the series' name.
func (v *View) Arrived(name frame.Series) frame.Set { return v.arrived(v.series(name)) }

// arrived is the members of a series that are no longer on their way for the first time. They were
// heard of more than timing.UnsavedAlarm ago, or before the last upheaval.
func (v *View) arrived(s *series) frame.Set {
	for _, m := range v.moments {
		if seen, changed := m.seen[s]; changed {
			return seen
		}
	}
	return s.record.Seen
}

// passTime ends the present moment if it is time, and forgets those that are long enough ago.
func (v *View) passTime(now time.Time) {
	if n := len(v.moments); n > 0 && v.moments[n-1].ended.IsZero() && (n == 1 || now.Sub(v.moments[n-2].ended) >= time.Second) {
		v.moments[n-1].ended = now
	}
	for len(v.moments) > 0 && !v.moments[0].ended.IsZero() && now.Sub(v.moments[0].ended) >= timing.UnsavedAlarm {
		for s := range v.moments[0].seen {
			v.touchRun(v.runs[s.name.Run]) // for Debt
		}
		v.moments = slices.Delete(v.moments, 0, 1)
	}
}

// upheaval notes that a machine has come, gone or restarted. It may have lost what had only just reached it, so nothing is on its way any more.
func (v *View) upheaval() {
	v.moments, v.machines, v.touchedAll, v.upheavals = nil, nil, true, v.upheavals+1
}

// Upheavals rises whenever a machine comes, goes or restarts. What was judged before that may no longer be so.
func (v *View) Upheavals() uint64 { return v.upheavals }
