package custody

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// A story is one buffer of 100 bytes, with pins for 25, and two stores at each site.
type story struct {
	*testing.T
	*Custody
	config          *cluster.Config
	now             time.Time
	open            []*Order
	saved, released frame.Set
	busy            bool // what the stores say of themselves
}

func newStory(t *testing.T) *story { return storyOf(t, 2, 100, &cluster.Config{PinShare: 0.25}) }

func storyOf(t *testing.T, stores int, capacity cluster.Size, config *cluster.Config) *story {
	buffer := &cluster.Node{Name: "buffer", Location: cluster.Readout, Role: cluster.Buffer, Streams: []string{"s"}}
	buffer.Capacity, config.Sites, config.Nodes = capacity, [2]string{"ridgeway", "corbel"}, []*cluster.Node{buffer}
	for _, site := range config.Sites {
		for i := range stores {
			config.Nodes = append(config.Nodes, &cluster.Node{Name: fmt.Sprint(site, i), Location: site, Role: cluster.Store})
		}
	}
	s := &story{T: t, Custody: New(config, buffer), config: config, now: time.Unix(1000, 0)}
	s.siteIs("ridgeway", 1)
	s.siteIs("corbel", 1)
	return s
}

func (s *story) siteIs(site string, boot uint64) {
	for _, store := range s.config.Select(site, cluster.Store) {
		s.StoreIs(store, boot)
	}
}

func (s *story) wait(d time.Duration) {
	s.now = s.now.Add(d)
	actions := s.Step(s.now)
	s.open = slices.DeleteFunc(append(s.open, actions.Order...), func(o *Order) bool { return slices.Contains(actions.Cancel, o) })
	for _, key := range actions.Saved {
		s.saved = s.saved.With(key.N)
	}
	for _, c := range actions.Release {
		s.released = s.released.With(c.Key.N)
	}
}

func (s *story) frame(n uint32, size int64) frame.Mark {
	s.Helper()
	if !s.Reserve(size) {
		s.Fatalf("frame %d was refused", n)
	}
	mark := s.Pin(size)
	s.Add(s.now, frame.Copy{Key: frame.Key{Stream: "s", N: n}, Size: size, Mark: mark})
	s.wait(0)
	return mark
}

func (s *story) order(n uint32, site string, mark frame.Mark) *Order {
	s.Helper()
	i := slices.IndexFunc(s.open, func(o *Order) bool { return o.Copy.Key.N == n && o.To.Location == site && o.Copy.Mark == mark })
	if i < 0 {
		s.Fatalf("no %s copy of frame %d was ordered at %s", mark, n, site)
	}
	o := s.open[i]
	s.open = slices.Delete(s.open, i, i+1)
	return o
}

func (s *story) lands(n uint32, site string, mark frame.Mark) {
	s.Helper()
	o := s.order(n, site, mark)
	s.StoreSays(s.now, o.To, Load{Busy: s.busy})
	s.Taken(s.now, o, s.stores[o.To].boot)
	s.wait(0)
}

func (s *story) expect(saved, released string) {
	s.Helper()
	if s.saved.String() != saved || s.released.String() != released {
		s.Fatalf("saved [%s], released [%s]; want [%s], [%s]", s.saved, s.released, saved, released)
	}
}

func TestAPinnedFrameIsSavedAtOneSiteAndKeptUntilTheOtherHasIt(t *testing.T) {
	s := newStory(t)
	s.frame(0, 10)
	s.expect("", "")
	s.lands(0, "ridgeway", frame.Primary)
	s.expect("0", "")
	s.wait(time.Hour)
	s.expect("0", "")
	s.lands(0, "corbel", frame.Primary)
	s.expect("0", "0")
}

