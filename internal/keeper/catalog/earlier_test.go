package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Bug 115. The only disk with the first content of frame 1 has been taken out, and its store runs on without it.
func TestADeletionSparesAnEarlierVersionsFrameOnADiskInNoMachine(t *testing.T) {
	takesUnseen := func(firstLife, secondLife frame.Origin) bool {
		copyOf := func(n uint32, data string, closed int64, origin frame.Origin) frame.Copy {
			return frame.Copy{Key: stream.At(n), Sum: frame.SumOf([]byte(data)), Closed: closed, Origin: origin}
		}
		unseen := copyOf(1, "first", 2, firstLife)
		seen := []inventory.Extent{inventory.ExtentOf("s", []frame.Copy{copyOf(0, "only", 1, firstLife), copyOf(1, "second", 3, secondLife)})}
		s := newScene(t)
		s.has("c0", frame.Primary, 1)
		s.hear()
		s.wipe("c0")
		s.has("r0", frame.Primary, 0, 1)
		s.hear()
		if err := s.CheckNoNamesakes(seen, firstLife == 0); err != nil {
			t.Fatalf("the run cannot be deleted at all: %v", err)
		}
		var d inventory.Deletion
		d.Delete(4, seen)
		d.Purge()
		return s.CheckNoNamesakes(seen, false) == nil && d.Removes(unseen)
	}
	if takesUnseen(frame.OriginIn(5), frame.OriginIn(6)) {
		t.Fatal("a deletion takes unseen bytes that have an origin")
	}
	if takesUnseen(0, 0) {
		t.Fatal("the deletion is allowed, and removes bytes that it never saw once their disk is back")
	}
}

// Bug 818. A run is ended too long, and reopened. Then frame 1 is a second late.
func TestAnEarlierVersionsWithdrawnLossDoesNotComeBack(t *testing.T) {
	comesBack := func(reason func(inventory.RunRecord) inventory.Reason) bool {
		s := newScene(t)
		s.has("buffer", frame.Pinned, 0)
		s.end(100)
		ended, _ := s.View.Run(1)
		record := inventory.Record{Losses: inventory.Losses(frame.Span(1, 100), reason(ended), s.now)}
		s.nodes["r0"].Merge(inventory.Records{Series: []inventory.SeriesRecord{{Series: stream, Record: record}}})
		s.after(1, "known 100, 0 buffered, 1-99 lost never_received")
		if s.LossesWouldReturn(1, ended.WithEnd(1)) {
			t.Fatal("the run cannot be given its true length")
		}
		if refused := s.LossesWouldReturn(1, ended.WithoutEnd()); refused && reason(ended) != inventory.NeverReceived {
			t.Fatal("a run whose records name their end cannot be reopened")
		} else if refused {
			return false
		}
		s.decide(1, ended.WithoutEnd())
		s.after(1, "known 1, 0 buffered")
		s.has("buffer", frame.Pinned, 0, 2, 3, 4, 5)
		s.hear()
		return s.Summary(stream).Lost.Has(1)
	}
	if comesBack(inventory.RunRecord.NeverReceivedByEnd) {
		t.Fatal("a record that names its end came back")
	}
	if comesBack(func(inventory.RunRecord) inventory.Reason { return inventory.NeverReceived }) {
		t.Fatal("the late frame is lost at once, by the record that was withdrawn")
	}
}
