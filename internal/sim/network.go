package sim

import (
	"slices"
	"time"
)

// The network's times are those of package wire, and of the WAN in the design.
const (
	lanDelay   = 200 * time.Microsecond
	wanDelay   = 25 * time.Millisecond
	resendGap  = 200 * time.Millisecond // of a message that a cut has stopped
	dialLimit  = 2 * time.Second
	pingLimit  = 3500 * time.Millisecond
	redial     = 250 * time.Millisecond
	sweepEvery = 250 * time.Millisecond
)

type network struct {
	cut   [3][3]int // between two locations
	sags  [2][]float64
	lossy int // messages are held up, and answers lost
	calls []*call
	flows []*flow
}

// A call is a request and its answer. It fails if the server dies or falls
// silent, but what it asked for may be done all the same, and late.
type call struct {
	from   *process
	to     *machine
	server *process // once the request has arrived
	done   func(ok bool)
	over   bool
	heard  time.Duration // when the peer last showed life
}

func (w *world) connected(a, b *machine) bool {
	return a.isolated == 0 && b.isolated == 0 && w.cut[a.location][b.location] == 0
}

func (w *world) delay(a, b int) time.Duration {
	d := lanDelay
	if a != b {
		d = wanDelay
	}
	if w.lossy > 0 && w.rng.IntN(4) == 0 {
		d += w.about(400 * time.Millisecond)
	}
	return d
}

// call has serve run in whichever process the machine has when the request arrives.
func (p *process) call(to *machine, serve func(*call), done func(ok bool)) *call {
	w := p.world
	c := &call{from: p, to: to, done: done, heard: w.t}
	w.calls = append(w.calls, c)
	c.carry(func() {
		if c.server = to.life; c.server != nil {
			c.server.do(func() { serve(c) })
		} else {
			c.answer(false)
		}
	})
	return c
}

func (c *call) answer(ok bool) {
	if w := c.to.world; !c.over {
		lost := w.lossy > 0 && w.rng.IntN(20) == 0
		c.carry(func() { c.end(ok && !lost) })
	}
}

func (c *call) carry(arrive func()) {
	w := c.to.world
	w.after(w.delay(c.from.location, c.to.location), func() {
		if w.connected(c.from.machine, c.to) && c.to.dark == 0 {
			arrive()
		} else if !c.over {
			w.after(resendGap, func() { c.carry(arrive) })
		}
	})
}

func (c *call) end(ok bool) {
	if !c.over {
		c.over = true
		c.from.do(func() { c.done(ok) })
	}
}

// sweepCalls plays the pings and the resets.
func (w *world) sweepCalls() {
	for _, c := range w.calls { // those that this adds wait for the next sweep
		if c.over = c.over || !c.from.alive(); c.over {
			continue
		}
		silent, limit := !w.connected(c.from.machine, c.to) || c.to.dark > 0 || c.to.paused > 0, pingLimit
		if c.server == nil {
			limit = dialLimit
		}
		if !silent {
			c.heard = w.t
		}
		if w.t-c.heard > limit || !silent && c.server != nil && !c.server.alive() {
			c.end(false)
		}
	}
	w.calls = slices.DeleteFunc(w.calls, func(c *call) bool { return c.over })
}

// follow is protocol.Follow: it reports a machine's boot, and 0 when it stops answering.
func (p *process) follow(m *machine, known uint64, report func(boot uint64)) {
	var boot uint64
	p.call(m, func(c *call) {
		if boot = c.server.boot; boot != known {
			c.answer(true)
		}
	}, func(ok bool) {
		if ok {
			report(boot)
			p.follow(m, boot, report)
		} else {
			report(0)
			p.after(redial, func() { p.follow(m, 0, report) })
		}
	})
}
