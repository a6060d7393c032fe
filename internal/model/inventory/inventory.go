// Package inventory is what buffers and stores tell keepers, and keep for them.
//
// Each machine publishes two things about a series. A frame.Holding says what it has now,
// and can shrink. A Record says what has been true, only grows, and is merged wherever
// two meet. They also keep copies of each RunRecord, which the ledger decides.
// Nothing here does I/O or reads a clock.
package inventory

import (
	"cmp"
	"container/list"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/flow/queueing"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/parity"
)

// pageSize bounds the entries in an Update, as PageBytes does their size.
const pageSize = 8192

// An Entry is all that one machine has to say of one series.
type Entry struct {
	_       struct{} `cbor:",toarray"`
	Series  frame.Series
	Holding frame.Holding
	Record  Record
}

// An Update is what has changed in an Inventory. It carries whole entries, never
// differences, so a keeper that missed some needs nothing but the next.
type Update struct {
	// Boot names one life of the process, and changes too when a disk goes out of service. Under
	// a new one, the disks may be empty or old, and nothing heard from the node before counts.
	Boot    uint64     `cbor:"1,keyasint"`
	Version uint64     `cbor:"2,keyasint"`
	More    bool       `cbor:"3,keyasint,omitempty"`
	Entries Entries    `cbor:"4,keyasint,omitempty"`
	Runs    RunRecords `cbor:"5,keyasint,omitempty"`
	Gauges  Gauges     `cbor:"6,keyasint"`
	// Unreadable is the frames of which it keeps a copy that its disk will not give, and that may be intact. It is whole in every update.
	Unreadable []SeriesFrames `cbor:"11,keyasint,omitempty"`
	// Incarnation is that of the node's disks. Under another than its own, a keeper believes none of the rest.
	Incarnation Incarnation `cbor:"10,keyasint,omitempty"`
	// CaughtUp is the Boot in which the store was last told that it has caught up.
	CaughtUp uint64 `cbor:"7,keyasint,omitempty"`
	// Emptied says, in the first page under a Boot, that the machine then started with empty disks.
	Emptied bool `cbor:"20,keyasint,omitempty"`
	// Machine is its node.Env's. Only the first page of a boot has it.
	Machine string `cbor:"30,keyasint,omitempty"`
	// Parities are those that a store has gained or lost. Their series have no entries.
	Parities []parity.Listing `cbor:"42,keyasint,omitempty"`
	// Map is what the machine went by when it answered.
	Map MapInUse `cbor:"21,keyasint"`
}

// A MapInUse says which of the cluster's maps a machine goes by.
type MapInUse struct {
	// Serial is 0 if it has heard of none, and goes by its own file.
	Serial int64 `cbor:"1,keyasint,omitempty"`
	// Edited is the digest of its own file, if that has changes which no map has had.
	Edited string `cbor:"2,keyasint,omitempty"`
	// MayStray says that a buffer, once it has lost its disk, may take streams that no map has given it.
	MayStray bool `cbor:"3,keyasint,omitempty"`
}

// SeriesFrames is some frames of one series.
type SeriesFrames struct {
	_      struct{} `cbor:",toarray"`
	Series frame.Series
	Frames frame.Set
}

// Gauges are a machine's present figures.
type Gauges struct {
	_                      struct{} `cbor:",toarray"`
	Used, Capacity, Pinned int64
	// Live and Backfill count the bytes that have arrived since the process started.
	Live, Backfill int64
	// Arriving is the frames that the detector is sending now. They are not gaps.
	Arriving []frame.Key
	// Taking counts the copies that a store has been asked for, and has not yet finished.
	// TakingFor is how long it has been busy with the oldest.
	Taking    int
	TakingFor time.Duration
	// Disks counts the machine's disks. DisksOut are those out of service: Used and Capacity
	// leave them out, and the inventory calls their frames Offline.
	Disks    int
	DisksOut []DiskProblem
	// Unread says that one of those could not even be opened, and so may have any frame.
	Unread bool
	// Unenlisted says that a store has not been told, since its start, how far the backups that it may have lost can
	// go.
	Unenlisted bool
	// ForeignDisks are the directories that are not of the incarnation that keepers have named.
	ForeignDisks []string
	// Unfreed is the purged runs whose copies are kept, for want of an admin's warrant.
	Unfreed []uint64
	// TurnedAway counts the frames that a buffer has not answered with 200 or 201. LastRefusal is the latest such answer.
	TurnedAway  int64
	LastRefusal string
	// RoomWait is for how long the first frame in a buffer's queue has waited for room.
	RoomWait time.Duration
	// DiskFull says that a buffer's disk has under a tenth of the room that is left of its capacity.
	DiskFull bool
	// Witness is a buffer's, and StandingIn is the streams of which it has lately taken frames, its own too.
	Witness    Witness
	StandingIn []string
	// Fenced says that a buffer will let in no frame of another's stream until it has given notice of that.
	// Notices counts those that this process has had from each buffer.
	Fenced  bool
	Notices map[string]uint64
	// Strain says how long frames have lately waited at the machine, and for what.
	Strain queueing.Figures
}

