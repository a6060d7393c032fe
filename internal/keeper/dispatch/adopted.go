package dispatch

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A lease does not say how old it is, and a worker can take it from keeper to keeper. But every keeper has seen its
// frame being claimed. So an adopted attempt is overdue by the age of that claim, which no worker can reset.

// A claimAge is the frames of a series that were first seen to be claimed within a second of some time.
type claimAge struct {
	frames frame.Set
	from   time.Time
}

// noteClaims applies a series' new facts.
func (s *series) noteClaims(now time.Time, before Facts) {
	fresh := s.facts.Mine.Minus(before.Mine).Union(s.facts.Others.Minus(before.Others))
	if fresh.Empty() {
		return
	}
	if last := len(s.claimAges) - 1; last >= 0 && now.Sub(s.claimAges[last].from) < time.Second {
		s.claimAges[last].frames = s.claimAges[last].frames.Union(fresh)
		return
	}
	known := s.facts.Done
	s.claimAges = append(s.claimAges, claimAge{fresh, now})
	for i, age := range s.claimAges {
		s.claimAges[i].frames, known = age.frames.Minus(known), known.Union(age.frames)
	}
	s.claimAges = slices.DeleteFunc(s.claimAges, func(age claimAge) bool { return age.frames.Empty() })
}

// findHungAdopted marks the adopted attempts whose frames were claimed too long ago.
func (t *Table) findHungAdopted(p *pass) {
	limit := t.overdueAfter(p) + time.Second
	p.adopted = slices.DeleteFunc(p.adopted, func(a *attempt) bool {
		old := func(age claimAge) bool { return age.frames.Has(a.Key.N) && t.since(age.from) > limit }
		if a.running() && slices.ContainsFunc(a.item.series.claimAges, old) {
			a.overdue = true
			a.item.wake()
		}
		return a.overdue || !a.running()
	})
}
