package catalog

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// A Holder is what one source last said of one series. A year has 1.4 million.
type Holder struct {
	*Source
	*frame.Holding       // shared with other holders
	Bytes          int64 // the holding's own is zero, since no two series agree on it
	record         *inventory.Record
	said           uint64 // the boot in which the source said it
}

// Most holders have either copies or a record, and share these for the other.
var (
	noCopies frame.Holding
	noRecord inventory.Record
)

// A interner keeps one copy of values that recur. A run's streams move from store to
// store together, so its thousands of holders have few different things to say.
type interner[T interface{ Equal(T) bool }] struct{ recent []*T }

// maxInterned is more than the stores that a stream moves among.
const maxInterned = 48

func (s *interner[T]) intern(value T) *T {
	for _, known := range slices.Backward(s.recent) {
		if value.Equal(*known) {
			return known
		}
	}
	if len(s.recent) == maxInterned {
		s.recent = slices.Delete(s.recent, 0, 1)
	}
	s.recent = append(s.recent, new(value))
	return s.recent[len(s.recent)-1]
}

// Hear takes in a page of a source's answer to a question sent at the given time.
// Under a new boot, the pages must add up to the whole inventory. Only with the
// last has the source answered, and only then is it taken to lack what it had in
// an earlier life: half an inventory must not look like a damaged disk.
func (v *View) Hear(asked time.Time, from *Source, u inventory.Update) {
	defer v.assessGroups()
	v.started = cmp.Or(v.started, asked)
	if u.Boot != from.boot {
		if from.boot != 0 {
			v.ChangeAll()
		}
		v.recorded, from.relisting = false, true
		v.upheaval()
		if from.Role == cluster.Store {
			v.storeBoots++
		}
		from.boot, from.stale, from.recordVersions = u.Boot, from.held, map[uint64]uint64{}
		from.recordedUpTo = 0
		from.notices = notices{last: map[string]time.Time{}}
	}
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(u.Runs))) { // the newest is reviewed first
		record := u.Runs[id]
		v.MergeRun(id, record)
		if r := v.runs[id]; r.latest.Equal(record) {
			from.recordVersions[id] = r.recordVersion
			v.touchRun(r) // for Late
		}
		if from.Asked.IsZero() {
			v.inherit(id, record.Frames)
		}
	}
	for _, entry := range u.Entries {
		v.hearEntry(asked, from, entry)
	}
	for _, l := range u.Parities {
		v.hearParity(from, l)
	}
	if from.paging = u.More; u.More {
		return
	}
	if from.relisting {
		v.groups.forgetStale(from)
	}
	if from.relisting = false; from.stale > 0 {
		v.forgetStale(from)
	}
	v.hearUnreadable(from, u.Unreadable)
	// A store with no working disk has said that it has nothing, so there is no grace to wait out.
	diskless := from.Role == cluster.Store && u.Gauges.Diskless()
	v.setState(from, !diskless, diskless)
	v.noteStanding(from, u)
	from.hearFence(u)
	from.hearMap(asked, u)
	from.Asked, from.tried, from.Gauges = asked, asked, u.Gauges
	if !u.Gauges.Unread {
		from.askedInFull, from.listedUpTo = asked, asked.Add(-u.Gauges.TakingFor)
	}
	if u.Gauges.Witness.Informed {
		from.askedInformed = asked
	}
	from.CaughtUp, from.joined = u.CaughtUp == u.Boot, u.Incarnation != inventory.NoIncarnation
	v.remembers = v.remembers || v.remembersAll()
	v.informed = v.informed || v.remembers || v.heardOtherSite()
}

func (v *View) hearUnreadable(from *Source, list []inventory.SeriesFrames) {
	same := func(a, b inventory.SeriesFrames) bool { return a.Series == b.Series && a.Frames.Equal(b.Frames) }
	if slices.EqualFunc(from.unreadable, list, same) {
		return
	}
	for _, e := range slices.Concat(from.unreadable, list) {
		if v.series(e.Series).name == e.Series {
			v.touch(e.Series)
		}
	}
	from.unreadable, v.machines = list, nil
}

// keptUnread is the frames of which some machine keeps a copy that it cannot read.
func (v *Facts) keptUnread(name frame.Series) (frames frame.Set) {
	for _, source := range v.sources {
		for _, e := range source.unreadable {
			if e.Series == name {
				frames = frames.Union(e.Frames)
			}
		}
	}
	return frames
}