func TestOncePinsRunOutFramesAreHeldAndNeverCalledSaved(t *testing.T) {
	s := newStory(t)
	s.siteIs("corbel", 0)
	s.frame(0, 20)
	s.lands(0, "ridgeway", frame.Primary)
	s.frame(1, 10)
	s.lands(1, "ridgeway", frame.Primary)
	s.expect("0", "")
	s.wait(timing.FrameLate + time.Millisecond) // not timing.SecondSite: there is no second site to wait for
	s.expect("0", "")
	s.lands(1, "ridgeway", frame.Extra)
	s.expect("0", "1")

	if s.frame(2, 1) == frame.Pinned {
		t.Fatal("a pin was given before the others had cleared")
	}
	s.siteIs("corbel", 1)
	s.wait(time.Second)
	s.lands(0, "corbel", frame.Primary)
	if s.frame(3, 1) != frame.Pinned {
		t.Fatal("no pin was given after they had cleared")
	}
}

func TestACrowdedBufferLetsAHeldFrameGoAtOnce(t *testing.T) {
	s := newStory(t)
	s.frame(0, 51)
	s.lands(0, "ridgeway", frame.Primary)
	s.expect("", "")
	s.lands(0, "ridgeway", frame.Extra)
	s.expect("", "0")
}

func TestARestartedStoresWordNoLongerCounts(t *testing.T) {
	s := newStory(t)
	s.frame(0, 30) // too large to pin
	s.lands(0, "ridgeway", frame.Primary)
	s.siteIs("ridgeway", 2)
	s.lands(0, "corbel", frame.Primary)
	s.expect("", "")
	s.wait(time.Second)
	s.lands(0, "ridgeway", frame.Primary)
	s.expect("0", "0")
}

func TestARefusedCopyGoesToAnotherStore(t *testing.T) {
	s := newStory(t)
	s.frame(0, 10)
	refused := s.order(0, "corbel", frame.Primary)
	s.Refused(s.now, refused)
	s.wait(retryAfter)
	if again := s.order(0, "corbel", frame.Primary); again.To == refused.To {
		t.Fatalf("%s was asked again while its neighbour was free", refused.To.Name)
	}
}

func TestOnlyAFullBufferRefuses(t *testing.T) {
	s := newStory(t)
	s.siteIs("ridgeway", 0)
	s.siteIs("corbel", 0)
	for n := range uint32(10) {
		s.frame(n, 10)
	}
	if s.wait(time.Hour); s.Reserve(1) {
		t.Fatal("room was found, so something was let go that no site has")
	}
	s.expect("", "")
}

// Pins must not fill it, or the buffer refuses every frame until the dark site returns.
func TestADiskWithLessRoomThanThePinsStillLetsFramesThrough(t *testing.T) {
	const disk = 20
	s := newStory(t)
	s.siteIs("corbel", 0)
	for n := range uint32(30) {
		used, _ := s.Usage()
		if s.DiskHas(disk - used); used+4 > disk {
			t.Fatalf("the disk has no room for frame %d", n)
		}
		mark := s.frame(n, 4)
		s.lands(n, "ridgeway", frame.Primary)
		if s.wait(timing.FrameLate + time.Millisecond); mark == frame.Unpinned {
			s.lands(n, "ridgeway", frame.Extra)
		}
	}
}

func TestAFrameWaitsForRoomOnlyWhileRoomIsBeingMade(t *testing.T) {
	s := newStory(t)
	s.frame(0, 10)
	before := s.Patience(s.now)
	s.lands(0, "ridgeway", frame.Primary)
	s.lands(0, "corbel", frame.Primary)
	if soon, later := s.Patience(s.now), s.Patience(s.now.Add(2*drainingFor)); before != 0 || soon != RoomWait || later != 0 {
		t.Fatalf("it waits %v before any release, %v just after one, and %v long after", before, soon, later)
	}
}

