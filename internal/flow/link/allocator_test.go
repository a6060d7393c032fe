package link

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func randomWants(rng *rand.Rand, count int) (wants []Want) {
	for range count {
		place := Place{Rank: Rank(rng.IntN(Ranks)), Frame: rng.Uint32N(5)}
		wants = append(wants, Want{Place: place, Bytes: 2 + 2*rng.Int64N(25*megabyte)})
	}
	slices.SortFunc(wants, func(a, b Want) int { return a.Place.Compare(b.Place) })
	return wants
}

func TestEachStoreGetsItsPartOfOneSortedLineOfWants(t *testing.T) {
	type owned struct {
		Want
		store string
	}
	rng := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		var a Allocator
		var line []owned
		for _, name := range []string{"a", "b", "c", "d"} {
			a.Allocate(time.Now(), name, Report{Wants: randomWants(rng, rng.IntN(5))})
		}
		for _, name := range []string{"c", "a", "d", "b"} {
			wants := randomWants(rng, rng.IntN(5))
			a.line.replace(a.placeOf(name), wants, a.names)
			for _, want := range wants {
				line = append(line, owned{want, name})
			}
		}
		slices.SortStableFunc(line, func(a, b owned) int {
			return cmp.Or(a.Place.Compare(b.Place), cmp.Compare(a.store, b.store))
		})
		room, shares, used, extra := 1+rng.Int64N(400*megabyte), map[string]int64{}, int64(0), int64(0)
		for _, want := range line {
			if want.Place.Rank.Urgent() {
				extra += want.Bytes / 2
			} else {
				used, extra = used+extra, 0
			}
			shares[want.store] += min(want.Bytes, max(room-used, 0))
			used += want.Bytes
		}
		for store, name := range a.names {
			if share, full := a.line.share(store, room); share != shares[name] || full != (used >= room) {
				t.Fatalf("%s gets %d of %d (full: %t), from %v", name, share, room, full, line)
			}
		}
	}
}

func BenchmarkAllocate(b *testing.B) {
	for _, stores := range []int{90, 400} {
		b.Run(fmt.Sprint(stores, " stores"), func(b *testing.B) {
			var a Allocator
			var last Report
			rng, now := rand.New(rand.NewPCG(1, 1)), time.Now()
			for i := range stores {
				last = Report{Wants: randomWants(rng, 8), Last: Grant{Rate: float64(stores) * 200 * megabyte}}
				a.Allocate(now, fmt.Sprint(i), last)
			}
			for b.Loop() {
				a.Allocate(now, "0", last)
			}
		})
	}
}