// A DiskProblem is why a disk is out of service.
type DiskProblem struct {
	Dir     string `cbor:"1,keyasint"`
	Problem string `cbor:"2,keyasint"`
}

// Diskless reports whether none of the machine's disks is in service.
func (g Gauges) Diskless() bool { return g.Disks > 0 && len(g.DisksOut) == g.Disks }

// An Inventory is what one buffer or store publishes. Each change gets a
// version, so that keepers can ask for what is new to them.
type Inventory struct {
	version  uint64
	urgent   uint64
	caughtUp uint64
	series   map[frame.Series]*list.Element
	runs     map[uint64]*list.Element
	parities map[frame.Sum]*list.Element
	changes  list.List // of *change, one for each series, run and parity, by version
	// withheld is the holdings of purged runs that may include deleted copies, which no keeper must have repaired.
	withheld map[frame.Series]frame.Holding
}

type change struct {
	version uint64
	entry   Entry
	run     *RunRecord      // if set, this is run entry.Series.Run's record and no series
	parity  *parity.Listing // if set, it is nothing else
}

// New makes an empty inventory.
func New() *Inventory {
	return &Inventory{
		series: map[frame.Series]*list.Element{}, runs: map[uint64]*list.Element{},
		parities: map[frame.Sum]*list.Element{}, withheld: map[frame.Series]frame.Holding{},
	}
}

// Version rises with every change.
func (inv *Inventory) Version() uint64 { return inv.version }

// A Pace says how soon after a keeper's question a machine may answer it. Changes gather meanwhile.
type Pace struct {
	_ struct{} `cbor:",toarray"`
	// Urgent is for a run's record, or any new copy but of a prompt output. Other is for the rest.
	Urgent, Other time.Duration
}

// Urgent is the Version of the last change that is urgent; see Pace.
func (inv *Inventory) Urgent() uint64 { return inv.urgent }

// Empty reports whether the inventory has no series and no run.
func (inv *Inventory) Empty() bool { return inv.changes.Len() == 0 }

// Entry is what the inventory says of a series.
func (inv *Inventory) Entry(s frame.Series) Entry {
	if e := inv.series[s]; e != nil {
		return e.Value.(*change).entry
	}
	return Entry{Series: s}
}

// Run is what the inventory says of a run.
func (inv *Inventory) Run(run uint64) RunRecord {
	if e := inv.runs[run]; e != nil {
		return *e.Value.(*change).run
	}
	return RunRecord{}
}

// Hold replaces what the machine has of a series.
func (inv *Inventory) Hold(s frame.Series, h frame.Holding) {
	if inv.Run(s.Run).Purged() {
		inv.withheld[s] = h
		return
	}
	delete(inv.withheld, s)
	entry := inv.touchSeries(s)
	if s.Pass != frame.Prompt && h.Bytes > entry.Holding.Bytes {
		inv.urgent = inv.version
	}
	entry.Holding = h
}

// Withheld is the holdings that are kept from keepers until the caller has removed all deleted copies from them.
func (inv *Inventory) Withheld() map[frame.Series]frame.Holding { return maps.Clone(inv.withheld) }

// Publish shows keepers the late part of a holding that was withheld, and has been checked against a deletion,
// unless either has changed since.
func (inv *Inventory) Publish(s frame.Series, h, late frame.Holding, checked Deletion) {
	if now, ok := inv.withheld[s]; ok && now.Equal(h) && inv.Run(s.Run).Deletion.compare(checked) == 0 {
		delete(inv.withheld, s)
		inv.touchSeries(s).Holding = late
	}
}