func TestAFrameWaitsOnceASiteIsBack(t *testing.T) {
	s := newStory(t)
	setAll := func(boot uint64) {
		for n := range s.stores {
			s.StoreIs(n, boot)
		}
		s.wait(0)
	}
	setAll(0)
	away := s.Patience(s.now)
	setAll(1)
	back, later := s.Patience(s.now), s.Patience(s.now.Add(2*drainingFor))
	if away != 0 || back != RoomWait || later != 0 {
		t.Fatalf("it waits %v while the sites are away, %v when they are back, and %v if they then take nothing", away, back, later)
	}
}

// The detector waits for it, and the wait for a second site would grow with its size.
func TestARelayedFrameIsLetGoAsSoonAsItIsHeld(t *testing.T) {
	s := newStory(t)
	s.capacity = 1e10
	s.siteIs("corbel", 0)
	s.Reserve(220e6)
	s.Relay(s.now, frame.Copy{Key: frame.Key{Stream: "s"}, Size: 220e6, Mark: frame.Unpinned})
	s.wait(0)
	s.lands(0, "ridgeway", frame.Primary)
	s.expect("", "")
	s.lands(0, "ridgeway", frame.Extra)
	s.expect("", "0")
}

// The first frame to reach a site frees its room a moment later, with its extra copy.
func TestAFrameWaitsForRoomWhileStoresAreTakingCopies(t *testing.T) {
	s := newStory(t)
	s.siteIs("corbel", 0)
	s.frame(0, 90)
	s.wait(time.Minute)
	if patience := s.Patience(s.now); patience != 0 {
		t.Errorf("with no copy taken, a frame waits %v", patience)
	}
	s.lands(0, "ridgeway", frame.Primary)
	if patience := s.Patience(s.now); patience != RoomWait {
		t.Errorf("with a copy just taken, a frame waits %v", patience)
	}
}

// No order need be answered meanwhile: large frames share the link, and a store finishes a copy whose order was cancelled.
func TestAFrameWaitsForRoomWhileStoresAreReading(t *testing.T) {
	s := newStory(t)
	s.frame(0, 90)
	s.wait(time.Minute)
	s.reads(0, "ridgeway")
	if soon, later := s.Patience(s.now), s.Patience(s.now.Add(2*drainingFor)); soon != RoomWait || later != 0 {
		t.Errorf("a frame waits %v just after a store has read, and %v long after", soon, later)
	}
}

// A site's keepers ask a frame's first home for it. If the buffer asks another store, the frame crosses twice.
func TestASiteThatComesBackGetsItsLateCopiesAtTheirHomes(t *testing.T) {
	for name, homeAnswers := range map[string]bool{"the home answers last": true, "the home is dead": false} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			s.siteIs("corbel", 0)
			s.frame(0, 10)
			s.lands(0, "ridgeway", frame.Primary)
			s.wait(time.Minute)
			homes := s.placement.Homes("corbel", frame.Key{Stream: "s"})
			s.StoreIs(homes[1], 1)
			s.wait(0)
			want := homes[1]
			if homeAnswers {
				want = homes[0]
				s.StoreIs(want, 1)
			}
			s.wait(2 * avoidFor)
			if to := s.order(0, "corbel", frame.Primary).To; to != want {
				t.Errorf("it was ordered at %s, and not at %s", to.Name, want.Name)
			}
		})
	}
}

func TestOneBrokenConnectionMakesNoFrameCrossAgain(t *testing.T) {
	s := newStory(t)
	s.siteIs("corbel", 0)
	s.frame(0, 10)
	s.lands(0, "ridgeway", frame.Primary)
	s.StoreIs(s.placement.Homes("ridgeway", frame.Key{Stream: "s"})[0], 0)
	if s.wait(time.Second); len(s.open) > 0 {
		t.Fatalf("it was ordered again at %s, a second after its store fell silent", s.open[0].To.Name)
	}
	s.wait(avoidFor)
	s.order(0, "ridgeway", frame.Primary)
}

