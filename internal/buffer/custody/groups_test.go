package custody

import (
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
)

// darkStory has Corbel dark, and six unpinned frames at Ridgeway that have just become late.
func darkStory(t *testing.T, stores int, hold cluster.Hold, busy bool) *story {
	s := storyOf(t, stores, 20*frame.MiB, &cluster.Config{Hold: hold})
	s.busy = busy
	s.siteIs("corbel", 0)
	s.routes[0].leftAlone = s.now
	for _, store := range s.config.Select("ridgeway", cluster.Store) {
		s.StoreSays(s.now, store, busy)
	}
	for n := range uint32(6) {
		s.frame(n, frame.MiB)
	}
	for n := range uint32(6) {
		s.lands(n, "ridgeway", frame.Primary)
	}
	s.wait(3 * time.Second)
	return s
}

func (s *story) encoded() *Group {
	s.Helper()
	if len(s.routes[0].groups) != 1 {
		s.Fatalf("there are %d groups", len(s.routes[0].groups))
	}
	g := s.routes[0].groups[0]
	s.Encoded(g, slices.Repeat([]frame.Copy{{Key: g.Key(), Size: frame.MiB}}, g.Parities))
	s.wait(0)
	return g
}

func TestFramesGoOnlyOnceEachParityIsOnAStoreOfItsOwn(t *testing.T) {
	s := darkStory(t, 10, cluster.HoldByTwoParities, false)
	g := s.encoded()
	s.lands(0, "ridgeway", frame.Extra)
	s.expect("", "")
	s.lands(0, "ridgeway", frame.Extra)
	if s.released.Len() != 6 || s.survives(g) != 2 {
		t.Errorf("%s are released, and survive %d stores", s.released, s.survives(g))
	}
}

func TestAGroupWhoseStoreRestartsFreesNoFrame(t *testing.T) {
	s := darkStory(t, 10, cluster.HoldByParity, false)
	s.StoreIs(s.encoded().members[3].store, 2)
	s.lands(0, "ridgeway", frame.Extra)
	s.expect("", "")
}

func TestFramesWhoseParityCannotBeMadeGetExtraCopies(t *testing.T) {
	s := darkStory(t, 10, cluster.HoldByParity, false)
	s.Encoded(s.routes[0].groups[0], nil)
	s.wait(0)
	s.lands(5, "ridgeway", frame.Extra)
	s.expect("", "5")
}

func TestParityIsForBusyStoresAndNotForSmallSites(t *testing.T) {
	for _, c := range []struct {
		stores       int
		hold         cluster.Hold
		busy, parity bool
	}{
		{10, "", true, true}, {10, "", false, false},
		{10, cluster.HoldByCopy, true, false}, {5, cluster.HoldByParity, true, false},
	} {
		s := darkStory(t, c.stores, c.hold, c.busy)
		if len(s.routes[0].groups) > 0 != c.parity || len(s.open) > 0 == c.parity {
			t.Errorf("%+v: %d groups, and %d extra copies", c, len(s.routes[0].groups), len(s.open))
		}
	}
}
