package results

import (
	"cmp"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A pack is consecutive results of one pass.
type pack struct {
	pass    passID
	first   uint64 // how many results come before them
	results []*Result
}

func (p *pack) holds(position uint64) bool {
	return p.first <= position && position-p.first < uint64(len(p.results))
}

// recent is the newest packs of all passes, kept as they were cut from the tails.
type recent struct {
	packs []*pack // oldest first
	byKey map[frame.Key]*Result
}

func (r *recent) add(p *pack, limit int) {
	r.packs = append(r.packs, p)
	for _, result := range p.results {
		r.byKey[result.Key] = result
	}
	for len(r.byKey) > limit {
		for _, result := range r.packs[0].results {
			delete(r.byKey, result.Key)
		}
		r.packs = slices.Delete(r.packs, 0, 1)
	}
}

// Find says whether a frame has a result, and returns it if it is in memory.
// Otherwise a PackLoader finds it in the PackSet.
func (c *Core) Find(k frame.Key) (r *Result, packSet PackSet, done bool) {
	s := c.passStates[passOf(k)]
	if s == nil || !s.done.has(k) {
		return nil, PackSet{}, false
	}
	return cmp.Or(s.inTail[k], c.recent.byKey[k]), s.PackSet, true
}

// From returns some of the results that follow a pass's first so many, if they
// are in memory. Otherwise, if the pass's count is higher, they are in the PackSet.
func (c *Core) From(run uint64, pass string, position uint64) (results []*Result, packSet PackSet, count uint64) {
	s := c.passStates[passID{run, pass}]
	if s == nil {
		return nil, PackSet{}, 0
	}
	if tail := (&pack{first: s.last().End, results: s.tail}); tail.holds(position) {
		return tail.results[position-tail.first:], s.PackSet, s.count()
	}
	for _, p := range c.recent.packs {
		if p.pass == s.pass && p.holds(position) {
			return p.results[position-p.first:], s.PackSet, s.count()
		}
	}
	return nil, s.PackSet, s.count()
}

// Latest is up to n of a pass's newest results that are in memory, oldest first.
func (c *Core) Latest(run uint64, pass string, n int) (newest []Result) {
	_, _, count := c.From(run, pass, 0)
	for position := count - min(count, uint64(n)); position < count; {
		page, _, _ := c.From(run, pass, position)
		for _, r := range page {
			newest = append(newest, *r)
		}
		position += uint64(max(len(page), 1))
	}
	return newest
}

func newRecent() recent { return recent{byKey: map[frame.Key]*Result{}} }