func TestSpareFramesLeaveTheRoomToTheDetector(t *testing.T) {
	s := newStory(t)
	s.frame(0, 20) // a pin, which may stay for hours
	taken := 0
	for s.ReserveSpare(2) {
		taken += 2
	}
	if taken != 4 {
		t.Errorf("spare frames took %d of 100 bytes", taken)
	}
}

// A write that was given up on a hung disk may finish later, while the frame is being relayed. Both were once given up together.
func TestAFrameOnTheDiskOutlastsItsRelay(t *testing.T) {
	s := newStory(t)
	copy := frame.Copy{Key: frame.Key{Stream: "s"}, Size: 10, Mark: frame.Unpinned}
	s.Reserve(copy.Size)
	s.Relay(s.now, copy)
	s.Recover(s.now, copy)
	s.EndRelay(copy.Key)
	s.wait(0)
	s.lands(0, "ridgeway", frame.Primary)
	s.lands(0, "corbel", frame.Primary)
	s.expect("0", "0")
}

func TestACopyThatBrokeGoesBackToItsStoreOnce(t *testing.T) {
	s := newStory(t)
	s.frame(0, 10)
	o := s.order(0, "ridgeway", frame.Primary)
	for _, same := range []bool{true, false} {
		s.Broke(s.now, o)
		s.wait(retryAfter)
		before := o.To
		if o = s.order(0, "ridgeway", frame.Primary); (o.To == before) != same {
			t.Fatalf("after %s, %s is asked", before.Name, o.To.Name)
		}
	}
}

// A second broken connection, or one that takes a second to mend, must not send the frame across the link again.
func TestACopyGoesBackToItsStoreWheneverOnlyTheConnectionBroke(t *testing.T) {
	s := newStory(t)
	s.frame(0, 10)
	s.lands(0, "corbel", frame.Primary) // or the frame would turn late, and be left to Corbel
	o := s.order(0, "ridgeway", frame.Primary)
	begun := o.To
	for breaks := range 3 {
		s.Broke(s.now, o)
		s.StoreIs(begun, 0)
		s.wait(time.Second)
		s.StoreIs(begun, 1)
		s.wait(0)
		if o = s.order(0, "ridgeway", frame.Primary); o.To != begun {
			t.Fatalf("after %d breaks, %s is asked and not %s", breaks+1, o.To.Name, begun.Name)
		}
	}
}

// Each site has a third store here. At Ridgeway the stream's first home refuses every copy, and the other two keep up.
func TestAFullStoreDoesNotScatterAStream(t *testing.T) {
	s := newStory(t)
	for _, site := range s.config.Sites {
		s.config.Nodes = append(s.config.Nodes, &cluster.Node{Name: site + "2", Location: site, Role: cluster.Store})
	}
	s.Custody = New(s.config, s.config.Node("buffer"))
	s.siteIs("ridgeway", 1)
	s.siteIs("corbel", 1)
	full := s.placement.Homes("ridgeway", frame.Key{Stream: "s"})[0]
	has := map[*cluster.Node]frame.Set{}
	for n := range uint32(60) {
		s.frame(n, 1)
		for _, o := range slices.Clone(s.open) {
			switch {
			case o.To == full:
				s.Refused(s.now, s.order(o.Copy.Key.N, "ridgeway", o.Copy.Mark))
			case o.Copy.Key.N < n && o.Copy.Mark == frame.Primary: // a copy takes a little longer than a period
				s.Taken(s.now, s.order(o.Copy.Key.N, o.To.Location, frame.Primary), 1)
				has[o.To] = has[o.To].With(o.Copy.Key.N)
			}
		}
		s.wait(250 * time.Millisecond)
	}
	pieces := map[string]int{}
	for store, frames := range has {
		pieces[store.Location] += len(frames)
	}
	if pieces["ridgeway"] > 2*pieces["corbel"] {
		t.Errorf("the stream lies in %d pieces at Ridgeway, and in %d at Corbel", pieces["ridgeway"], pieces["corbel"])
	}
}
