package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 3062.
func TestAFetchIsCalledOffOnceAnotherStoreHasItsFrame(t *testing.T) {
	s := newStory(t)
	s.has("c0", raw, frame.Primary, 0, 1)
	s.plans(aWhile, "fetch recent 0 at r0 as primary", "fetch recent 1 at r0 as primary")
	s.has("r1", raw, frame.Primary, 1)
	if s.plans(time.Millisecond); !slices.Equal(s.planner.Overtaken(), []frame.Key{raw.At(1)}) {
		t.Errorf("the fetches of %v are to be called off", s.planner.Overtaken())
	}
}
