package custody

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

const moment = 100 * time.Millisecond

func withoutPins(t *testing.T) *story {
	s := newStory(t)
	s.pinShare = 0
	return s
}

func (s *story) reads(n uint32, site string) {
	s.Read(s.now, frame.Key{Stream: "s", N: n}, 0, s.config.Node(site+"0"))
}

// hasOnOrder compares a frame's orders with a list such as "corbel live, ridgeway extra".
func (s *story) hasOnOrder(n uint32, want string) {
	s.Helper()
	var got []string
	names := map[link.Rank]string{link.First: "live", link.Live: "live", link.Extra: "extra", link.Late: "spare"}
	names[link.Stranded] = "second"
	for _, o := range s.open {
		if o.Copy.Key.N == n {
			got = append(got, fmt.Sprint(o.To.Location, " ", names[o.Rank]))
		}
	}
	if slices.Sort(got); strings.Join(got, ", ") != want {
		s.Fatalf("frame %d has %q on order; want %q", n, got, want)
	}
}

func TestOnlyASiteThatIsWellAheadHoldsFrames(t *testing.T) {
	s := withoutPins(t)
	s.frame(0, 1)
	s.hasOnOrder(0, "corbel live, ridgeway live")
	s.lands(0, "corbel", frame.Primary)
	s.wait(timing.SecondSite)
	s.hasOnOrder(0, "ridgeway live")
	s.wait(moment)
	s.hasOnOrder(0, "corbel extra, ridgeway spare")
}

func TestASiteThatSkipsAFrameSkipsASpanOfItsStream(t *testing.T) {
	s := withoutPins(t)
	s.frame(0, 1)
	s.lands(0, "corbel", frame.Primary)
	s.wait(timing.SecondSite + moment)
	s.frame(1, 1)
	s.hasOnOrder(1, "corbel live, ridgeway spare")
	s.lands(1, "corbel", frame.Primary)
	s.wait(gapLength)
	s.frame(2, 1)
	s.hasOnOrder(2, "corbel live, ridgeway live")
}

// Bug 6830. A frame is often skipped as a cut begins, before the site is known to be away.
func TestASiteThatComesBackSkipsNoNewFrame(t *testing.T) {
	for site, want := range map[string]string{
		"ridgeway": "corbel live, ridgeway live",
		"corbel":   "corbel live, ridgeway spare", // that says nothing of Ridgeway's link
	} {
		s := withoutPins(t)
		s.frame(0, 1)
		s.lands(0, "corbel", frame.Primary)
		s.wait(timing.SecondSite + moment)
		s.siteIs(site, 0)
		s.wait(gapLength / 2)
		s.siteIs(site, 1)
		s.frame(1, 1)
		s.hasOnOrder(1, want)
	}
}

func TestAFrameThatIsCrossingGetsNoExtraCopy(t *testing.T) {
	s := withoutPins(t)
	s.frame(0, 1)
	s.lands(0, "ridgeway", frame.Primary)
	for range 10 {
		s.reads(0, "corbel")
		s.wait(time.Second)
	}
	s.hasOnOrder(0, "corbel live")
	s.wait(timing.FrameLate)
	s.hasOnOrder(0, "corbel spare, ridgeway extra")
}

func TestAPinnedFrameGetsNoExtraCopy(t *testing.T) {
	s := newStory(t)
	s.frame(0, 1)
	s.lands(0, "ridgeway", frame.Primary)
	s.wait(time.Hour)
	s.hasOnOrder(0, "corbel spare")
	if from := s.order(0, "corbel", frame.Primary).From; from != nil {
		t.Errorf("the buffer leaves the copy that frees its pin to %s", from.Name)
	}
}

func TestInACrowdedBufferPinnedFramesGiveWayToThoseThatOneSiteCanFree(t *testing.T) {
	s := newStory(t)
	s.siteIs("corbel", 0)
	s.frame(0, 20)
	s.frame(1, 80)
	s.wait(moment)
	s.hasOnOrder(0, "ridgeway spare")
	s.hasOnOrder(1, "ridgeway live")
}

func TestASiteFinishesFramesBeforeItBeginsMore(t *testing.T) {
	const lane = 2 * ordersForAStream
	s := withoutPins(t)
	s.siteIs("corbel", 0)
	for n := range uint32(lane) {
		s.frame(n, 1)
		s.lands(n, "ridgeway", frame.Primary)
	}
	s.wait(time.Minute)
	s.frame(lane, 1)
	s.hasOnOrder(lane, "")
	s.lands(0, "ridgeway", frame.Extra)
	s.hasOnOrder(lane, "ridgeway live")
}

func TestBusyStoresShareOneStreamsFrames(t *testing.T) {
	for _, busy := range []bool{false, true} {
		s := newStory(t)
		s.busy = busy
		s.frame(0, 1)
		s.lands(0, "ridgeway", frame.Primary)
		asked := map[string]bool{}
		for n := uint32(1); n < 5; n++ {
			s.frame(n, 1)
			asked[s.order(n, "ridgeway", frame.Primary).To.Name] = true
		}
		if (len(asked) > 1) != busy {
			t.Errorf("%v are asked (the home is busy: %t)", asked, busy)
		}
	}
}

