package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/gate"
)

// As in package store.
const (
	maxReported = 256
	maxPartials = 64
	stuckAfter  = 500 * time.Millisecond
	maxStuck    = 32
)

// A transfer is one copy on its way to a store.
type transfer struct {
	take
	call      *call
	queue     []func() // requests for the same key, which wait their turn
	got       int64
	remaining int64
	left      bool // it needs the link no more

	// These describe the part that is waiting, or on its way.
	started  bool
	piece    int64 // what is left of it, or 0 if it is all that remains of the copy
	progress time.Duration
}

func (s *store) pieceOf(t *transfer) int64 {
	if t.class.InPieces() {
		return s.grant.Piece
	}
	return 0
}

func (s *store) request(t *transfer) gate.Request {
	bytes, piece := t.remaining, t.piece
	if !t.started {
		piece = s.pieceOf(t)
	}
	if piece > 0 {
		bytes = min(bytes, piece)
	}
	return gate.Request{Class: t.class, Key: t.Key, Weight: s.grant.Weight(bytes)}
}

// start fetches the next part of a copy, going on from where an earlier try broke.
func (s *store) start(t *transfer) {
	if t.started {
		return
	}
	w := s.world
	t.started, t.piece, t.progress = true, s.pieceOf(t), w.t
	var source frame.Copy
	var get *call
	get = s.call(t.from, func(c *call) {
		var ok bool
		source, ok = t.from.read(t.Key, t.Sum)
		c.answer(ok)
	}, func(ok bool) {
		if !ok || s.full > 0 {
			s.park(t)
			return
		}
		bytes := frame.Copy{Key: source.Key, Sum: source.Sum}
		t.Sum, t.got = source.Sum, t.got+s.partials[bytes]
		delete(s.partials, bytes)
		t.remaining, source.Mark = source.Size-t.got, t.Mark
		w.flows = append(w.flows, &flow{
			from: get.server, to: s.process, remaining: min(t.remaining, cmp.Or(t.piece, t.remaining)), moved: w.t,
			arrived: func(n int64) { s.meter(t, n) },
			done:    func(ok bool) { s.partEnded(t, source, ok) },
		})
	})
}

func (s *store) meter(t *transfer, n int64) {
	t.got, t.remaining, t.progress = t.got+n, t.remaining-n, s.world.t
	if t.piece > 0 {
		t.piece = max(t.piece-n, 1)
	}
	if t.class != gate.Local {
		s.arrived += n
	}
}

func (s *store) partEnded(t *transfer, source frame.Copy, ok bool) {
	switch {
	case !ok:
		s.park(t)
	case t.remaining == 0:
		s.commit(t, source)
	default:
		if t.started = false; !t.class.Gated() {
			s.start(t)
		}
	}
}

// park gives a transfer up, and keeps what has arrived if there is room.
func (s *store) park(t *transfer) {
	if t.got > 0 && len(s.partials) < maxPartials {
		s.partials[frame.Copy{Key: t.Key, Sum: t.Sum}] = t.got
	}
	s.finish(t, false)
}

// sortLink puts the transfers in the gate's order. Most are in it since the last report.
func (s *store) sortLink() {
	compare := func(a, b *transfer) int {
		return gate.Request{Class: a.class, Key: a.Key}.Compare(gate.Request{Class: b.class, Key: b.Key})
	}
	for i := 1; i < len(s.onLink); i++ {
		if t := s.onLink[i]; compare(t, s.onLink[i-1]) < 0 {
			at, _ := slices.BinarySearchFunc(s.onLink[:i], t, compare)
			copy(s.onLink[at+1:i+1], s.onLink[at:i])
			s.onLink[at] = t
		}
	}
}

// report asks the gate of the site's first keeper that would answer, or else the store's own.
func (s *store) report() {
	w := s.world
	for _, t := range s.onLink {
		if !t.started && !t.left && t.call.over {
			s.park(t)
		}
	}
	s.onLink = slices.DeleteFunc(s.onLink, func(t *transfer) bool { return t.left })
	// Bytes move only at the next step, which lengthens the round trip that a store sees.
	report := gate.Report{Arrived: s.arrived, RoundTrip: 2*wanDelay + w.Step/2}
	s.sortLink()
	report.Waiting = make([]gate.Request, 0, min(len(s.onLink), maxReported))
	waiting := make([]*transfer, 0, maxReported)
	stuck := 0
	for _, t := range s.onLink {
		if t.class.InPieces() {
			report.Pieces++
		}
		if !t.started && len(waiting) < maxReported {
			waiting, report.Waiting = append(waiting, t), append(report.Waiting, s.request(t))
		} else if t.started && w.t-t.progress >= stuckAfter && stuck < maxStuck {
			stuck++
		} else if t.started {
			report.Moving += s.request(t).Weight
		}
	}

	g := &s.own
	keepers := w.keepers[s.location]
	if i := slices.IndexFunc(keepers, func(k *machine) bool { return k.running() && w.connected(s.machine, k) }); i >= 0 {
		g = &keepers[i].life.keeper.gate
	}
	s.grant = g.Admit(w.now, s.Name, report)
	for _, t := range waiting[:s.grant.Count] {
		s.start(t)
	}
	if s.arrived = 0; len(s.onLink) > 0 {
		s.reportSoon()
	}
}
