package catalog

import (
	"slices"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Unrecorded is a page of the run records that a source lacks, the highest numbers first.
// A store that lacks none may be due to hear that it has caught up.
func (v *View) Unrecorded(s *Source) inventory.Records {
	has := func(id uint64) bool { return s.recordVersions[id] == v.runs[id].recordVersion }
	for s.recordedUpTo < len(v.recordLog) && has(v.recordLog[s.recordedUpTo]) {
		s.recordedUpTo++
	}
	ids := slices.DeleteFunc(slices.Clone(v.recordLog[s.recordedUpTo:]), has)
	if len(ids) == 0 {
		return inventory.Records{CaughtUp: v.catchUp(s)}
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	page, room := map[uint64]inventory.RunRecord{}, inventory.PageBytes
	for i := len(ids) - 1; i >= 0 && room > 0; i-- {
		record := v.runs[ids[i]].latest
		page[ids[i]] = record
		room -= record.Size()
	}
	return inventory.Records{Runs: page}
}

// History is a page of the records of runs and of some of their streams, the highest numbers first.
// Give it 0 for the first page, and then what it returned as next, until that is 0.
func (v *View) History(streams []string, before uint64) (page inventory.Records, next uint64) {
	page.Runs = map[uint64]inventory.RunRecord{}
	room := inventory.PageBytes
	for _, id := range slices.Backward(v.Runs()) {
		if before != 0 && id >= before {
			continue
		}
		if room <= 0 {
			return page, id + 1
		}
		page.Runs[id] = v.runs[id].latest
		room -= page.Runs[id].Size()
		for _, stream := range streams {
			s := inventory.SeriesRecord{Series: frame.Series{Run: id, Stream: stream}}
			s.Record = v.RecordFor(cluster.Buffer, s.Series)
			if !s.Record.Equal(inventory.Record{}) {
				page.Series = append(page.Series, s)
				room -= s.Size()
			}
		}
	}
	return page, 0
}
