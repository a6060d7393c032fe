package wan

import (
	"math"
	"net/netip"
	"testing"
	"time"
)

const (
	readout = iota
	ridgeway
	corbel

	size = 1000 // of every packet
)

// settings give each site a link of 1,000 packets a second, with a queue of 50.
func settings() Settings {
	return Settings{Delay: 25 * time.Millisecond, MTU: 1500, Queue: 50 * time.Millisecond, Links: []Link{{}, {1e6, 1e6}, {1e6, 1e6}}}
}

// A flow sends packets evenly. Play fills in what became of them.
type flow struct {
	from, to  int
	perSecond int

	sent, arrived  int
	least, longest time.Duration
}

// play runs flows for ten seconds.
func play(t *testing.T, s Settings, impairments []*Impairment, flows ...*flow) *model {
	type origin struct {
		flow *flow
		at   time.Duration
	}
	flying := map[*packet]origin{}
	land := func(p *packet) origin {
		o, ok := flying[p]
		if !ok {
			t.Fatal("a packet came back twice")
		}
		delete(flying, p)
		return o
	}
	m := newModel(s, func(p *packet) {
		o := land(p)
		took := p.due - o.at
		if o.flow.arrived++; o.flow.arrived == 1 {
			o.flow.least = took
		}
		o.flow.least, o.flow.longest = min(o.flow.least, took), max(o.flow.longest, took)
	}, func(p *packet) { land(p) })
	m.impair(impairments)
	data := make([]byte, size)
	for now := time.Duration(0); now < 10*time.Second; now += 10 * time.Microsecond {
		for _, f := range flows {
			if now >= time.Duration(f.sent)*time.Second/time.Duration(f.perSecond) {
				p := &packet{data: data, from: f.from, to: f.to, src: testAddr(f.from), dst: testAddr(f.to)}
				flying[p] = origin{f, now}
				f.sent++
				m.offer(now, p)
			}
		}
	}
	m.advance(time.Hour)
	if len(flying) > 0 {
		t.Fatalf("%d packets never came back", len(flying))
	}
	return m
}

func testAddr(location int) netip.Addr { return netip.AddrFrom4([4]byte{10, byte(location), 0, 1}) }

func near(t *testing.T, what string, got, want, within float64) {
	t.Helper()
	if math.Abs(got-want) > want*within {
		t.Errorf("%s: got %.5g, want %.5g within %g%%", what, got, want, 100*within)
	}
}

func TestQuietPacketTakesTheDelayAndItsOwnLength(t *testing.T) {
	one, two := &flow{from: readout, to: ridgeway, perSecond: 10}, &flow{from: ridgeway, to: corbel, perSecond: 10}
	play(t, settings(), nil, one, two)
	if one.arrived != 100 || one.longest != 26*time.Millisecond || two.arrived != 100 || two.longest != 27*time.Millisecond {
		t.Errorf("over one capped link %+v, over two %+v", one, two)
	}
}

func TestAllThatEntersASiteSharesOneQueue(t *testing.T) {
	flood, trickle := &flow{from: readout, to: corbel, perSecond: 1499}, &flow{from: ridgeway, to: corbel, perSecond: 301}
	back := &flow{from: corbel, to: readout, perSecond: 900}
	m := play(t, settings(), nil, flood, trickle, back)
	near(t, "packets in", float64(flood.arrived+trickle.arrived), 10_050, 0.001)
	near(t, "the trickle's wait behind the flood", trickle.longest.Seconds(), 0.076, 0.01)
	if trickle.arrived == trickle.sent || back.arrived != back.sent {
		t.Errorf("the trickle should lose packets, and the other direction none: %+v, %+v", trickle, back)
	}
	in := flood.arrived + trickle.arrived
	want := Traffic{In: int64(in * size), Out: int64(back.sent * size), Dropped: int64((flood.sent + trickle.sent - in) * size)}
	if got := m.traffic(corbel); got != want {
		t.Errorf("counted %+v, want %+v", got, want)
	}
}

func TestAllThatLeavesALocationSharesOneQueue(t *testing.T) {
	s := settings()
	s.Links[readout].Out = 0.5e6
	a, b := &flow{from: readout, to: ridgeway, perSecond: 499}, &flow{from: readout, to: corbel, perSecond: 401}
	play(t, s, nil, a, b)
	near(t, "packets out", float64(a.arrived+b.arrived), 5025, 0.001)
}

func TestSagKeepsTheQueuesBytesAndTheWorstCounts(t *testing.T) {
	sagging, other := &flow{from: readout, to: corbel, perSecond: 900}, &flow{from: readout, to: ridgeway, perSecond: 900}
	play(t, settings(), []*Impairment{{Sag: map[int]float64{corbel: 0.4}}, {Sag: map[int]float64{corbel: 0.8}}}, sagging, other)
	near(t, "packets in", float64(sagging.arrived), 4050, 0.001)
	near(t, "longest way", sagging.longest.Seconds(), 0.025+0.050/0.4, 0.01)
	near(t, "packets into the other site", float64(other.arrived), 9000, 0)

	dead := &flow{from: readout, to: corbel, perSecond: 10}
	play(t, settings(), []*Impairment{{Sag: map[int]float64{corbel: 0}}}, dead)
	near(t, "packets over a link with nothing left", float64(dead.arrived), 0, 0)
}

func TestRerouteReplacesTheDelayOfOneLocationBothWays(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, 5 * time.Millisecond} {
		in, out := &flow{from: readout, to: corbel, perSecond: 10}, &flow{from: corbel, to: readout, perSecond: 10}
		other := &flow{from: readout, to: ridgeway, perSecond: 10}
		play(t, settings(), []*Impairment{{Delay: map[int]time.Duration{corbel: delay}}}, in, out, other)
		if want := delay + time.Millisecond; in.longest != want || out.longest != want || other.longest != 26*time.Millisecond {
			t.Errorf("rerouted to %v: in %+v, out %+v, elsewhere %+v", delay, in, out, other)
		}
	}
}

func TestLossIsDrawnOnceEachWay(t *testing.T) {
	s := settings()
	s.Loss, s.Links = 0.01, make([]Link, 3)
	flows := []*flow{{from: readout, to: ridgeway}, {from: ridgeway, to: corbel}, {from: corbel, to: readout}}
	for _, f := range flows {
		f.perSecond = 20_000
	}
	play(t, s, []*Impairment{{Loss: map[int]float64{corbel: 0.2}}}, flows...)
	for i, want := range []float64{0.01, 0.2, 0.2} {
		near(t, "share lost", 1-float64(flows[i].arrived)/float64(flows[i].sent), want, 0.07)
	}
}

func TestCutOneWay(t *testing.T) {
	out, in := &flow{from: corbel, to: ridgeway, perSecond: 10}, &flow{from: ridgeway, to: corbel, perSecond: 10}
	play(t, settings(), []*Impairment{{Cut: Cut{Inside: map[netip.Addr]bool{testAddr(corbel): true}, OneWay: true}}}, out, in)
	if out.arrived != 0 || in.arrived != in.sent {
		t.Errorf("out %+v, in %+v", out, in)
	}
}
