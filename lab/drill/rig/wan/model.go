// Package wan joins network namespaces through an emulated wide-area network.
// It moves IP packets, and reads nothing of them but their headers.
//
// Between two locations a packet takes this path:
//
//	host ─ router ─ TUN ─▶ cut? ─▶ window ─▶ link out ─▶ loss? ─▶ link in ─▶ delay ─▶ TUN ─ router ─ host
//
// All between the TUN devices is the model, which has no clock and does no I/O.
package wan

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"
)

// Settings describe a WAN at its best.
type Settings struct {
	Delay time.Duration // one way
	Loss  float64       // share of packets, each way
	MTU   int
	Queue time.Duration // what each link's queue holds, as time at full capacity
	Links []Link        // one for each location; elsewhere, locations are indexes into this
	Seed  uint64
	// Window is the most bytes that one connection or flow between locations can have in flight. 0 is no limit.
	Window int
}

// A Link is a location's capacity, in bytes of IP packets a second. 0 is uncapped.
type Link struct{ In, Out float64 }

// Traffic counts the bytes of the IP packets at one location's link.
type Traffic struct {
	In, Out int64 // carried
	Dropped int64 // by a full queue, in either direction
}

// An Impairment makes a WAN worse than its settings for a while.
type Impairment struct {
	// Sag leaves these locations' links a share of their capacity.
	Sag map[int]float64
	// Loss makes these locations' links lose a share of their packets.
	Loss map[int]float64
	// Delay replaces the one-way delay between these locations and the others.
	Delay map[int]time.Duration
	Cut   Cut
}

// A Cut makes the packets vanish that pass between two sets of hosts.
type Cut struct {
	Inside  map[netip.Addr]bool
	Outside map[netip.Addr]bool // if empty, every host that is not inside
	OneWay  bool                // only what the inside sends
}

func (c Cut) stops(from, to netip.Addr) bool {
	outside := func(host netip.Addr) bool { return c.Outside[host] || len(c.Outside) == 0 && !c.Inside[host] }
	return c.Inside[from] && outside(to) || !c.OneWay && c.Inside[to] && outside(from)
}

type packet struct {
	data     []byte
	src, dst netip.Addr
	from, to int           // locations
	due      time.Duration // when it leaves the link or the delay that it is in
}

// A queue is one direction of one link: first in, first out, dropping at the tail.
type queue struct {
	capacity float64 // bytes a second; 0 is uncapped
	share    float64 // of the capacity that a sag leaves
	limit    int     // bytes

	packets          []*packet
	bytes            int
	carried, dropped int64
}

// push reports whether there was room for the packet.
func (q *queue) push(now time.Duration, p *packet) bool {
	// An idle link takes any packet, however short its queue.
	if q.capacity > 0 && len(q.packets) > 0 && q.bytes+len(p.data) > q.limit {
		q.dropped += int64(len(p.data))
		return false
	}
	q.packets = append(q.packets, p)
	q.bytes += len(p.data)
	if len(q.packets) == 1 {
		q.send(now)
	}
	return true
}

// send starts the first packet on its way.
func (q *queue) send(now time.Duration) {
	p := q.packets[0]
	p.due = now
	if q.capacity > 0 {
		p.due += time.Duration(float64(len(p.data)) / (q.capacity * q.share) * float64(time.Second))
	}
}

// pop takes the first packet. The next starts when this one was due, not when
// somebody noticed, so a mover that runs late costs the link no capacity.
func (q *queue) pop() *packet {
	p := q.packets[0]
	q.packets = q.packets[1:]
	q.bytes -= len(p.data)
	q.carried += int64(len(p.data))
	if len(q.packets) > 0 {
		q.send(p.due)
	}
	return p
}

// A route is the way from one location to another.
type route struct {
	delay   time.Duration
	delayed []*packet // none overtakes another, even when the route becomes shorter
}

// A model decides what becomes of each packet, and when. Each packet offered
// comes back exactly once, through deliver or discard.
type model struct {
	settings         Settings
	random           *rand.Rand
	window           *window
	deliver, discard func(*packet)

	impairments []*Impairment
	in, out     []queue   // by location
	loss        []float64 // by location
	routes      []route   // by pair of locations
}

