package catalog

import (
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Bug 404.
func TestEndedRunsAreBoundedUntilOneIsDeleted(t *testing.T) {
	s := newScene(t)
	opening := inventory.RunRecord{Opened: 1, Keys: strings.Repeat("x", 1_000_000)}
	for id := range uint64(maxRunBytes / opening.Size()) {
		if err := s.CheckRoomToOpen(opening); err != nil {
			t.Fatalf("after %d runs: %v", id, err)
		}
		s.decide(id+1, opening.WithEnd(0))
	}
	if s.CheckRoomToOpen(opening) == nil {
		t.Fatal("there is room beyond the bound")
	}
	s.decide(1, inventory.RunRecord{Deletion: inventory.Deletion{Step: 1, At: 1, InGrace: true}})
	if err := s.CheckRoomToOpen(opening); err != nil {
		t.Errorf("after a deletion: %v", err)
	}
}

// Bug 404.
func TestRunsThatNobodyOpenedAreBounded(t *testing.T) {
	s := newRunScene(t)
	for id := range uint64(maxUnopened) {
		s.decide(id+1, s.Begin(inventory.RunRecord{}))
	}
	const extra = maxUnopened + 1
	if s.sees(extra, 1); s.record(extra).FromLedger() || s.Longest(extra) != 1 {
		t.Fatalf("a run beyond the bound should be listed, with no record, but has %+v", s.record(extra))
	}
	if err := s.CheckRoomToOpen(inventory.RunRecord{Opened: 1}); err != nil {
		t.Error(err)
	}
	s.decide(1, inventory.RunRecord{Sequence: 1, Deletion: inventory.Deletion{Step: 1, At: 1, InGrace: true}})
	if s.sees(extra, 2); !s.record(extra).FromLedger() {
		t.Error("a deletion made no room")
	}
}
