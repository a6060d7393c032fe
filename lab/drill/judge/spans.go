package judge

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A moment is a time since the detector's start.
type moment = time.Duration

// never is later than any moment, with room left to add to it.
const never moment = 1 << 61

func seconds(t moment) string {
	if t >= never {
		return "never"
	}
	return fmt.Sprintf("%.2fs", t.Seconds())
}

type span struct{ from, to moment }

func (s span) has(t moment) bool { return s.from <= t && t < s.to }
func (s span) meets(o span) bool { return s.from <= o.to && o.from <= s.to }

// spans are in order and do not touch.
type spans []span

func merged(all []span) spans {
	var out spans
	for _, s := range slices.SortedFunc(slices.Values(all), func(a, b span) int { return cmp.Compare(a.from, b.from) }) {
		switch last := len(out) - 1; {
		case s.from >= s.to:
		case last >= 0 && s.from <= out[last].to:
			out[last].to = max(out[last].to, s.to)
		default:
			out = append(out, s)
		}
	}
	return out
}

func (ss spans) intersect(os spans) spans {
	var out spans
	for len(ss) > 0 && len(os) > 0 {
		if s := (span{max(ss[0].from, os[0].from), min(ss[0].to, os[0].to)}); s.from < s.to {
			out = append(out, s)
		}
		if ss[0].to > os[0].to {
			ss, os = os, ss
		}
		ss = ss[1:]
	}
	return out
}

// outside is how much of s none of the spans covers.
func (ss spans) outside(s span) time.Duration {
	left := s.to - s.from
	for _, o := range ss {
		left -= max(min(s.to, o.to)-max(s.from, o.from), 0)
	}
	return left
}

func (ss spans) meets(s span) bool { return slices.ContainsFunc(ss, s.meets) }

// after is the first moment from t on that none of the spans covers.
func (ss spans) after(t moment) moment {
	if i := slices.IndexFunc(ss, func(s span) bool { return s.has(t) }); i >= 0 {
		return ss[i].to
	}
	return t
}

// A growth is all the frames of which something has been said, as time goes on.
type growth []step

type step struct {
	at     moment
	frames frame.Set
}

// grow sums up what the views say, which must be in the order in which they were got.
func grow(views []view, said func(*entry) frame.Set) growth {
	var g growth
	var all frame.Set
	for _, v := range views {
		if more := said(v.entry).Minus(all); !more.Empty() {
			all = all.Union(more)
			g = append(g, step{v.got, all})
		}
	}
	return g
}

// before is what had been said before t.
func (g growth) before(t moment) frame.Set {
	if i := sort.Search(len(g), func(i int) bool { return g[i].at >= t }); i > 0 {
		return g[i-1].frames
	}
	return nil
}

// first is when it was first said of a frame.
func (g growth) first(n uint32) moment {
	if i := sort.Search(len(g), func(i int) bool { return g[i].frames.Has(n) }); i < len(g) {
		return g[i].at
	}
	return never
}
