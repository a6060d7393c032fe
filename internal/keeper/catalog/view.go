// Package catalog is what a site knows of every frame: who has a copy, which frames are saved,
// and which are lost. It does no I/O and reads no clock.
//
// A keeper's View joins the inventories that buffers and stores publish (hear.go). From them it works
// out the state of each frame (summary.go). It concludes that a frame is saved or lost only once the
// machines have confirmed it in answer to later questions (conclude.go). After a restart it says
// when it has heard enough to answer clients (current.go). life.go takes a run from its first frame to its
// end, debt.go counts what is not yet at both sites, and founding.go finds out which incarnation of the cluster is
// today's. Readers get an immutable copy of one run's Facts (snapshot.go).
package catalog

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// A View is one keeper's picture of every buffer and store, at both sites. It
// keeps nothing that it could not hear again.
type View struct {
	Facts

	// Agreed, if it is set, picks those of some frames that the two sites are known to have with the same bytes. Inventories have only their names.
	Agreed func(frame.Series, frame.Set) frame.Set

	// RecordChanged, if it is set, is shown each later copy of a run's record.
	RecordChanged func(run uint64, record inventory.RunRecord)

	// OwnFile is the digest of the keeper's own cluster file.
	OwnFile string

	listed atomic.Pointer[[]*Source] // sources, for those who hold no lock

	// machines is what snapshots share of the sources. It is nil while that is out of date.
	machines *machines

	ids     []uint64        // of all runs, in order
	ranked  []rank          // see NewestFirst
	calling map[uint64]*run // the runs whose roll calls may await a machine
	// recordLog has a run for each change of a record, in order. See Unrecorded.
	recordLog []uint64
	// firstMiss is when a source first failed to answer.
	firstMiss time.Time
	// informed is set for good once heardEnough is true.
	informed bool
	// remembers is set for good once remembersAll is true.
	remembers bool
	// recorded says that a store was catching up at the last Conclude, and that the site's stores had recorded all that is shown.
	recorded bool
	// outdated is what MayLackMachines said when the last Conclude began.
	outdated bool
	// mapConfirmed is when the ledger's majority last had no newer map than the view.
	mapConfirmed time.Time

	unopened     int    // see maxUnopened
	lastSequence uint64 // the highest of any run

	changed      []*series // since the last call of Changed
	corrected    []uint64  // since the last call of Corrected
	touched      []uint64  // the runs since the last call of Touched
	touchedAll   bool      // since then
	toConfirm    []*series // see Conclude
	queue        []*run    // see review
	movements    int       // of sources that have come or gone since the last
	outputLosses []uint64  // see OutputLosses

	groups groups
	rounds commitRounds

	moments   []moment // the last few, oldest first; see arrived
	upheavals uint64
}

// A Source is a buffer or a store, as last heard.
type Source struct {
	*cluster.Node
	Up     bool
	Gauges inventory.Gauges
	// Asked is when the question was sent that the node last answered. What it
	// said was true at that time or later. It is zero if the node never answered.
	Asked time.Time
	// askedInFull is as Asked, for its last answer with no disk unread.
	askedInFull time.Time
	// listedUpTo is as askedInFull, but no later than the start of any copy that the store had not finished.
	listedUpTo time.Time
	// askedInformed is as Asked, for a buffer's last answer, in any life, as one that both sites had informed.
	askedInformed time.Time

	// Map is what it last went by.
	Map inventory.MapInUse
	// leavingFrom is the serial of a map since which it has been Leaving, or 0.
	leavingFrom int64
	// lastFrame is when a buffer was last heard to have taken a frame.
	lastFrame time.Time

	// CaughtUp says that, since the store started, a keeper has made sure that its site has the records of all that it had shown.
	CaughtUp bool
	// added says that it came into the map after the keeper had started.
	added bool
	// joined says that it has an incarnation.
	joined bool

	unreadable []inventory.SeriesFrames

	// fenced is its last word on that; see fence.go.
	fenced  bool
	notices notices

	// paging says that only a part of its last answer has been heard.
	paging bool

	boot  uint64    // of the life that it last spoke in
	tried time.Time // as Asked, answered or not
	down  time.Time // since when it has not answered
	// Gone says that the store has been silent for the grace period while its
	// neighbours answer. Its copies are then replaced.
	Gone bool
	// recordVersions says, for each run, the last version of its record that the source had in full.
	recordVersions map[uint64]uint64
	// recordedUpTo is how many of the changes in the view's recordLog it is known to have.
	recordedUpTo int
	// held is how many series it is a holder of, and stale how many of those it has
	// not mentioned in this life. Deleted runs can leave both too high.
	held, stale int
	// groups are those of which it has a parity. relisting says that it has yet to list them all in this life.
	groups    map[*group]struct{}
	relisting bool
}

