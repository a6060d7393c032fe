package catalog

import (
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/inventory"
)

// Bug 404.
func TestEndedRunsAreBoundedUntilOneIsDeleted(t *testing.T) {
	s := newScene(t)
	opening := inventory.RunRecord{Opened: 1, Keys: strings.Repeat("x", 1_000_000)}
	for id := range uint64(maxRunBytes / opening.Size()) {
		if err := s.CheckRoomToOpen(opening); err != nil {
			t.Fatalf("after %d runs: %v", id, err)
		}
		s.MergeRun(id+1, opening.WithEnd(0))
	}
	if s.CheckRoomToOpen(opening) == nil {
		t.Fatal("there is room beyond the bound")
	}
	s.MergeRun(1, inventory.RunRecord{Deletion: inventory.Deletion{Step: 1, At: 1, InGrace: true}})
	if err := s.CheckRoomToOpen(opening); err != nil {
		t.Errorf("after a deletion: %v", err)
	}
}
