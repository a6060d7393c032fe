package cluster

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

const site = "ridgeway"

// A farm is a readout with three streams to a buffer, and one site. Stream i's share of the bytes is 1/(i+1)^skew, as in a scenario.
type farm struct {
	streams, stores int
	skew            float64
}

func (f farm) placement() *Placement { return f.config().Placement() }

func (f farm) config() *Config {
	c := &Config{Sites: [2]string{site, "corbel"}}
	for b, buffers := 0, max(f.streams/3, 1); b < buffers; b++ {
		n := &Node{Name: fmt.Sprint("b", b), Role: Buffer}
		for i := b; i < f.streams; i += buffers {
			n.Streams = append(n.Streams, fmt.Sprint(i))
		}
		c.Nodes = append(c.Nodes, n)
	}
	for i := range f.stores {
		c.Nodes = append(c.Nodes, &Node{Name: fmt.Sprint(i), Role: Store, Location: site})
	}
	return c
}

// busiest is the busiest store's bytes over the mean, for some frames of every stream in so many copies. The named store is down.
func (f farm) busiest(frames frame.Range, copies int, down string) float64 {
	p, bytes, total := f.placement(), map[*Node]float64{}, 0.0
	up := f.stores
	if down != "" {
		up--
	}
	for i := range f.streams {
		size := math.Pow(float64(i+1), -f.skew)
		for n := frames.From; n < frames.To; n += max(4, (frames.To-frames.From)/590) { // a sample, for speed
			homes := slices.DeleteFunc(p.Homes(site, frame.Key{Run: 1, Stream: fmt.Sprint(i), N: n}), func(n *Node) bool { return n.Name == down })
			for _, home := range homes[:copies] {
				bytes[home] += size
				total += size
			}
		}
	}
	most := 0.0
	for _, b := range bytes {
		most = max(most, b)
	}
	return most / total * float64(up)
}

// With -v, this prints the table in journal/placement.md.
func TestStoresShareTheBytesEvenly(t *testing.T) {
	t.Parallel()
	minutes, hours := frame.Range{To: 180}, frame.Range{To: 36_000}
	lateMinutes := frame.Range{From: 18_000, To: 18_180}
	for _, c := range []struct {
		farm
		// The limits are for a run's first three minutes, for those with extra copies or a store down, and for a whole run.
		early, troubled, whole float64
	}{
		{farm{24, 20, 0}, 1.1, 1.2, 1.1},
		{farm{72, 25, 0}, 1.1, 1.2, 1.1},
		{farm{240, 76, 0}, 1.05, 1.15, 1.05},
		{farm{240, 80, 0}, 1.05, 1.15, 1.05},
		{farm{240, 84, 0}, 1.05, 1.15, 1.05},
		{farm{24, 4, 1}, 1.1, 1.2, 1.1},
		// These have a stream that is hotter than a store's share, and cannot visit enough stores in the time.
		{farm{240, 16, 1}, 1.2, 1.25, 1.2},
		{farm{240, 80, 0.5}, 1.2, 1.4, 1.25},
		{farm{24, 20, 1}, 1.25, 1.6, 1.2},
		{farm{4, 20, 0}, 1.4, 1.7, 1.2},
		{farm{240, 80, 1}, 2, 3, 2.2},
	} {
		early, whole := c.busiest(minutes, 1, ""), c.busiest(hours, 1, "")
		troubled := []float64{c.busiest(minutes, 2, ""), c.busiest(minutes, 1, "3"), c.busiest(minutes, 2, "3")}
		t.Logf("%v: %.2f; with extra copies, a store down, and both %.2f; whole run %.2f; three late minutes %.2f", c.farm, early, troubled, whole, c.busiest(lateMinutes, 1, ""))
		if early > c.early || slices.Max(troubled) > c.troubled || whole > c.whole {
			t.Errorf("%v: the limits are %v, %v and %v", c.farm, c.early, c.troubled, c.whole)
		}
	}
}

func TestFewStreamsStayEvenLateInARun(t *testing.T) {
	if ratio := (farm{24, 20, 0}).busiest(frame.Range{From: 18_000, To: 18_300}, 1, ""); ratio > 1.2 {
		t.Errorf("over five minutes of the sixth hour, the busiest store has %.2f of the mean", ratio)
	}
}

func TestEvenStreamsAreEvenOnAnyCountOfStores(t *testing.T) {
	t.Parallel()
	for _, streams := range []int{12, 24, 50, 120, 240} {
		for stores := 2; stores <= streams; stores += 1 + stores/16 {
			if f := (farm{streams, stores, 0}); f.busiest(frame.Range{To: 180}, 1, "") > 1.2 {
				t.Errorf("%v: the busiest store has %.2f of the mean", f, f.busiest(frame.Range{To: 180}, 1, ""))
			}
		}
	}
}