// News merges the records with the inventory's own, and returns those that then
// say more than before. The inventory is left as it is, so that the caller can
// make them durable before it publishes them with Merge.
func (inv *Inventory) News(records Records) Records {
	news := Records{Runs: map[uint64]RunRecord{}, CaughtUp: records.CaughtUp}
	for run, record := range records.Runs {
		if old := inv.Run(run); !old.Merge(record).Equal(old) {
			news.Runs[run] = old.Merge(record)
		}
	}
	news.Series = slices.Grow(news.Series, len(records.Series))
	for _, s := range joinSeries(records.Series) {
		old := inv.Entry(s.Series).Record
		s.Record = old.Merge(s.Record)
		if !s.Record.Equal(old) && !inv.Run(s.Series.Run).Purged() {
			news.Series = append(news.Series, s)
		}
	}
	return news
}

// Merge adds records to the inventory.
func (inv *Inventory) Merge(records Records) {
	news := inv.News(records)
	inv.caughtUp = cmp.Or(news.CaughtUp, inv.caughtUp)
	for _, run := range slices.Sorted(maps.Keys(news.Runs)) {
		record := news.Runs[run]
		if inv.runs[run] == nil {
			inv.runs[run] = inv.changes.PushBack(&change{entry: Entry{Series: frame.Series{Run: run}}})
		}
		inv.touch(inv.runs[run]).run = &record
		inv.urgent = inv.version
		if record.Purged() {
			inv.withhold(run)
		}
	}
	for _, s := range news.Series {
		if !inv.Run(s.Series.Run).Purged() {
			entry := inv.touchSeries(s.Series)
			entry.Record = entry.Record.Merge(s.Record)
		}
	}
}

func (inv *Inventory) touchSeries(s frame.Series) *Entry {
	e := inv.series[s]
	if e == nil {
		e = inv.changes.PushBack(&change{entry: Entry{Series: s}})
		inv.series[s] = e
	}
	return &inv.touch(e).entry
}

// touch makes a change the newest, for its caller to amend.
func (inv *Inventory) touch(e *list.Element) *change {
	inv.changes.MoveToBack(e)
	inv.version++
	c := e.Value.(*change)
	c.version = inv.version
	return c
}

// withhold empties the entries of a purged run.
func (inv *Inventory) withhold(run uint64) {
	names := slices.DeleteFunc(slices.Collect(maps.Keys(inv.series)), func(s frame.Series) bool { return s.Run != run })
	slices.SortFunc(names, frame.Series.Compare)
	for _, s := range names {
		entry := inv.touchSeries(s)
		if _, newer := inv.withheld[s]; !newer {
			inv.withheld[s] = entry.Holding
		}
		*entry = Entry{Series: s}
	}
}

// Since is a page of the changes after a version. Boot and Gauges are the caller's to fill in.
func (inv *Inventory) Since(version uint64) Update {
	var first *list.Element
	count := 0
	for e := inv.changes.Back(); e != nil && e.Value.(*change).version > version; e = e.Prev() {
		first, count = e, count+1
	}
	u := Update{Version: inv.version, CaughtUp: inv.caughtUp, Runs: map[uint64]RunRecord{}}
	u.Entries = slices.Grow(u.Entries, min(count, pageSize))
	if version == 0 {
		// A keeper that knows which series are of settled runs can put off its work on them.
		// So runs' records come first, as far as they fit, and again in their turn.
		ahead := PageBytes
		for _, run := range slices.Sorted(maps.Keys(inv.runs)) {
			ahead -= inv.Run(run).Size()
			if ahead > 0 {
				u.Runs[run] = inv.Run(run)
			}
		}
	}
	room := PageBytes
	for e := first; e != nil; e = e.Next() {
		c := e.Value.(*change)
		if len(u.Entries) == pageSize || room <= 0 {
			u.Version, u.More = c.version-1, true
			break
		}
		switch {
		case c.parity != nil:
			u.Parities = append(u.Parities, *c.parity)
			room -= sizeOfListing(c.parity)
		case c.run != nil:
			u.Runs[c.entry.Series.Run] = *c.run
			room -= c.run.Size()
		case !c.entry.Series.Parity():
			u.Entries = append(u.Entries, c.entry)
			room -= c.entry.size()
		}
	}
	return u
}

// Pieces cuts an update into pages of at most so many entries.
func (u Update) Pieces(size int) (pages []Update) {
	for len(u.Entries) > size {
		pages = append(pages, Update{Boot: u.Boot, More: true, Entries: u.Entries[:size], Runs: u.Runs})
		u.Entries, u.Runs = u.Entries[size:], nil
	}
	return append(pages, u)
}
