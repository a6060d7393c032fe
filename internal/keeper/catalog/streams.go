package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
)

// A loss record means that a frame should have existed. The streams in a run's record owe it every frame.
// Any other stream joins the run by sending one, and owes nothing before that. If it was added to the cluster during
// the run, it owes the rest. If the run left it out, it owes only the frames between its first and its last.
// Only a buffer that remembers can say which were the first and the last.

// includes reports whether a series is a part of its run. One that is not may be left from before the run was opened.
func (r *run) includes(s *series) bool {
	return !s.name.Raw() || !r.record.Joins(s.name.Stream) || !s.record.Offered().Union(s.record.Saved).Empty()
}

// absentFrom is the numbers that a stream does not owe a run, given those that it has had.
func absentFrom(run inventory.RunRecord, stream string, had frame.Set, record inventory.Record) (absent frame.Set) {
	switch {
	case !run.Joins(stream):
		return nil
	case had.Empty():
		return frame.Span(0, frame.MaxN+1)
	}
	forgotten := record.Lost(inventory.Forgotten)
	if !forgotten.Has(0) {
		absent = frame.Span(0, had[0].From)
	}
	if run.Names(stream) || !forgotten.Empty() {
		return absent
	}
	return absent.Union(frame.Span(had.End(), frame.MaxN+1))
}

// BufferForgot records how far the streams that may join a run had come when a buffer that took them lost its disk, or
// was given up. Call it while the view still has what the buffer last said.
func (v *View) BufferForgot(buffer *Source, wall time.Time) {
	streams := slices.Concat(buffer.Now().Streams, v.StreamsOf(buffer.Name))
	for _, id := range slices.Sorted(maps.Keys(v.runs)) {
		run, _ := v.Run(id)
		if run.Deleted() || run.Ended && v.Awaited(id) == "" {
			continue
		}
		for _, stream := range streams {
			name := frame.Series{Run: id, Stream: stream}
			if reached, took := v.reachedAtBuffers(name, buffer); took && run.Joins(stream) {
				mark := inventory.Losses(frame.SetOf(reached), inventory.Forgotten, wall)
				v.merge(name, inventory.Record{Losses: mark})
			}
		}
	}
}

// BufferRestarted is BufferForgot for a keeper that need not have heard the buffer's earlier life. A stream had come as
// far as the frames that the buffer was told of, and that no buffer has. If there are any, its disk is empty or old.
// The runs are those that may have begun before its present life.
func (v *View) BufferRestarted(buffer *Source, empty bool, runs []uint64, wall time.Time) {
	for _, id := range runs {
		run, _ := v.Run(id)
		for _, stream := range buffer.Now().Streams {
			name := frame.Series{Run: id, Stream: stream}
			if run.Deleted() || run.Settled || !run.Joins(stream) || !v.Record(name).Lost(inventory.Forgotten).Empty() {
				continue
			}
			// A run that was opened with the ledger away may be later than the new life, which no memo could then note.
			older := !run.Unconfirmed || slices.Contains(buffer.Gauges.QueuedBefore, id)
			if forgotten := v.forgottenBy(buffer, name); empty && older || !forgotten.Empty() {
				mark := inventory.Losses(frame.SetOf(forgotten.End()), inventory.Forgotten, wall)
				v.merge(name, inventory.Record{Losses: mark})
			}
		}
	}
}

func (v *View) forgottenBy(buffer *Source, name frame.Series) frame.Set {
	var told, kept frame.Set
	for _, h := range v.Holders(name) {
		if h.Source == buffer {
			told = h.record.Seen.Union(h.record.Saved)
		}
		if h.Role == cluster.Buffer {
			kept = kept.Union(h.All())
		}
	}
	return told.Minus(kept)
}

// reachedAtBuffers is the end of a stream's frames by its buffers' word, and whether it goes to one of them. The stores
// may already have frames from that buffer's new life.
func (v *View) reachedAtBuffers(name frame.Series, buffer *Source) (reached uint32, took bool) {
	took = slices.Contains(buffer.Now().Streams, name.Stream)
	for _, h := range v.Holders(name) {
		if h.Role == cluster.Buffer {
			end := max(h.All().End(), h.record.Offered().End())
			reached, took = max(reached, end), took || h.Source == buffer && !h.All().Empty()
		}
	}
	return reached, took
}

// Expected is the frames that should exist.
func (s *Summary) Expected() frame.Set { return frame.Span(0, s.Known).Minus(s.Absent) }