// Boot names the life in which the source last spoke.
func (s *Source) Boot() uint64 { return s.boot }

type run struct {
	id            uint64
	latest        inventory.RunRecord // the latest copy of the ledger's record
	record        inventory.RunRecord // that, with its queued requests carried out
	recordVersion uint64              // rises when those change
	series        table
	version       uint64 // rises when anything does
	touched       bool   // it is in the view's list of that name
	queued        bool   // for review, which will find whatever changes meanwhile
	// inherited is how many frames a stream had when the keeper first heard of it; see Vouches.
	inherited uint32
	// grew is when a frame was last heard of that is beyond all earlier ones of its stream.
	grew time.Time
	// received is when any frame was last heard of for the first time, even under the name of a deleted one.
	received time.Time
	// undated is when a frame was last heard of in a machine's first answer, which does not say when it came.
	undated time.Time
	// filled is when a frame that had a loss record was last heard of for the first time, after the run's end.
	filled time.Time
	// hadOverdue says that one of its series has a record of Overdue frames.
	hadOverdue bool
	rollCall   rollCall
	owedSets   atomic.Pointer[owedSets] // as Owed last worked them out
	// conflicted is the raw series that have ever had a conflict. Every result that is shown asks for those.
	conflicted []frame.Series
	debt       atomic.Pointer[Debt]     // in a snapshot, as it was last worked out
	rawNames   atomic.Pointer[rawNames] // likewise, in the view too

	// snapshot is the last that was taken, and edited the series whose states have been replaced since.
	snapshot *Facts
	edited   []*series
	// frozenLate is set only in a snapshot of a deleted run, and is what Late said when that was taken.
	frozenLate map[string]frame.Set

	holdings interner[frame.Holding]
	records  interner[inventory.Record]
}

type series struct {
	name  frame.Series
	place int32 // in its run's table
	// changed and toConfirm say that it is in the view's lists of those names.
	changed, toConfirm bool
	tentative          *tentative // nil while there is nothing to confirm

	// shared says that a snapshot has the state too. Call edit or touch before changing that.
	shared bool
	*state
}

// A state is what is known of a series. Once a snapshot has it, only its summary is ever written.
type state struct {
	knowledge
	summary atomic.Pointer[Summary] // nil, or of an earlier epoch, if out of date
}

type knowledge struct {
	record inventory.Record
	// shown is the part of record.Saved that the catalog shows: what this site's
	// stores have made durable. Then no restart withdraws it, and all the site's
	// keepers learn it at the same moment.
	shown   frame.Set
	holders []Holder // by name; methods of Facts read them through Facts.holders

	cover    *Cover   // nil unless a frame is in a group
	commits  *commits // nil until an output has been committed
	passedOn *passedOn
	left     map[string]frame.Set // by site; see noteLeft
	recent   []seenBefore         // see arrived
}

// NewView makes the view of a keeper at the given site, which has heard nothing yet.
func NewView(config *cluster.Config, site string) *View {
	v := &View{Facts: Facts{site: site, runs: map[uint64]*run{}}, calling: map[uint64]*run{}}
	v.SetMap(time.Time{}, config)
	return v
}

// Site is the site whose view this is.
func (v *Facts) Site() string { return v.site }

// OtherSite is the site whose view this is not.
func (v *Facts) OtherSite() string { return v.config.OtherSite(v.site) }

// Sources lists every store, then every buffer. The list is never changed, and may be read without the view's lock.
func (v *View) Sources() []*Source { return *v.listed.Load() }

// Source finds a buffer or a store. One that the view's map lacks has never answered.
func (v *View) Source(n *cluster.Node) *Source {
	if s := v.byNode[n]; s != nil {
		return s
	}
	return &Source{Node: n}
}

