package frame

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// Numbers crowd at both ends, where ranges touch and sums overflow.
var anyNumbers = rapid.SliceOf(rapid.OneOf(rapid.Uint32Range(0, 20), rapid.Uint32Range(MaxN-5, MaxN)))

func checkSet(t rapid.TB, name string, s Set, want []uint32) {
	t.Helper()
	for i, r := range s {
		if r.From >= r.To || i > 0 && s[i-1].To >= r.From {
			t.Fatalf("%s: %v is not sorted ranges that do not touch", name, []Range(s))
		}
	}
	if got := slices.Collect(s.All()); !slices.Equal(got, want) || s.Len() != len(want) || s.Empty() != (len(want) == 0) {
		t.Fatalf("%s: got %v, want %v", name, s, want)
	}
}

func TestSetAgreesWithMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		as, bs := anyNumbers.Draw(t, "a"), anyNumbers.Draw(t, "b")
		in := map[uint32]int{}
		for _, n := range as {
			in[n] |= 1
		}
		for _, n := range bs {
			in[n] |= 2
		}
		where := func(cases ...int) []uint32 {
			return slices.DeleteFunc(slices.Sorted(maps.Keys(in)), func(n uint32) bool { return !slices.Contains(cases, in[n]) })
		}
		a, b, members := SetOf(as...), SetOf(bs...), where(1, 3)
		checkSet(t, "union", a.Union(b), where(1, 2, 3))
		checkSet(t, "minus", a.Minus(b), where(1))
		checkSet(t, "intersect", a.Intersect(b), where(3))
		count := rapid.IntRange(-1, 30).Draw(t, "count")
		checkSet(t, "lowest", a.Lowest(count), members[:min(max(count, 0), len(members))])
		for _, n := range bs {
			if a.Has(n) != (in[n] == 3) || !a.With(n).Has(n) || a.Without(n).Has(n) {
				t.Fatalf("%v is wrong about %d", a, n)
			}
		}
		var prefix, end uint32
		for _, n := range members {
			if end = n + 1; n == prefix {
				prefix++
			}
		}
		if a.Prefix() != prefix || a.End() != end {
			t.Fatalf("%v has prefix %d and end %d", a, a.Prefix(), a.End())
		}
		var decoded Set
		if data, _ := a.MarshalBinary(); decoded.UnmarshalBinary(data) != nil || !decoded.Equal(a) {
			t.Fatalf("%v came back as %v", a, decoded)
		}
		// Sets are shared without copies, so none of the above may have changed one.
		checkSet(t, "a", a, members)
		checkSet(t, "b", b, where(2, 3))
	})
}

func FuzzSetUnmarshal(f *testing.F) {
	f.Add([]byte{0, 5, 2, 1})
	f.Add([]byte{0, 5, 0, 1})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x0f, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		var s Set
		if s.UnmarshalBinary(data) != nil {
			return
		}
		var rebuilt Set
		for _, r := range s {
			rebuilt = rebuilt.Union(Span(r.From, r.To))
		}
		if !s.Equal(rebuilt) {
			t.Fatalf("accepted %v", []Range(s))
		}
	})
}