func newModel(s Settings, deliver, discard func(*packet)) *model {
	m := &model{settings: s, random: rand.New(rand.NewPCG(s.Seed, 0)), window: newWindow(s), deliver: deliver, discard: discard}
	for _, link := range s.Links {
		m.in = append(m.in, queue{capacity: link.In, limit: int(link.In * s.Queue.Seconds())})
		m.out = append(m.out, queue{capacity: link.Out, limit: int(link.Out * s.Queue.Seconds())})
	}
	m.loss = make([]float64, len(s.Links))
	m.routes = make([]route, len(s.Links)*len(s.Links))
	m.impair(nil)
	return m
}

func (m *model) route(from, to int) *route { return &m.routes[from*len(m.in)+to] }

// impair replaces the impairments. Where they overlap, the worst counts.
func (m *model) impair(impairments []*Impairment) {
	m.impairments = impairments
	for location := range m.settings.Links {
		share, loss := 1.0, m.settings.Loss
		for _, i := range impairments {
			if left, ok := i.Sag[location]; ok {
				share = min(share, left)
			}
			loss = max(loss, i.Loss[location])
		}
		if share == 0 {
			// A packet on a link of no capacity would never leave, not even
			// after the sag. Losing them all has the same effect.
			share, loss = 1, 1
		}
		m.in[location].share, m.out[location].share, m.loss[location] = share, share, loss
		for to := range m.settings.Links {
			m.route(location, to).delay = m.delay(location, to)
		}
	}
}

// delay is the longest that an impairment gives either end, or else the usual one.
func (m *model) delay(from, to int) time.Duration {
	var given []time.Duration
	for _, i := range m.impairments {
		for location, delay := range i.Delay {
			if location == from || location == to {
				given = append(given, delay)
			}
		}
	}
	if len(given) == 0 {
		return m.settings.Delay
	}
	return slices.Max(given)
}

func (m *model) isCut(p *packet) bool {
	return slices.ContainsFunc(m.impairments, func(i *Impairment) bool { return i.Cut.stops(p.src, p.dst) })
}

// offer takes a packet that a host sent at now.
func (m *model) offer(now time.Duration, p *packet) {
	m.advance(now)
	switch {
	case m.isCut(p):
		m.discard(p)
	case p.from == p.to:
		m.deliver(p)
	case !m.window.admits(now, p) || !m.out[p.from].push(now, p):
		m.discard(p)
	}
}

// advance plays all that is due by now, in order of time.
func (m *model) advance(now time.Duration) {
	for q := m.first(); q != nil && q.packets[0].due <= now; q = m.first() {
		p := q.pop()
		if q == &m.in[p.to] {
			r := m.route(p.from, p.to)
			p.due += r.delay
			r.delayed = append(r.delayed, p)
		} else if m.random.Float64() < max(m.loss[p.from], m.loss[p.to]) || !m.in[p.to].push(p.due, p) {
			m.discard(p)
		}
	}
	for i := range m.routes {
		for r := &m.routes[i]; len(r.delayed) > 0 && r.delayed[0].due <= now; r.delayed = r.delayed[1:] {
			m.deliver(r.delayed[0])
		}
	}
}

// first is the queue whose packet leaves soonest, or nil if all are empty.
func (m *model) first() *queue {
	var first *queue
	for i := range m.in {
		for _, q := range [2]*queue{&m.in[i], &m.out[i]} {
			if len(q.packets) > 0 && (first == nil || q.packets[0].due < first.packets[0].due) {
				first = q
			}
		}
	}
	return first
}

// next is the earliest time at which a packet may have to be delivered on a route.
// What happens in the queues before then can be played afterwards.
func (m *model) next(from, to int) (due time.Duration, ok bool) {
	r := m.route(from, to)
	if len(r.delayed) > 0 {
		return r.delayed[0].due, true
	}
	if q := m.first(); q != nil && from != to {
		return q.packets[0].due + r.delay, true
	}
	return 0, false
}

func (m *model) traffic(location int) Traffic {
	in, out := &m.in[location], &m.out[location]
	return Traffic{In: in.carried, Out: out.carried, Dropped: in.dropped + out.dropped}
}
