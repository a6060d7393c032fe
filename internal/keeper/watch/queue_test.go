package watch

import (
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

func TestAQueueGivesOnlyTheRunsThatHaveChanged(t *testing.T) {
	w := keeperWithFile("a", []string{"a", "b"}, []string{"s"})
	hear := func(update inventory.Update) {
		w.Change(func(view *catalog.View) { view.Hear(time.Now(), view.Sources()[0], update) })
	}
	frameOf := func(run uint64, n uint32) inventory.Entry {
		return inventory.Entry{
			Series: frame.Series{Run: run, Stream: "s"},
			Record: inventory.Record{Seen: frame.SetOf(n)},
		}
	}
	expect := func(q *Queue, when string, want ...uint64) {
		t.Helper()
		if got := q.Take(); !slices.Equal(got, want) {
			t.Errorf("%s, the queue gave %v, and not %v", when, got, want)
		}
	}
	hear(inventory.Update{Boot: 1, Entries: []inventory.Entry{frameOf(3, 0), frameOf(1, 0), frameOf(2, 0)}})
	first := w.NewQueue()
	expect(first, "at first", 1, 2, 3)
	second := w.NewQueue()
	expect(second, "though another had taken them", 1, 2, 3)
	expect(first, "with no change")

	hear(inventory.Update{Boot: 1, Entries: []inventory.Entry{frameOf(2, 1)}})
	first.Again(3)
	expect(first, "after a frame of run 2, and Again", 2, 3)
	expect(first, "after that")
	w.Change(func(view *catalog.View) { view.TouchRun(7) })
	expect(second, "after a change of a run that only the ledger has", 2, 7)

	w.Change(func(view *catalog.View) { view.Miss(time.Now(), view.Sources()[0]) })
	expect(second, "after a machine has gone", 1, 2, 3)
}
