package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
)

func TestAKeeperAdoptsOnlyWhatIsShownOfTheSameRun(t *testing.T) {
	s := newScene(t)
	s.MergeRun(stream.Run, inventory.RunRecord{IDs: []uint64{7}})
	saved := map[string]frame.Set{stream.Stream: frame.SetOf(0)}
	for _, ids := range [][]uint64{nil, {6}} {
		if s.Adopt(Shown{stream.Run, ids, saved}) || !s.Summary(stream).Saved.Empty() {
			t.Fatalf("it took the frames of run %v for those of run 7", ids)
		}
	}
	if !s.Adopt(Shown{stream.Run, []uint64{7}, saved}) || s.Stream(stream).SavedPrefix != 1 {
		t.Errorf("it shows %+v", s.Stream(stream))
	}
}
