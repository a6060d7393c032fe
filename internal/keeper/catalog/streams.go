package catalog

import (
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
)

// A loss record means that a frame should have existed. The streams in a run's record owe it every frame.
// Any other stream joins the run by sending one, and owes nothing before that. If it was added to the cluster during
// the run, it owes the rest. If the run left it out, it owes only the frames between its first and its last.

// includes reports whether a series is a part of its run. One that is not may be left from before the run was opened.
func (r *run) includes(s *series) bool {
	return !s.name.Raw() || !r.record.Joins(s.name.Stream) || !s.record.Offered().Union(s.record.Saved).Empty()
}

// absentFrom is the numbers that a stream does not owe a run, given those that it has had.
func absentFrom(run inventory.RunRecord, stream string, had frame.Set) frame.Set {
	switch {
	case !run.Joins(stream):
		return nil
	case had.Empty():
		return frame.Span(0, frame.MaxN+1)
	case run.Names(stream):
		return frame.Span(0, had[0].From)
	}
	return frame.Span(0, had[0].From).Union(frame.Span(had.End(), frame.MaxN+1))
}

// Expected is the frames that should exist.
func (s *Summary) Expected() frame.Set { return frame.Span(0, s.Known).Minus(s.Absent) }
