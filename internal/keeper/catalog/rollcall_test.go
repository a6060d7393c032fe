package catalog

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// Bug 1384.
func TestARunDoesNotSettleWithoutTheFramesOfAStreamThatItLeftOut(t *testing.T) {
	s := newScene(t)
	s.has("buffer", frame.Pinned, 0)
	s.boots["buffer"] = 0

	named := frame.Series{Run: 1, Stream: "named"}
	var holding frame.Holding
	holding.Marked[frame.Primary] = frame.SetOf(0)
	saved := inventory.SeriesRecord{Series: named, Record: inventory.Record{Saved: frame.SetOf(0)}}
	for _, store := range []string{"r0", "c0"} {
		s.nodes[store].Hold(named, holding)
		s.nodes[store].Merge(inventory.Records{Series: []inventory.SeriesRecord{saved}})
	}
	streams := []string{named.Stream}
	s.decide(1, inventory.RunRecord{Sequence: 1, Patterns: streams, Streams: streams}.WithEnd(1))
	s.after(60, "known 0")
	settledInSilence := s.Settled(1)

	s.boots["buffer"] = 1
	s.after(1, "known 1, 0 buffered")
	if settledInSilence {
		t.Error("the run settled while a silent buffer had one of its frames")
	}

	s.has("r0", frame.Primary, 0)
	s.has("c0", frame.Primary, 0)
	for _, machine := range s.nodes {
		machine.Merge(inventory.Records{Runs: map[uint64]inventory.RunRecord{1: s.RunCopy(1)}})
	}
	if s.after(4, "known 1"); !s.Settled(1) {
		t.Error("the run does not settle, though the buffer has answered")
	}
}

func TestARunDoesNotSettleWithoutTheFramesBeyondAnExtent(t *testing.T) {
	s, streams := newScene(t), []string{stream.Stream}
	s.config.Deadline = time.Minute
	open := inventory.RunRecord{Sequence: 1, Streams: streams, JoinersOweAll: true}
	s.decide(1, open)
	s.saves(0)
	s.after(4, "known 1")
	s.has("buffer", frame.Pinned, 1)
	s.boots["buffer"] = 0

	s.decide(1, open.WithBounds(stream.Stream, inventory.Bounds{To: new(uint32(1))}).WithEnd(5))
	for _, store := range s.stores() {
		s.nodes[store.Name].Merge(inventory.Records{Runs: map[uint64]inventory.RunRecord{1: s.RunCopy(1)}})
	}
	s.after(4, "known 1")
	if s.Settled(1) || s.SettledButForOverdue(1) {
		t.Fatal("nothing waits for a silent buffer that has one of the run's frames")
	}
	s.after(int(timing.UnknownWait(s.config.Deadline).Seconds()), "known 1")
	if s.Settled(1) {
		t.Error("the run settled while a silent buffer had one of its frames")
	}
	if !s.SettledButForOverdue(1) {
		t.Error("the run's bundles still wait for the buffer")
	}
	s.boots["buffer"] = 1
	s.after(1, "known 2, 1 buffered")
}