// holder is a source's place among the holders, or -1.
func (s *series) holder(source *Source) int {
	return slices.IndexFunc(s.holders, func(h Holder) bool { return h.Source == source })
}

// Miss notes that a source did not answer a question sent at the given time.
func (v *View) Miss(asked time.Time, from *Source) {
	v.started = cmp.Or(v.started, asked)
	if v.firstMiss.IsZero() {
		v.firstMiss = asked
	}
	// While a whole site is silent, the likelier fault is its link, and no store's grace runs.
	neighbours := slices.ContainsFunc(v.sources, func(s *Source) bool { return s != from && s.Location == from.Location && s.Up })
	if from.Up || from.tried.IsZero() || !neighbours {
		from.down = asked
	}
	gone := from.Gone || from.Role == cluster.Store && asked.Sub(from.down) > v.config.StoreGrace
	v.setState(from, false, gone)
	from.tried = asked
}

func (v *View) setState(s *Source, up, gone bool) {
	if up == s.Up && gone == s.Gone {
		return
	}
	// Summaries show what a buffer had when last heard, but what is Unreadable depends on every store.
	if s.Role == cluster.Store {
		v.epoch++
	}
	s.Up, s.Gone = up, gone
	v.groups.touchSource(s)
	v.assessGroups()
	v.upheaval()
	// Machines come and go by the hundred, so all but the first few since the last review share the next.
	if v.movements++; v.movements <= fewMovements {
		v.ChangeAll()
	}
}

// MergeRun takes in a copy of a run's record.
func (v *View) MergeRun(id uint64, record inventory.RunRecord) {
	r := v.run(id)
	latest := r.latest.Merge(record)
	if latest.Equal(r.latest) {
		return
	}
	if v.RecordChanged != nil {
		v.RecordChanged(id, latest)
	}
	merged := latest.Expected()
	forked := merged.Forked != r.record.Forked
	was := r.record
	if was.Ended && (!merged.Ended || merged.Frames != was.Frames || merged.Corrections != was.Corrections) {
		v.corrected = append(v.corrected, id)
	}
	v.countUnopened(r.record, merged)
	r.latest, r.record, v.lastSequence = latest, merged, max(v.lastSequence, merged.Sequence)
	r.recordVersion++
	v.recordLog = append(v.recordLog, id)
	v.rerank(id, was, merged)
	v.touchRun(r)
	v.beginRollCall(id, r, was)
	if merged.Settled {
		v.enqueue(r)
	}
	for _, stream := range slices.Concat(merged.Streams, slices.Sorted(maps.Keys(merged.Bounds))) {
		v.touch(frame.Series{Run: id, Stream: stream})
	}
	for name, s := range r.series.all {
		if name.Raw() || forked { // the run's end bears on each, also on one that it did not begin with
			v.touch(name)
		}
		v.groups.touchFrames(s, func() frame.Set {
			here, there := v.Archived(name)
			return here.Frames.Union(there.Frames)
		})
	}
}

// Expect says that these outputs are committed, and so should exist.
func (v *View) Expect(name frame.Series, outputs frame.Set) {
	if news := outputs.Minus(v.series(name).record.Seen); !news.Empty() {
		v.merge(name, inventory.Record{Seen: outputs})
		v.noteCommits(v.series(name), news)
	}
}

func (v *View) merge(name frame.Series, record inventory.Record) {
	s := v.touch(name)
	v.mergeRecord(s, record)
	v.noteLosses(name, s)
	v.noteConflicts(s, nil)
}

func (v *View) mergeRecord(s *series, record inventory.Record) {
	before := s.record
	s.record = s.record.Merge(record)
	v.groups.touchFrames(s, func() frame.Set { return destroyedIn(s.record).Minus(destroyedIn(before)) })
}

func (v *View) noteLosses(name frame.Series, s *series) {
	if r := v.runs[name.Run]; !r.hadOverdue {
		r.hadOverdue = !s.record.Lost(inventory.Overdue).Empty()
	}
	if !name.Raw() && len(s.record.Losses) > 0 && !slices.Contains(v.outputLosses, name.Run) {
		v.outputLosses = append(v.outputLosses, name.Run)
	}
}

// OutputLosses lists the runs in which some output has a loss record. The list only grows, and may be kept.
func (v *View) OutputLosses() []uint64 { return v.outputLosses }

