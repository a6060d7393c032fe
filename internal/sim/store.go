package sim

import (
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/gate"
	"github.com/halcyon-daq/butterfly/internal/keeper/repair"
)

// A store is package store's shell, around the production gate and the rules in package repair.
type store struct {
	*process
	taking     map[frame.Key]*transfer
	partials   map[frame.Copy]int64 // the bytes that have arrived, by key and sum
	own        gate.Gate
	grant      gate.Grant // the latest
	onLink     []*transfer
	arrived    int64
	reportSoon func()
}

// A take is protocol.TakeRequest. A zero Sum asks for whichever bytes are served.
type take struct {
	frame.Copy
	from   *machine
	class  gate.Class
	insist bool
}

func startStore(p *process) {
	s := &store{process: p, taking: map[frame.Key]*transfer{}, partials: map[frame.Copy]int64{}}
	p.store, s.reportSoon = s, p.soon(p.world.Step, s.report)
	startHolder(p)
}

// ask has a store take a copy.
func (p *process) ask(to *machine, req take, done func(ok bool)) *call {
	return p.call(to, func(c *call) { c.server.store.take(c, req) }, done)
}

func (s *store) take(c *call, req take) {
	if req.from.location == s.location {
		req.class = gate.Local
	}
	if other := s.taking[req.Key]; other != nil {
		other.queue = append(other.queue, func() {
			if !c.over {
				s.take(c, req)
			}
		})
		if req.class != gate.Local {
			other.class = min(other.class, req.class)
		}
		if !req.class.Gated() {
			s.start(other)
		}
		return
	}

	t := &transfer{take: req, call: c, remaining: req.Size, started: true}
	s.taking[req.Key] = t
	if kept, ok := s.find(req.Key, req.Sum); ok {
		s.raise(t, kept)
		return
	}
	if s.slow > 0 && !req.insist {
		s.finish(t, false)
		return
	}
	if t.started = false; t.class != gate.Local {
		s.onLink = append(s.onLink, t)
		s.reportSoon()
	}
	if !t.class.Gated() {
		s.start(t)
	}
}

func (s *store) raise(t *transfer, kept frame.Copy) {
	mark := repair.Raised(kept.Mark, t.Mark)
	if mark == kept.Mark {
		s.finish(t, true)
		return
	}
	s.sync(func() {
		// Like disk.Mark, this passes over a copy that has gone meanwhile.
		if _, ok := s.find(kept.Key, kept.Sum); ok {
			kept.Mark = mark
			s.write(kept)
		}
		s.finish(t, true)
	})
}

func (s *store) finish(t *transfer, ok bool) {
	t.left = true
	t.call.answer(ok)
	delete(s.taking, t.Key)
	for _, next := range t.queue {
		next()
	}
}

func (s *store) commit(t *transfer, c frame.Copy) {
	t.left = true
	if s.world.bug == ackBeforeSync {
		t.call.answer(true)
	}
	s.sync(func() {
		if kept, ok := s.find(c.Key, c.Sum); ok {
			s.raise(t, kept)
			return
		}
		if s.full == 0 {
			s.write(c)
		}
		s.finish(t, s.full == 0)
	})
}

// put keeps a worker's output.
func (s *store) put(c *call, output frame.Copy) {
	s.sync(func() {
		if _, ok := s.find(output.Key, output.Sum); !ok && s.full == 0 {
			s.write(output)
		}
		c.answer(s.full == 0)
	})
}

func (s *store) decide(c *call, winners []frame.Copy) {
	var keep, lose []frame.Copy
	for _, winner := range winners {
		kept, lost := repair.Decided(s.stat(winner.Key), winner)
		keep, lose = append(keep, kept...), append(lose, lost...)
	}
	s.sync(func() {
		for _, kept := range keep {
			if _, ok := s.find(kept.Key, kept.Sum); ok {
				s.write(kept)
			}
		}
		for _, lost := range lose {
			s.erase(lost)
		}
		c.answer(true)
	})
}

func (s *store) drop(c *call, t repair.Task) {
	began := s.world.t
	testimony := func(witness *machine, then func([]frame.Copy)) {
		var copies []frame.Copy
		s.call(witness, func(list *call) {
			copies = witness.list(t.Series, t.Frames)
			list.answer(true)
		}, func(ok bool) {
			if ok {
				then(copies)
			} else {
				c.answer(false)
			}
		})
	}
	testimony(s.world.byNode[t.From], func(here []frame.Copy) {
		testimony(s.world.byNode[t.Witness], func(there []frame.Copy) {
			needless := repair.Needless(s.list(t.Series, t.Frames), here, there, false)
			s.sync(func() {
				for _, spare := range needless {
					s.erase(spare)
					s.world.checkDrop(s.machine, spare.Key, began)
				}
				c.answer(true)
			})
		})
	})
}
