package dispatch

import (
	"cmp"
	"slices"
)

// Frames are processed oldest first, which makes the worst wait as short as it can be. But the shift crew needs to
// see today's data too. So one claim in newestShare may go to a stream's newest frame, if more than newestShare of that
// stream's frames wait. The oldest then wait at most that part longer.
const newestShare = 16

// chooseNewest picks up to count such frames of a pass. The streams take turns.
func (t *Table) chooseNewest(p *pass, count int) (chosen []candidate) {
	if p.priority != urgent || p.newestOwes > 0 {
		return nil
	}
	for i := range p.backlog {
		s := p.backlog[(p.newestTurn+i)%len(p.backlog)]
		c := candidate{series: s, n: s.facts.Due.End() - 1}
		if s.facts.Due.Empty() || !s.wanted.Has(c.n) || s.wanted.Len() <= newestShare {
			continue
		}
		if c.rank = t.rank(s, c.n); !s.barred(t.now, c.n, c.rank) {
			chosen = append(chosen, c)
		}
	}
	slices.SortStableFunc(chosen, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	chosen = chosen[:min(len(chosen), 1+count/newestShare)]
	p.newestOwes, p.newestTurn = len(chosen)*(newestShare-1), p.newestTurn+len(chosen)
	return chosen
}