// Runs lists every run that the site has heard of, in order.
func (v *View) Runs() []uint64 {
	return slices.DeleteFunc(slices.Clone(v.ids), func(id uint64) bool { return id == frame.FileRun })
}

// RunCopy is the latest copy of a run's record, to pass on.
func (v *Facts) RunCopy(id uint64) (record inventory.RunRecord) {
	if r := v.runs[id]; r != nil {
		record = r.latest
	}
	return record
}

// Run is a run's record as its queued requests would leave it, and a version that changes whenever its catalog may.
// The version is 0 for a run that the site has not heard of.
func (v *Facts) Run(id uint64) (record inventory.RunRecord, version uint64) {
	v.checkCovers(id)
	if r := v.runs[id]; r != nil {
		return r.record, r.version + v.epoch
	}
	return inventory.RunRecord{}, 0
}

// rawNames is the raw series of one version of a run, in order. Nearly every request asks for them.
type rawNames struct {
	version uint64
	names   []frame.Series
}

// Series lists a run's series in one pass, in order; "" gives the raw streams.
func (v *Facts) Series(id uint64, pass string) (names []frame.Series) {
	r := v.runs[id]
	if r == nil {
		return nil
	}
	if last := r.rawNames.Load(); pass == "" && last != nil && last.version == r.version {
		return slices.Clone(last.names)
	}
	for name, s := range r.series.all {
		if name.Pass == pass && r.includes(s) {
			names = append(names, name)
		}
	}
	if slices.SortFunc(names, frame.Series.Compare); pass == "" {
		r.rawNames.Store(&rawNames{r.version, slices.Clone(names)})
	}
	return names
}

// RawSeries lists a run's streams: the cluster's, until the run has recorded its own.
func (v *Facts) RawSeries(id uint64) []frame.Series {
	names := v.Series(id, "")
	if record, _ := v.Run(id); len(record.Streams) == 0 {
		for _, stream := range v.config.Streams() {
			names = append(names, frame.Series{Run: id, Stream: stream})
		}
		slices.SortFunc(names, frame.Series.Compare)
	}
	return slices.Compact(names)
}

// Streams is the names in RawSeries.
func (v *Facts) Streams(id uint64) (streams []string) {
	for _, name := range v.RawSeries(id) {
		streams = append(streams, name.Stream)
	}
	return streams
}

// AllSeries yields every series of a run, in no order.
func (v *Facts) AllSeries(id uint64) iter.Seq[frame.Series] {
	return func(yield func(frame.Series) bool) {
		cmp.Or(v.runs[id], &run{}).series.all(func(name frame.Series, _ *series) bool { return yield(name) })
	}
}

// Holders is what each source last said of a series. The caller must not keep or change it.
func (v *Facts) Holders(name frame.Series) []Holder { return v.holders(v.series(name)) }

// Record is all that is known of a series' history. That of a purged run is empty.
func (v *Facts) Record(name frame.Series) inventory.Record {
	if v.purged(name.Run) {
		return inventory.Record{}
	}
	return v.series(name).record
}

func (v *Facts) purged(id uint64) bool { return v.runs[id] != nil && v.runs[id].record.Purged() }

func (v *View) run(id uint64) *run {
	r := v.runs[id]
	if r == nil {
		r = &run{id: id}
		v.runs[id] = r
		at, _ := slices.BinarySearch(v.ids, id)
		v.ids = slices.Insert(v.ids, at, id)
		v.rerank(id, r.record, r.record)
		v.touchRun(r)
	}
	return r
}

// series is for reading: an unknown series is empty.
func (v *Facts) series(name frame.Series) *series {
	v.checkCovers(name.Run)
	if r := v.runs[name.Run]; r != nil {
		if s := r.series.get(name); s != nil {
			return s
		}
	}
	return &series{state: &state{}}
}

// touch is for changing a series.
func (v *View) touch(name frame.Series) *series {
	r := v.run(name.Run)
	s := r.series.get(name)
	if s == nil {
		if s = r.series.add(name); r.snapshot != nil {
			r.edited = append(r.edited, s)
		}
	}
	v.touchRun(r)
	r.edit(s).summary.Store(nil)
	v.noteChange(r, s)
	if !r.queued {
		v.announce(s)
	}
	return s
}