// Keepers pay for each range and each store of a stream, and a buffer for each store that it keeps in touch with.
func TestAStreamMovesSeldomAndAmongFewStores(t *testing.T) {
	p := farm{240, 80, 0}.placement()
	near := p.Near(site, "7", func(*Node) bool { return false })
	var home *Node
	var moves, movedAt uint32
	for n := range uint32(36_000) {
		homes := p.Homes(site, frame.Key{Run: 1, Stream: "7", N: n})
		if homes[0] != home {
			if n > 0 && n-movedAt < 16 {
				t.Fatalf("the stream moved at frames %d and %d", movedAt, n)
			}
			home, moves, movedAt = homes[0], moves+1, n
		}
		if slices.ContainsFunc(homes[:3], func(n *Node) bool { return !slices.Contains(near, n) }) {
			t.Fatalf("one of the first three homes of frame %d is not near", n)
		}
	}
	if moves > 140 || len(near) > 14 {
		t.Errorf("in ten hours the stream moved %d times, and %d stores are near it", moves, len(near))
	}
}

// moved is the share of a run's spans that have different homes in two placements.
func (f farm) moved(a, b *Placement) (share float64) {
	const spans = 32
	for i := range f.streams * spans {
		key := frame.Key{Run: 1, Stream: fmt.Sprint(i / spans), N: uint32(i % spans * minSpan)}
		if a.Homes(site, key)[0].Name != b.Homes(site, key)[0].Name {
			share += 1 / float64(f.streams*spans)
		}
	}
	return share
}

func TestAStoreThatJoinsOrLeavesMovesFewHomes(t *testing.T) {
	t.Parallel()
	f := farm{240, 33, 0}
	var mean, worst float64
	with := f.placement()
	for i := range f.stores {
		c := f.config()
		c.Select(site, Store)[i].Draining = true
		moved := f.moved(with, c.Placement())
		mean, worst = mean+moved/float64(f.stores), max(worst, moved)
	}
	t.Logf("one of 33 stores moves %.2f of the homes, and at worst %.2f", mean, worst)
	if mean > 0.15 || worst > 0.3 {
		t.Fail()
	}
}

func TestTheOrderOfTheClusterFileChangesNothing(t *testing.T) {
	f := farm{24, 7, 0}
	c := f.config()
	slices.Reverse(c.Nodes)
	for _, n := range c.Nodes {
		slices.Reverse(n.Streams)
	}
	a, b := f.placement(), c.Placement()
	if moved := f.moved(a, b); moved > 0 {
		t.Errorf("%.2f of the homes moved", moved)
	}
	for _, stream := range c.Streams() {
		if a.Index(stream) != b.Index(stream) {
			t.Errorf("stream %s has another number", stream)
		}
	}
}

func TestASmallClusterIsEvenAtEveryMoment(t *testing.T) {
	for _, f := range []farm{{2, 2, 0}, {4, 2, 0}, {6, 3, 0}, {8, 4, 0}, {12, 3, 0}, {12, 4, 0}, {24, 8, 0}} {
		p := f.placement()
		for run := range uint64(maxWidth) {
			streams := map[*Node]int{}
			for i := range f.streams {
				home := p.Homes(site, frame.Key{Run: run, Stream: fmt.Sprint(i)})[0]
				if streams[home]++; streams[home] > f.streams/f.stores {
					t.Errorf("%v: store %s begins run %d with too many streams", f, home.Name, run)
				}
			}
		}
	}
}

// A stream that moves then finds a connection which another has kept quick.
func TestABuffersStreamsAreAtDifferentStores(t *testing.T) {
	for _, f := range []farm{{6, 3, 0}, {12, 3, 0}, {24, 3, 0}, {12, 4, 0}} {
		if !f.keepsStreamsApart() {
			t.Errorf("%v: two streams of a buffer share a store", f)
		}
	}
}

func (f farm) keepsStreamsApart() bool {
	p := f.placement()
	for run := range uint64(maxWidth) {
		for _, buffer := range f.config().Select("", Buffer) {
			homes := map[*Node]bool{}
			for _, stream := range buffer.Streams {
				homes[p.Homes(site, frame.Key{Run: run, Stream: stream})[0]] = true
			}
			if len(homes) < len(buffer.Streams) {
				return false
			}
		}
	}
	return true
}

func BenchmarkHalcyonsRota(b *testing.B) {
	for b.Loop() {
		farm{240, 80, 0}.placement().Homes(site, frame.Key{})
	}
}
