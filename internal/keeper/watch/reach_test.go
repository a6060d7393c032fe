package watch

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 831: keeper b greets a, and cannot reach the buffer.
func TestNoStreamIsLeftToAKeeperThatAnswersNoCensus(t *testing.T) {
	streams := []string{"s0", "s1", "s2", "s3"}
	leftToB := func(answers ...Reach) []string {
		a := keeperWithFile("a", []string{"a", "b"}, streams)
		for range 20 {
			census := append(slices.Clone(answers), Reach{Keeper: "a", Division: a.division.Load()})
			a.CompareReaches(census)
			time.Sleep(ChoreEvery)
		}
		return slices.DeleteFunc(slices.Clone(streams), func(s string) bool {
			return a.Mine(frame.Series{Run: 1, Stream: s})
		})
	}
	var heard, unheard []string
	synctest.Test(t, func(*testing.T) {
		heard = leftToB(Reach{
			Keeper: "b", Division: keeperWithFile("b", []string{"a", "b"}, streams).division.Load(),
			Misses: []string{"buffer"},
		})
		unheard = leftToB()
	})
	if len(heard) > 0 {
		t.Fatalf("%v are left to a keeper that says what it misses", heard)
	}
	if len(unheard) > 0 {
		t.Errorf("%v are left to a keeper of whose reach nothing is known", unheard)
	}
}
