package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

func TestAKeeperAdoptsOnlyWhatIsShownOfTheSameRun(t *testing.T) {
	s := newScene(t)
	s.MergeRun(stream.Run, inventory.RunRecord{Sequence: 1})
	saved := map[string]frame.Set{stream.Stream: frame.SetOf(0)}
	for _, other := range []inventory.Incarnation{inventory.NoIncarnation, 6} {
		if s.Adopt(Shown{stream.Run, other, saved}, 7) || !s.Summary(stream).Saved.Empty() {
			t.Fatalf("it took the frames of incarnation %v for those of 7", other)
		}
	}
	if !s.Adopt(Shown{stream.Run, 7, saved}, 7) || s.Stream(stream).SavedPrefix != 1 {
		t.Errorf("it shows %+v", s.Stream(stream))
	}
}
