package gate

import (
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

var start = time.Unix(1000, 0)

func requests(class Class, count int, weight int64) []Request {
	var list []Request
	for n := range count {
		list = append(list, Request{Class: class, Key: frame.Key{N: uint32(n)}, Weight: weight})
	}
	return list
}

func TestABetterClassAtAnotherStoreGoesFirst(t *testing.T) {
	var g Gate
	g.Admit(start, "busy", Report{Moving: minWindow})
	if got := g.Admit(start, "a", Report{Waiting: requests(Live, 2, minWindow)}).Count; got != 0 {
		t.Fatalf("admitted %d into a full window", got)
	}
	g.Admit(start, "busy", Report{})
	if got := g.Admit(start, "b", Report{Waiting: requests(Backfill, 2, 1)}).Count; got != 0 {
		t.Fatalf("%d backfill transfers overtook live ones", got)
	}
	if got := g.Admit(start, "a", Report{Waiting: requests(Live, 2, minWindow)}).Count; got != 1 {
		t.Fatalf("admitted %d, want the one that fits", got)
	}
}

func TestASilentStoreGivesUpItsShare(t *testing.T) {
	var g Gate
	g.Admit(start, "dead", Report{Moving: 1 << 40, Waiting: requests(Live, 9, maxPiece)})
	if got := g.Admit(start.Add(2*reportLife), "a", Report{Waiting: requests(Backfill, 1, 1)}).Count; got != 1 {
		t.Fatal("a dead store still holds the gate")
	}
}

// The gate is told no capacity. Over a model link with a round trip before each
// transfer's first byte, it must find the capacity and not queue much more.
func TestTheWindowFindsTheLink(t *testing.T) {
	const step, roundTrip, size = 10 * time.Millisecond, 100 * time.Millisecond, 50_000
	type transfer struct {
		begins time.Time
		left   int64
	}
	var g Gate
	var moving []transfer
	now := start
	for _, capacity := range []int64{20e6, 8e6, 50e6} {
		var carried, arrived, weight int64
		for tick := range 1000 {
			now, weight = now.Add(step), 0
			for _, m := range moving {
				weight += m.left
			}
			for range g.Admit(now, "a", Report{Arrived: arrived, Moving: weight, Waiting: requests(Backfill, 256, size), RoundTrip: roundTrip}).Count {
				moving = append(moving, transfer{now.Add(roundTrip), size})
			}
			arrived = 0
			for i := range moving {
				if !moving[i].begins.After(now) {
					bytes := min(moving[i].left, capacity/100-arrived)
					moving[i].left, arrived = moving[i].left-bytes, arrived+bytes
				}
			}
			moving = slices.DeleteFunc(moving, func(m transfer) bool { return m.left == 0 })
			if tick >= 500 {
				carried += arrived
			}
		}
		if used := float64(carried) / float64(5*capacity); used < 0.98 {
			t.Errorf("%d B/s: the link was %.0f%% busy", capacity, 100*used)
		}
		if queued := time.Duration(weight) * time.Second / time.Duration(capacity); queued > 5*roundTrip {
			t.Errorf("%d B/s: a live frame would find %v ahead of it", capacity, queued)
		}
	}
}