func (v *View) hearEntry(asked time.Time, from *Source, entry inventory.Entry) {
	r := v.run(entry.Series.Run)
	h := Holder{from, &noCopies, entry.Holding.Bytes, &noRecord, from.boot}
	entry.Holding.Bytes = 0
	if !entry.Holding.Equal(noCopies) {
		h.Holding = r.holdings.intern(entry.Holding)
	}
	if !entry.Record.Equal(noRecord) {
		h.record = r.records.intern(entry.Record)
	}

	s := r.series.get(entry.Series)
	if s == nil {
		s = v.touch(entry.Series)
	}
	r.edit(s)
	seen, late := s.record.Seen, r.late(entry.Series, s)
	released := h.Marked[frame.Released]
	if i := s.holder(from); i < 0 {
		i, _ = slices.BinarySearchFunc(s.holders, h, func(a, b Holder) int { return cmp.Compare(a.Name, b.Name) })
		s.holders = slices.Insert(s.holders, i, h)
		from.held++
		v.groups.touchFrames(s, h.kept)
	} else {
		old := s.holders[i]
		s.holders[i], released = h, released.Minus(old.Marked[frame.Released])
		v.groups.touchFrames(s, func() frame.Set { return h.differs(old) })
		if old.said != h.said {
			from.stale--
		}
		if old.Bytes == h.Bytes && old.Holding.Equal(*h.Holding) && old.record.Equal(*h.record) {
			return // as nearly all that a restarted store says
		}
		if h.Bytes <= old.Bytes || old.said != h.said {
			v.noteLeft(s, old, h.Marked[frame.Primary])
		}
	}
	v.touch(entry.Series)
	length := s.record.Offered().End()
	v.mergeRecord(s, *h.record)
	v.notePaired(s, from)
	if !from.relisting { // or they may have been released long ago
		v.notePassedOn(s, released)
	}
	s.record.Seen = s.record.Seen.Union(h.Good()).Union(h.Marked[frame.Released])
	if entry.Series.Raw() { // an offline output may be a pending one
		s.record.Seen = s.record.Seen.Union(h.Offline)
	}
	v.noteLosses(entry.Series, s)
	v.noteConflicts(s, h.Doubled)
	if entry.Series.Raw() && !from.Asked.IsZero() {
		if s.record.Offered().End() > length && asked.After(r.grew) {
			r.grew = asked
		}
		if (s.record.Seen.Len() > seen.Len() || !r.late(entry.Series, s).Minus(late).Empty()) && asked.After(r.received) {
			r.received = asked
		}
		if r.record.Ended && asked.After(r.filled) && s.record.Seen.Len() > seen.Len() && anyLost(s.record, s.record.Seen.Minus(seen)) {
			r.filled = asked
		}
	}
	// On first contact anybody's record counts: ours may have been destroyed, or
	// an earlier keeper may have shown these while no store could record them. Not when
	// the source restarts: each keeper would catch it at another moment, and they would differ.
	if from.Role == cluster.Store && from.Location == v.site || from.Asked.IsZero() {
		s.shown = s.shown.Union(h.record.Saved)
	}
	if from.Asked.IsZero() && entry.Series.Raw() {
		v.inherit(entry.Series.Run, s.record.Seen.End())
		if s.record.Seen.Len() > seen.Len() && asked.After(r.undated) {
			r.undated = asked
		}
	}
}

// anyLost reports whether one of some frames has a loss record, even a superseded one.
func anyLost(record inventory.Record, frames frame.Set) bool {
	return slices.ContainsFunc(record.Losses, func(l inventory.Loss) bool { return !frames.Intersect(frame.Span(l.From, l.To)).Empty() })
}

// forgetStale drops what a source said in an earlier life and has not said again.
func (v *View) forgetStale(from *Source) {
	v.groups.touchSource(from)
	v.ChangeAll()
	v.upheaval()
	from.held, from.stale = 0, 0
	for _, r := range v.runs {
		for _, s := range r.series.list {
			switch i := s.holder(from); {
			case i < 0:
			case s.holders[i].said == from.boot:
				from.held++
			default:
				v.noteLeft(r.edit(s), s.holders[i], nil)
				s.holders = slices.Delete(s.holders, i, i+1)
				s.summary.Store(nil)
				v.touchRun(r)
			}
		}
	}
}
