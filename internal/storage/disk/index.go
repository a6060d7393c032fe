package disk

import (
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

type operation uint8

const (
	opPut      operation = iota // add the entry, unless its bytes are here already
	opMark                      // give the entry's copy the entry's mark, and its Closed if that is later
	opDelete                    // remove the copy, if it has the entry's mark
	opDrop                      // remove the copy, if it is at the entry's place: its file is gone
	opSuspect                   // the same, but keep its record as a suspect's
	opLoad                      // only load the entry's page, to find out whether it is lost
	opNotes                     // set or delete notes
	opTakeBack                  // put the entry, if it is still a suspect
	opDismiss                   // free its record, if it is still a suspect's
	opRecall                    // put the entry of a lost page, unless its copy is here
)

// A change is a line of the log. It records what was asked, conditions and
// all, so that a batch needs no looking ahead and a replay decides alike.
type change struct {
	_      struct{} `cbor:",toarray"`
	Op     operation
	Series frame.Series
	Entry  entry
	Notes  map[string][]byte
}

func (c change) page() pageID { return pageOf(c.Series.At(c.Entry.N)) }

func (c change) check() error {
	if c.Op > opRecall || c.Entry.malformed() {
		return errMalformed
	}
	return nil
}

// The index says what the disk holds. It does no I/O: pages that changed since
// the last checkpoint are in memory, and of the others it knows the place.
type index struct {
	holdings map[frame.Series]frame.Holding
	used     int64                              // the Bytes of all holdings
	stored   map[frame.Series]map[uint32]extent // where each page was last written
	loaded   map[pageID][]entry                 // these override what is stored
	files    map[uint64]int                     // the copies, suspects and pages in each data file
	suspects map[copyID]suspect
	notes    map[string][]byte

	// damaged means that data files may have good copies that the index has
	// forgotten. Until a rebuild, no file may be taken for an orphan.
	damaged bool

	// missing is the data files that had copies, and that Open did not find. They may yet be put back.
	missing []uint64

	retired []extent // pages since rewritten, which the present log's snapshot still names

	// Since the last settle:
	touched map[pageID]bool
	bytes   map[frame.Series]int64 // the growth of each holding
	freed   []extent
}

func newIndex() *index {
	return &index{
		holdings: map[frame.Series]frame.Holding{},
		stored:   map[frame.Series]map[uint32]extent{},
		loaded:   map[pageID][]entry{},
		files:    map[uint64]int{},
		notes:    map[string][]byte{},
		suspects: map[copyID]suspect{},
		touched:  map[pageID]bool{},
		bytes:    map[frame.Series]int64{},
	}
}

// unloaded gives the place of a page that must be read before it can be used.
func (x *index) unloaded(id pageID) (extent, bool) {
	if _, ok := x.loaded[id]; ok {
		return extent{}, false
	}
	at, ok := x.stored[id.series][id.number]
	return at, ok
}

// lose gives up an unreadable page. Its frames leave the holding, so that
// repair replaces them. Their bytes stay counted, and so stay on disk.
func (x *index) lose(id pageID) {
	x.loaded[id], x.touched[id], x.damaged = nil, true, true
}

// apply makes a change, whose page must not be unloaded. For a put it returns
// the entry that the disk now has. Holdings follow at the next settle.
func (x *index) apply(c change) entry {
	if c.Op == opNotes {
		x.setNotes(c.Notes)
		return entry{}
	}
	id, e := c.page(), c.Entry
	page := x.loaded[id]
	i := slices.IndexFunc(page, func(o entry) bool { return o.N == e.N && o.Sum == e.Sum })
	switch s := (suspect{Series: c.Series, Entry: e}); {
	case c.Op == opPut, c.Op == opTakeBack && x.isSuspect(s):
		x.dismiss(s.id(), e.At)
		return x.put(id, i, e)
	case c.Op == opRecall && i < 0:
		x.damaged = true // the record is now counted twice
		x.dismiss(s.id(), e.At)
		return x.put(id, i, e)
	case c.Op == opDismiss && x.isSuspect(s):
		x.dismiss(s.id(), extent{})
	case i < 0:
	case c.Op == opMark && page[i].hasBytes():
		x.mark(id, i, e.Mark)
		if e.Closed > page[i].Closed {
			page[i].Closed = e.Closed
			slices.SortFunc(page, entry.compare)
		}
	case c.Op == opDelete && page[i].Mark == e.Mark, c.Op == opDrop && page[i].At == e.At:
		x.remove(id, i)
	case c.Op == opSuspect && page[i].At == e.At:
		s.Entry = page[i] // its mark may be newer
		x.suspects[s.id()] = s
		x.bytes[id.series] -= page[i].Size
		page[i].At = extent{}
		x.remove(id, i)
	}
	return entry{}
}

func (x *index) setNotes(notes map[string][]byte) {
	for name, value := range notes {
		x.notes[name] = value
		if value == nil {
			delete(x.notes, name)
		}
	}
}

// put adds e. The page's entry of the same frame and sum is at same, unless that is negative.
func (x *index) put(id pageID, same int, e entry) entry {
	if same >= 0 {
		if old := x.loaded[id][same]; old.hasBytes() {
			if old.At != e.At {
				x.freed = append(x.freed, e.At)
			}
			return old
		}
		x.remove(id, same)
	}
	i, _ := slices.BinarySearchFunc(x.loaded[id], e, entry.compare)
	x.loaded[id] = slices.Insert(x.loaded[id], i, e)
	x.files[e.At.File]++
	x.bytes[id.series] += e.Size
	x.mark(id, i, e.Mark)
	return x.loaded[id][i]
}

func (x *index) mark(id pageID, i int, mark frame.Mark) {
	e := &x.loaded[id][i]
	e.Mark, x.touched[id] = mark, true
	if mark == frame.Released && e.hasBytes() {
		x.free(e.At)
		x.bytes[id.series] -= e.Size
		e.At = extent{}
	}
}

func (x *index) remove(id pageID, i int) {
	x.mark(id, i, frame.Released)
	x.loaded[id] = slices.Delete(x.loaded[id], i, i+1)
}

func (x *index) free(at extent) {
	x.freed = append(x.freed, at)
	decrement(x.files, at.File)
}

// decrement lowers a count, and removes it once it is zero.
func decrement[K comparable](counts map[K]int, key K) {
	counts[key]--
	if counts[key] <= 0 {
		delete(counts, key)
	}
}

// settle brings the holdings up to date. It returns the series that changed,
// and the extents that nothing names any more.
func (x *index) settle() (changed []frame.Series, freed []extent) {
	ids := slices.SortedFunc(maps.Keys(x.touched), pageID.compare)
	for len(ids) > 0 {
		s := ids[0].series
		var covered frame.Set
		var now holdingBuilder
		for ; len(ids) > 0 && ids[0].series == s; ids = ids[1:] {
			covered = frame.Extend(covered, ids[0].frames())
			now.add(x.loaded[ids[0]])
		}
		x.splice(s, covered, now.Holding)
		changed = append(changed, s)
	}
	freed = x.freed
	x.touched, x.bytes, x.freed = map[pageID]bool{}, map[frame.Series]int64{}, nil
	return changed, freed
}

// splice replaces what a holding says of some frames.
func (x *index) splice(s frame.Series, covered frame.Set, now frame.Holding) {
	replace := func(old, now frame.Set) frame.Set {
		if old.Intersect(covered).Equal(now) {
			return old
		}
		return old.Minus(covered).Union(now)
	}
	h, empty := x.holdings[s], true
	for mark := range h.Marked {
		h.Marked[mark] = replace(h.Marked[mark], now.Marked[mark])
		empty = empty && h.Marked[mark].Empty()
	}
	h.Doubled = replace(h.Doubled, now.Doubled)
	h.Bytes += x.bytes[s]
	if empty {
		h = frame.Holding{}
	}
	x.hold(s, h)
	if empty {
		delete(x.holdings, s)
	}
}

// hold replaces the holding of a series.
func (x *index) hold(s frame.Series, h frame.Holding) {
	x.used += h.Bytes - x.holdings[s].Bytes
	x.holdings[s] = h
}

// store notes that every loaded page is now durable at its new place. An
// empty page has none.
func (x *index) store(places map[pageID]extent) {
	for id := range x.loaded {
		pages := x.stored[id.series]
		if old, ok := pages[id.number]; ok {
			x.retired = append(x.retired, old)
			delete(pages, id.number)
		}
		if at, ok := places[id]; ok {
			if pages == nil {
				pages = map[uint32]extent{}
			}
			pages[id.number] = at
			x.files[at.File]++
		}
		x.stored[id.series] = pages
		if len(pages) == 0 {
			delete(x.stored, id.series)
		}
	}
	x.loaded = map[pageID][]entry{}
}

// freeRetired frees the old places of rewritten pages, once a new snapshot has replaced the one that named them.
func (x *index) freeRetired() {
	for _, at := range x.retired {
		x.free(at)
	}
	x.retired = nil
}

// pageIDs lists every page, in order.
func (x *index) pageIDs() []pageID {
	ids := slices.Collect(maps.Keys(x.loaded))
	for s, pages := range x.stored {
		for number := range pages {
			ids = append(ids, pageID{s, number})
		}
	}
	slices.SortFunc(ids, pageID.compare)
	return slices.Compact(ids)
}
