package custody

import (
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// storesOf plays sixteen frames, which have one home, and lists the stores that take them at Corbel.
// From the fifth on, the home takes so many times as long as any other.
func storesOf(t *testing.T, times float64) (stores []*cluster.Node) {
	s := storyOf(t, 4, 100, &cluster.Config{})
	for n := range uint32(16) {
		s.frame(n, 1)
		s.lands(n, "ridgeway", frame.Primary)
		stores = append(stores, s.open[0].To)
		took := 2 * moment
		if n >= 4 && stores[n] == stores[0] {
			took = time.Duration(times * float64(took))
		}
		s.wait(took)
		s.lands(n, "corbel", frame.Primary)
		s.wait(time.Second)
	}
	return stores
}

func TestAStreamLeavesASlowStoreAndStaysWhereItWent(t *testing.T) {
	for times, want := range map[float64]int{1: 0, 1.5: 0, 6: 1} {
		stores, moves := storesOf(t, times), 0
		for i := 1; i < len(stores); i++ {
			if stores[i] != stores[i-1] {
				moves++
			}
		}
		if moves != want {
			t.Errorf("with a home that takes %g times as long, the stream moves %d times; want %d", times, moves, want)
		}
	}
}

// overtake has later frames of a stream pass those under way, for some seconds. Each of their copies takes a moment.
func (s *story) overtake(seconds uint32, meanwhile func()) {
	for n := range seconds {
		meanwhile()
		s.frame(100+n, 1)
		for range 2 {
			s.wait(moment)
			for _, o := range slices.Clone(s.open) {
				if o.Copy.Key.N == 100+n {
					s.lands(100+n, o.To.Location, frame.Primary)
				}
			}
		}
		s.wait(time.Second)
	}
}

func TestACopyThatCrawlsMovesToAnotherStoreUnlessItIsNearlyDone(t *testing.T) {
	for read, moves := range map[int64]bool{4: true, 36: false} {
		s := storyOf(t, 4, 100, &cluster.Config{})
		s.frame(0, 40)
		first := s.open[slices.IndexFunc(s.open, func(o *Order) bool { return o.To.Location == "corbel" })]
		crawl := func() {
			if slices.Contains(s.open, first) {
				s.Read(s.now, first.Copy.Key, read, first.To)
			}
		}
		crawl()
		s.lands(0, "ridgeway", frame.Primary)
		s.overtake(3, crawl)
		now := s.order(0, "corbel", frame.Primary)
		if moved := now.To != first.To; moved != moves || first.Needless() != moves {
			t.Errorf("with %d bytes of 40 read, it went from %s to %s", read, first.To.Name, now.To.Name)
		}
	}
}

func TestASecondCopyThatCrawlsFromASlowStoreComesFromTheBuffer(t *testing.T) {
	s := storyOf(t, 4, 100, &cluster.Config{})
	s.lateForAWhile()
	s.frame(1, 1)
	source := s.open[0].To
	s.lands(1, source.Location, frame.Primary)
	first := s.open[0]
	s.stores[source].speed.logSlowness, s.stores[source].speed.timed = 2, s.now
	s.overtake(4, func() {})
	if again := s.order(1, first.To.Location, frame.Primary); first.From != source || again.From != nil {
		t.Errorf("it came from %v, and then from %v", first.From, again.From)
	}
}
