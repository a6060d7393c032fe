package catalog

import (
	"slices"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// PageBytes is the size at which a list that grows with the cluster's history is cut, and the rest
// left for the next message. The item that reaches it is still included, so that every page has one.
const PageBytes = 4 << 20

// Sizes are upper bounds of what CBOR takes, so that nothing is encoded twice.
const (
	numberBytes = 9   // a number, or the head of a string or a list
	rangeBytes  = 11  // two frame numbers
	lossBytes   = 48  // a range, a reason and a time
	fixedBytes  = 160 // the keys, heads and numbers that every record has
)

func (r RunRecord) size() int {
	size := fixedBytes + len(r.Program) + numberBytes*(len(r.IDs)+len(r.PurgedIDs)+len(r.Deletion.IDs))
	for _, stream := range r.Streams {
		size += numberBytes + len(stream)
	}
	for name, value := range r.Parameters {
		size += 2*numberBytes + len(name) + len(value)
	}
	return size
}

// Size bounds the bytes that the record takes in a message.
func (s SeriesRecord) Size() int {
	names := len(s.Series.Pass) + len(s.Series.Stream)
	return fixedBytes + names + rangeBytes*(len(s.Record.Seen)+len(s.Record.Saved)) + lossBytes*len(s.Record.Losses)
}

func (e Entry) size() int {
	ranges := len(e.Holding.Doubled)
	for _, set := range e.Holding.Marked {
		ranges += len(set)
	}
	return SeriesRecord{Series: e.Series, Record: e.Record}.Size() + rangeBytes*ranges
}

// Unrecorded is a page of the run records that a source lacks, the highest numbers first.
// A store that lacks none may be due to hear that it has caught up.
func (v *View) Unrecorded(s *Source) Records {
	var ids []uint64
	for id, r := range v.runs {
		if s.recordVersions[id] != r.recordVersion {
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 {
		return Records{CaughtUp: v.catchUp(s)}
	}
	slices.Sort(ids)
	page, room := map[uint64]RunRecord{}, PageBytes
	for i := len(ids) - 1; i >= 0 && room > 0; i-- {
		record := v.runs[ids[i]].record
		page[ids[i]] = record
		room -= record.size()
	}
	return Records{Runs: page}
}

// History is a page of the records of runs and of some of their streams, the highest numbers first.
// Give it 0 for the first page, and then what it returned as next, until that is 0.
func (v *View) History(streams []string, before uint64) (page Records, next uint64) {
	page.Runs = map[uint64]RunRecord{}
	room := PageBytes
	for _, id := range slices.Backward(v.Runs()) {
		if before != 0 && id >= before {
			continue
		}
		if room <= 0 {
			return page, id + 1
		}
		page.Runs[id] = v.runs[id].record
		room -= page.Runs[id].size()
		for _, stream := range streams {
			s := SeriesRecord{Series: frame.Series{Run: id, Stream: stream}}
			s.Record = v.Record(s.Series)
			if !s.Record.Equal(Record{}) {
				page.Series = append(page.Series, s)
				room -= s.Size()
			}
		}
	}
	return page, 0
}
