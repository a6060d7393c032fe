package disk

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/base/optional"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// pageFrames weighs the cost of reading one page, some 6 kB, against the
// memory that says where the pages are: 160,000 of them for ten million copies.
const pageFrames = 64

// A pageID names the part of the index that has pageFrames consecutive frames of one series.
type pageID struct {
	series frame.Series
	number uint32
}

func pageOf(key frame.Key) pageID { return pageID{key.Series(), key.N / pageFrames} }

// pagesOf lists, in order, the pages that have any of the frames.
func pagesOf(s frame.Series, frames frame.Set) []pageID {
	var ids []pageID
	next := uint32(0)
	for _, r := range frames {
		for next = max(next, r.From/pageFrames); next <= (r.To-1)/pageFrames; next++ {
			ids = append(ids, pageID{s, next})
		}
	}
	return ids
}

func (id pageID) frames() frame.Range {
	from := id.number * pageFrames
	return frame.Range{From: from, To: from + min(pageFrames, math.MaxUint32-from)}
}

func (id pageID) compare(o pageID) int {
	return cmp.Or(id.series.Compare(o.series), cmp.Compare(id.number, o.number))
}

func (id pageID) change(op operation) change {
	return change{Op: op, Series: id.series, Entry: entry{N: id.frames().From}}
}

// An entry is a copy and the place of its record. A page is sorted entries.
type entry struct {
	_      struct{} `cbor:",toarray"`
	N      uint32
	Sum    frame.Sum
	Adler  uint32
	Size   int64
	Closed int64
	Mark   frame.Mark
	At     extent // zero once Released
	Origin frame.Origin

	Attributes frame.Attributes `cbor:"-"`
}

type plainEntry entry

// An entry with attributes is written as a pair, whose first byte is arrayOfTwo.
type attributedEntry struct {
	_          struct{} `cbor:",toarray"`
	Entry      plainEntry
	Attributes frame.Attributes
}

const arrayOfTwo = 0x82

func (e entry) MarshalCBOR() ([]byte, error) {
	if e.Attributes != "" {
		return cbor.Marshal(attributedEntry{Entry: plainEntry(e), Attributes: e.Attributes})
	}
	return optional.Marshal(plainEntry(e), e.Origin == 0)
}

func (e *entry) UnmarshalCBOR(data []byte) error {
	*e = entry{}
	if len(data) > 0 && data[0] == arrayOfTwo {
		var pair attributedEntry
		err := decoder.Unmarshal(data, &pair)
		*e = entry(pair.Entry)
		e.Attributes = pair.Attributes
		return err
	}
	return optional.Unmarshal(data, (*plainEntry)(e), 8)
}

func entryOf(c frame.Copy, at extent) entry {
	return entry{
		N: c.Key.N, Sum: c.Sum, Adler: c.Adler, Size: c.Size, Closed: c.Closed, Mark: c.Mark, At: at,
		Origin: c.Origin, Attributes: c.Attributes,
	}
}

func (e entry) copy(s frame.Series) frame.Copy {
	return frame.Copy{
		Key: s.At(e.N), Sum: e.Sum, Adler: e.Adler, Size: e.Size, Closed: e.Closed, Mark: e.Mark,
		Origin: e.Origin, Attributes: e.Attributes,
	}
}

func (e entry) hasBytes() bool { return e.At.File != 0 }

func (e entry) malformed() bool {
	return e.N > frame.MaxN || e.Mark >= frame.Marks || e.Size < 0 || e.At.Offset < 0 || e.hasBytes() && e.At.Length <= e.Size
}

// compare orders by frame, and then as Copy.Compare does.
func (e entry) compare(o entry) int {
	if e.N != o.N {
		return cmp.Compare(e.N, o.N)
	}
	return cmp.Or(e.Origin.Compare(o.Origin), cmp.Compare(e.Closed, o.Closed), bytes.Compare(e.Sum[:], o.Sum[:]))
}

// within copies out the entries of some frames.
func within(page []entry, frames frame.Range) []entry {
	from := sort.Search(len(page), func(i int) bool { return page[i].N >= frames.From })
	page = page[from:]
	return slices.Clone(page[:sort.Search(len(page), func(i int) bool { return page[i].N >= frames.To })])
}

// A holdingBuilder builds a Holding's sets from entries in rising order.
type holdingBuilder struct {
	frame.Holding
	decided uint32 // one more than the last frame that had a copy other than Pending
}

func (t *holdingBuilder) add(page []entry) {
	for i := range page {
		n, mark := page[i].N, page[i].Mark
		t.Marked[mark] = frame.Extend(t.Marked[mark], frame.Range{From: n, To: n + 1})
		if mark == frame.Pending {
			continue
		}
		if t.decided == n+1 {
			t.Doubled = frame.Extend(t.Doubled, frame.Range{From: n, To: n + 1})
		}
		t.decided = n + 1
	}
}
