package custody

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// darkStory has Corbel dark, and six unpinned frames at Ridgeway that have just become late.
func darkStory(t *testing.T, stores int, hold cluster.Hold, busy bool) *story {
	s := storyOf(t, stores, 18*frame.MiB, &cluster.Config{Hold: hold})
	s.busy = busy
	s.siteIs("corbel", 0)
	s.routes[0].leftAlone = s.now
	for _, store := range s.config.Select("ridgeway", cluster.Store) {
		s.StoreSays(s.now, store, Load{Busy: busy})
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

// parityShare plays ten dark minutes of a buffer's streams, whose frames have the given mean sizes in MB.
// Each copy takes up to two seconds. It gives the bytes of parities and extra copies, over those of the frames.
func parityShare(t *testing.T, stores int, seconds float64, means ...float64) float64 {
	var capacity float64
	for _, mean := range means {
		capacity += mean * 1e6 * seconds
	}
	s := storyOf(t, stores, cluster.Size(capacity), &cluster.Config{Hold: cluster.HoldByParity})
	s.siteIs("corbel", 0)
	random, due, bytes := rand.New(rand.NewPCG(1, 2)), map[*Order]int{}, map[frame.Mark]float64{}
	for tick := range 6000 {
		if stream := tick % 10; stream < len(means) {
			s.frame(uint32(tick), int64(means[stream]*1e6*math.Exp(0.3*random.NormFloat64()-0.045)))
		}
		s.wait(100 * time.Millisecond)
		for _, g := range s.routes[0].groups {
			if g.parities == nil {
				s.Encoded(g, []frame.Copy{{Key: g.Key(), Size: g.Length()}})
			}
		}
		s.open = slices.DeleteFunc(s.open, func(o *Order) bool {
			if due[o] = cmp.Or(due[o], tick+3+random.IntN(17)); tick == due[o] {
				s.Taken(s.now, o, 1)
				bytes[o.Copy.Mark] += float64(o.Copy.Size)
			}
			return tick == due[o]
		})
	}
	return bytes[frame.Extra] / bytes[frame.Primary]
}

func TestParitiesAreASmallShareOfTheirFrames(t *testing.T) {
	for _, c := range []struct {
		stores        int
		seconds, most float64
		means         []float64
	}{
		{32, 90, 0.16, []float64{50, 50, 50}}, {10, 15, 0.21, []float64{0.95, 0.67, 0.55}},
		{10, 15, 0.25, []float64{2.8, 0.95, 0.7}}, {6, 90, 0.34, []float64{50, 50, 50}}, {32, 90, 0.27, []float64{50}},
	} {
		share := parityShare(t, c.stores, c.seconds, c.means...)
		if t.Logf("%+v: %.3f", c, share); share > c.most {
			t.Fail()
		}
	}
}

func TestTheParitiesOfLargeFramesTakeLittleMemory(t *testing.T) {
	const size, frames = rowBytes * 3 / 4, 32
	s := storyOf(t, 10, 2*frames*size, &cluster.Config{Hold: cluster.HoldByParity})
	s.siteIs("corbel", 0)
	for n := range uint32(frames) {
		s.frame(n, size)
		s.lands(n, "ridgeway", frame.Primary)
	}
	s.wait(gatherFor)
	s.wait(gatherFor)
	if groups := len(s.routes[0].groups); groups != 2 {
		t.Errorf("%d groups are under way", groups)
	}
}

func TestAGroupIsSmallerInABufferWithLittleRoom(t *testing.T) {
	for _, c := range []struct {
		name           string
		pinned, unsent int64 // the MiB beside the frames that wait, of 30
		frames         uint32
		groups         int
	}{
		{"room", 0, 0, 4, 0}, {"pins", 15, 0, 4, 1}, {"too few frames", 24, 0, 2, 0}, {"a backlog", 0, 15, 4, 0},
	} {
		s := storyOf(t, 10, 30*frame.MiB, &cluster.Config{Hold: cluster.HoldByParity, PinShare: 1})
		s.siteIs("corbel", 0)
		s.frame(100, c.pinned*frame.MiB)
		s.lands(100, "ridgeway", frame.Primary)
		s.pinShare = 0
		for n := range c.frames {
			s.frame(n, frame.MiB)
			s.lands(n, "ridgeway", frame.Primary)
		}
		s.frame(101, c.unsent*frame.MiB)
		s.wait(3 * time.Second)
		if got := len(s.routes[0].groups); got != c.groups || len(s.open) != 1 {
			t.Errorf("%s: %d groups, and %d orders", c.name, got, len(s.open))
		}
	}
}

func TestACrowdedBufferGathersTheFramesThatTheOtherSiteHasNotBegun(t *testing.T) {
	s := storyOf(t, 10, 10*frame.MiB, &cluster.Config{Hold: cluster.HoldByParity})
	for n := range uint32(2) {
		s.frame(n, frame.MiB)
		s.lands(n, "ridgeway", frame.Primary)
	}
	s.reads(1, "corbel")
	s.wait(moment)
	s.hasOnOrder(0, "corbel live")
	s.frame(2, 4*frame.MiB)
	s.wait(moment)
	s.hasOnOrder(0, "corbel spare")
	if s.byKey[frame.Key{Stream: "s", N: 1}].primary[1].skipped {
		t.Error("a frame that is crossing was skipped")
	}
}
