package inventory

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

var deleted = frame.Series{Run: 1, Stream: "s"}

func purge(frames frame.Set) (d Deletion) {
	d.Delete(1, []Extent{{Stream: "s", Frames: frames, First: 100, Last: 200}})
	d.Purge()
	return d
}

func TestAPurgeRemovesOnlyWhatTheDeletionSaw(t *testing.T) {
	d := purge(frame.SetOf(0).Union(frame.SetOf(2)))
	for _, c := range []struct {
		why     string
		key     frame.Key
		closed  int64
		removed bool
	}{
		{"it was seen", deleted.At(2), 200, true},
		{"it is an output", deleted.InPass("prompt").At(7), 999, true},
		{"it is a pack", frame.Key{Run: 1, Pass: "prompt", Stream: frame.PackStream}, 999, false},
		{"only a silent machine had it", deleted.At(1), 150, false},
		{"no machine had its stream", frame.Series{Run: 1, Stream: "other"}.At(0), 150, false},
		{"its name was used again", deleted.At(0), 201, false},
		{"its name was used again, by a clock that had been reset", deleted.At(0), 99, false},
		{"its name was used again, by a clock that had stepped back", deleted.At(0), d.ClosedApart(deleted.At(0), 150), false},
	} {
		if d.Removes(frame.Copy{Key: c.key, Closed: c.closed}) != c.removed {
			t.Errorf("%s: removed should be %v, since %s", c.key, c.removed, c.why)
		}
	}

	d.Delete(2, []Extent{{Stream: "s", Frames: frame.SetOf(1), First: 150, Last: 150}})
	d.Undelete()
	if d.Purge(); d.Removes(frame.Copy{Key: deleted.At(1), Closed: 150}) {
		t.Error("a deletion that was undone has been purged")
	}
}

func TestAPurgedRunsHoldingsArePublishedOnlyOnceChecked(t *testing.T) {
	inv := New()
	var holding frame.Holding
	holding.Marked[frame.Primary] = frame.Span(0, 3)
	inv.Hold(deleted, holding)
	first, second := purge(frame.SetOf(7)), purge(frame.SetOf(0))
	second.Step++
	for _, d := range []Deletion{first, second} {
		inv.Merge(Records{Runs: map[uint64]RunRecord{1: {Deletion: d}}})
	}
	if inv.Publish(deleted, holding, holding, first); !inv.Entry(deleted).Holding.All().Empty() {
		t.Error("a holding was published that the last deletion names")
	}
	holding.Marked[frame.Primary] = frame.Span(1, 3)
	inv.Hold(deleted, holding)
	withheld := inv.Withheld()[deleted]
	if inv.Publish(deleted, withheld, withheld, second); !inv.Entry(deleted).Holding.Equal(holding) {
		t.Error("the late frames were not published")
	}
}
