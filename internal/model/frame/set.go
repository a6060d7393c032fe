package frame

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
)

// A Range is the frames From, From+1, ... To-1.
type Range struct {
	From uint32 `json:"from"`
	To   uint32 `json:"to"`
}

// A Set is frame numbers of one series, as ranges that are sorted, not empty
// and do not touch. Its cost follows the gaps, not the frames.
//
// No method changes a set, so sets are shared between goroutines without
// copies. The nil Set is empty.
type Set []Range

// Span is the set from, from+1, ... to-1.
func Span(from, to uint32) Set {
	if from >= to {
		return nil
	}
	return Set{{from, to}}
}

// SetOf is the set of the given numbers, in any order.
func SetOf(numbers ...uint32) Set {
	if !slices.IsSorted(numbers) {
		numbers = slices.Clone(numbers)
		slices.Sort(numbers)
	}
	var s Set
	for _, n := range numbers {
		s = Extend(s, Range{n, n + 1})
	}
	return s
}

// Join is the set of all that some ranges have. They must be sorted by From, and none empty.
func Join(ranges []Range) Set {
	s := make(Set, 0, 64)
	for _, r := range ranges {
		s = Extend(s, r)
	}
	return trim(s)
}

// Extend appends a range that starts no earlier than the last one in s. It changes s, which nobody else may have yet.
func Extend(s Set, r Range) Set {
	if last := len(s) - 1; last >= 0 && r.From <= s[last].To {
		s[last].To = max(s[last].To, r.To)
		return s
	}
	return append(s, r)
}

// Empty reports whether the set has no member.
func (s Set) Empty() bool { return len(s) == 0 }

// Len counts the members.
func (s Set) Len() int {
	n := 0
	for _, r := range s {
		n += int(r.To - r.From)
	}
	return n
}

// Has reports whether n is a member.
func (s Set) Has(n uint32) bool {
	for len(s) > 1 {
		if half := len(s) / 2; n < s[half].From {
			s = s[:half]
		} else {
			s = s[half:]
		}
	}
	return len(s) == 1 && s[0].From <= n && n < s[0].To
}

// End is one more than the highest member, or 0.
func (s Set) End() uint32 {
	if s.Empty() {
		return 0
	}
	return s[len(s)-1].To
}

// Prefix is the lowest number that is not a member.
func (s Set) Prefix() uint32 {
	if s.Empty() || s[0].From > 0 {
		return 0
	}
	return s[0].To
}

// Equal reports whether both sets have the same members.
func (s Set) Equal(o Set) bool { return s.is(o) || slices.Equal(s, o) }

// is reports whether both sets are the same memory, which saves reading it.
func (s Set) is(o Set) bool { return len(s) == len(o) && (s.Empty() || &s[0] == &o[0]) }

// With is the set and n.
func (s Set) With(n uint32) Set {
	if s.Has(n) {
		return s
	}
	return s.Union(Span(n, n+1))
}

// Without is the set less n.
func (s Set) Without(n uint32) Set {
	if !s.Has(n) {
		return s
	}
	return s.Minus(Span(n, n+1))
}

// Union is what is in either set.
func (s Set) Union(o Set) Set {
	if o.Empty() || s.is(o) {
		return s
	}
	if s.Empty() {
		return o
	}
	return s.union(o)
}

func (s Set) union(o Set) Set {
	if s.spans(o) {
		return s
	}
	if o.spans(s) {
		return o
	}
	out := make(Set, 0, 64)
	if most := len(s) + len(o); most > cap(out) {
		out = make(Set, 0, most)
	}
	for a, b := s, o; len(a) > 0 || len(b) > 0; {
		if len(a) == 0 || len(b) > 0 && b[0].From < a[0].From {
			a, b = b, a
		}
		out, a = Extend(out, a[0]), a[1:]
	}
	return either(out, s, o)
}

