package catalog

import (
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// A loss record means that a frame should have existed. A stream is in a run if the run's record names it, if it has a
// stated extent there, or if it has offered a frame. It then owes every frame of its extent, which is the whole run
// unless somebody has said otherwise.

// includes reports whether a series is a part of its run. One that is not may be left from before the run was opened.
func (r *run) includes(s *series) bool {
	return !s.name.Raw() || !r.record.Joins(s.name.Stream) || !s.offered().Empty()
}

// offered is the frames that the detector is known to have sent.
func (s *series) offered() frame.Set { return s.record.Offered().Union(s.record.Saved) }

// owed is the numbers that belong to a raw series. They have no end while neither its run nor the stream has one.
func (r *run) owed(s *series) frame.Set {
	if !r.includes(s) {
		return nil
	}
	stream, offered := s.name.Stream, s.offered()
	extent := r.record.Extent(stream, offered)
	if r.record.Joins(stream) && !r.record.JoinersOweAll {
		extent = formerExtent(r.record, s, extent)
	}
	return frame.Span(extent.From, extent.To).Union(r.record.Bounds[stream].Strays)
}

// formerExtent is the extent of a stream that joined a run which an earlier release began. Its first and last frames
// were taken for its ends, unless a buffer had lost its disk.
func formerExtent(run inventory.RunRecord, s *series, extent frame.Range) frame.Range {
	offered, forgotten := s.offered(), s.record.Lost(inventory.Forgotten)
	if !forgotten.Has(0) {
		extent.From = offered[0].From
	}
	if run.Ended && !run.Names(s.name.Stream) && forgotten.Empty() {
		extent.To = min(extent.To, offered.End())
	}
	return extent
}

// owedSets is what each stream owed one version of a run. It never changes.
type owedSets struct {
	version  uint64
	byStream map[string]frame.Set
}

// Owed gives the numbers that each stream owes a run as of now, and for "" those that any does. The result never
// changes.
func (v *Facts) Owed(id uint64) func(stream string) frame.Set {
	r := v.runs[id]
	if r == nil {
		r = &run{}
	}
	sets := r.owedSets.Load()
	if sets == nil || sets.version != r.version {
		sets = &owedSets{r.version, map[string]frame.Set{}}
		for name, s := range r.series.all {
			if name.Raw() && r.includes(s) {
				owed := r.owed(s)
				sets.byStream[name.Stream], sets.byStream[""] = owed, owed.Union(sets.byStream[""])
			}
		}
		r.owedSets.Store(sets)
	}
	byStream, record := sets.byStream, r.record
	return func(stream string) frame.Set {
		if owed, listed := byStream[stream]; listed {
			return owed
		}
		if stream != "" && record.Joins(stream) {
			return nil
		}
		extent := record.Extent(stream, nil)
		return frame.Span(extent.From, extent.To)
	}
}

// Offered is the frames of a raw series that the detector is known to have sent.
func (v *Facts) Offered(name frame.Series) frame.Set { return v.series(name).offered() }

// Expected is the frames that should exist.
func (s *Summary) Expected() frame.Set { return frame.Span(0, s.Known).Minus(s.Absent) }