// A store finishes a copy that it has begun, so each store that is asked in turn would write one.
func TestAnOrderLeavesItsStoreOnlyIfOthersHaveOvertakenIt(t *testing.T) {
	s := newStory(t)
	s.siteIs("corbel", 0)
	s.frame(0, 1)
	first := s.open[0]
	if s.wait(time.Minute); !slices.Contains(s.open, first) {
		t.Fatal("a slow site was taken for a slow store")
	}
	s.frame(1, 1)
	s.lands(1, "ridgeway", frame.Primary)
	if s.wait(moment); s.order(0, "ridgeway", frame.Primary).To == first.To {
		t.Fatal("the order stays with its store")
	}
}

func TestACopyThatOnlyWaitsForItsDiskStaysWithItsStore(t *testing.T) {
	s := newStory(t)
	s.siteIs("corbel", 0)
	s.frame(0, 1)
	first := s.open[0]
	s.Read(s.now, first.Copy.Key, first.Copy.Size, first.To)
	s.wait(time.Minute)
	s.frame(1, 1)
	s.lands(1, "ridgeway", frame.Primary)
	if s.wait(moment); !slices.Contains(s.open, first) {
		t.Fatal("it will be written twice")
	}
}

func TestAnExtraCopyStaysWithItsStoreUntilThatFallsSilent(t *testing.T) {
	s := withoutPins(t)
	s.frame(0, 60)
	s.lands(0, "ridgeway", frame.Primary)
	extra := s.open[slices.IndexFunc(s.open, func(o *Order) bool { return o.Copy.Mark == frame.Extra })]
	for range 10 {
		s.StoreSays(s.now, extra.To, Load{Busy: false})
		if s.wait(time.Second); !slices.Contains(s.open, extra) {
			t.Fatal("a slow store was taken for a dead one")
		}
	}
	if s.wait(timing.FrameLate); slices.Contains(s.open, extra) {
		t.Fatal("the order stays with a silent store")
	}
}

func TestAStepDoesNotLookAtFramesThatOnlyWait(t *testing.T) {
	const frames = 20_000
	s := withoutPins(t)
	s.capacity = 10 * frames
	for n := range uint32(frames) {
		s.frame(n, 1)
	}
	for range 3 {
		s.wait(timing.SecondSite)
	}
	if len(s.underWay) > 3*maxOrders {
		t.Errorf("%d of %d frames are looked at again and again", len(s.underWay), frames)
	}
}

func TestAStoreThatLeavesTheClusterIsReplacedByOneThatJoins(t *testing.T) {
	s := withoutPins(t)
	s.frame(0, 1)
	s.lands(0, "ridgeway", frame.Primary)
	joined := &cluster.Node{Name: "joined", Location: "ridgeway", Role: cluster.Store}
	s.config.Nodes = append(s.config.Select("corbel", cluster.Store), s.config.Node("buffer"), joined)
	s.SetConfig(s.config, s.config.Node("buffer"))
	s.SetPlacement(s.config.Placement())
	s.lands(0, "corbel", frame.Primary)
	s.expect("", "")
	if !s.Contacts(s.now)[joined] {
		t.Fatal("the new store is not followed")
	}
	s.StoreIs(joined, 1)
	s.wait(0)
	s.wait(avoidFor)
	s.lands(0, "ridgeway", frame.Primary)
	s.expect("0", "0")
}

// Bug 1522. All of a small buffer's frames were on order at the slow site, so the other had only spare copies to take.
func TestAnIdleSiteTakesOverFramesThatHaveNotBegun(t *testing.T) {
	s := newStory(t)
	s.siteIs("corbel", 0)
	s.frame(0, 30)
	s.frame(1, 30)
	s.wait(10 * time.Second)
	s.siteIs("corbel", 1)
	s.Read(s.now, frame.Key{Stream: "s"}, 1, s.config.Select("ridgeway", cluster.Store)[0])
	s.wait(0)
	s.wait(time.Second)
	for n, site := range []string{"ridgeway", "corbel"} {
		if o := s.order(uint32(n), site, frame.Primary); !o.Rank.Urgent() {
			t.Errorf("frame %d is only spare at %s", n, site)
		}
	}
}

// Bug 1422.
func TestAPinnedFrameStopsGivingWayBeforeItsResultIsDue(t *testing.T) {
	s := newStory(t)
	s.deadline = time.Minute
	s.siteIs("corbel", 0)
	s.frame(0, 10)
	s.frame(1, 60)
	s.wait(39 * time.Second)
	s.hasOnOrder(0, "ridgeway spare")
	s.wait(2 * time.Second)
	s.hasOnOrder(0, "ridgeway live")
}

// Bug 3862.
func TestAPinLeavesASiteThatDoesNotBeginIt(t *testing.T) {
	s := newStory(t)
	s.frame(0, 10)
	s.frame(1, 60)
	wait := func(seconds int) { // Corbel is never idle
		for range seconds {
			s.Read(s.now, frame.Key{Stream: "s", N: 1}, 1, s.config.Select("corbel", cluster.Store)[0])
			s.wait(time.Second)
		}
	}
	wait(5)
	s.hasOnOrder(0, "ridgeway live")
	s.routes[1].lanes[liveCopy].latestDone = s.now // it finishes an order that was given later
	wait(1)
	s.hasOnOrder(0, "corbel live")
}