// either is a result as one of the operands, which it mostly equals, or else as a copy.
func either(result, s, o Set) Set {
	switch {
	case result.Empty():
		return nil
	case slices.Equal(result, s):
		return s
	case slices.Equal(result, o):
		return o
	}
	return trim(result)
}

// trim copies a set off the stack, with no spare capacity: a keeper holds a year of them.
func trim(s Set) Set {
	if s.Empty() {
		return nil
	}
	return append(make(Set, 0, len(s)), s...)
}

// spans reports whether the first range of s has all of o, which is not empty.
func (s Set) spans(o Set) bool { return !s.Empty() && s[0].From <= o[0].From && o.End() <= s[0].To }

// Minus is what is in s and not in o.
func (s Set) Minus(o Set) Set {
	if s.Empty() || o.Empty() {
		return s
	}
	return s.minus(o)
}

func (s Set) minus(o Set) Set {
	if s.is(o) || o.spans(s) {
		return nil
	}
	out := make(Set, 0, 64)
	for _, r := range s {
		for len(o) > 0 && o[0].From < r.To {
			if r.From < o[0].From {
				out = append(out, Range{r.From, o[0].From})
			}
			r.From = max(r.From, o[0].To)
			if r.From >= r.To {
				break // o[0] may cover the next range too
			}
			o = o[1:]
		}
		if r.From < r.To {
			out = append(out, r)
		}
	}
	return either(out, s, nil)
}

// Intersect is what is in both sets.
func (s Set) Intersect(o Set) Set {
	if s.Empty() || o.Empty() {
		return nil
	}
	return s.intersect(o)
}

func (s Set) intersect(o Set) Set {
	out := make(Set, 0, 64)
	for a, b := s, o; len(a) > 0 && len(b) > 0; {
		if from, to := max(a[0].From, b[0].From), min(a[0].To, b[0].To); from < to {
			out = append(out, Range{from, to})
		}
		if a[0].To < b[0].To {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return either(out, s, o)
}

// Lowest is the set's count lowest members.
func (s Set) Lowest(count int) Set {
	for i, r := range s {
		if size := int(r.To - r.From); size < count {
			count -= size
			continue
		}
		return s[:i].Union(Span(r.From, r.From+uint32(max(count, 0))))
	}
	return s
}

// All yields the members in rising order.
func (s Set) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for _, r := range s {
			for n := r.From; n < r.To; n++ {
				if !yield(n) {
					return
				}
			}
		}
	}
}

// String lists the members as people write them: "0-4,7".
func (s Set) String() string {
	parts := make([]string, len(s))
	for i, r := range s {
		if parts[i] = fmt.Sprint(r.From); r.To-r.From > 1 {
			parts[i] += fmt.Sprint("-", r.To-1)
		}
	}
	return strings.Join(parts, ",")
}

// MarshalBinary writes each range as two varints: the gap before it, and its length.
func (s Set) MarshalBinary() ([]byte, error) {
	out := make([]byte, 0, 4*len(s))
	var end uint32
	for _, r := range s {
		out = binary.AppendUvarint(out, uint64(r.From-end))
		out = binary.AppendUvarint(out, uint64(r.To-r.From))
		end = r.To
	}
	return out, nil
}

var errMalformedSet = errors.New("malformed set of frames")

// UnmarshalBinary reads what MarshalBinary wrote, and refuses anything that is not a Set.
func (s *Set) UnmarshalBinary(data []byte) error {
	out := make(Set, 0, 64)
	var end uint64
	for len(data) > 0 {
		gap, i := binary.Uvarint(data)
		if i <= 0 {
			return errMalformedSet
		}
		size, j := binary.Uvarint(data[i:])
		touches := gap == 0 && len(out) > 0
		if j <= 0 || size == 0 || touches || max(gap, size) > math.MaxUint32 || end+gap+size > math.MaxUint32 {
			return errMalformedSet
		}
		out = append(out, Range{uint32(end + gap), uint32(end + gap + size)})
		end, data = end+gap+size, data[i+j:]
	}
	*s = trim(out)
	return nil
}
