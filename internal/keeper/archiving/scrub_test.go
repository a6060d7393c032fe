package archiving

import (
	"slices"
	"testing"
	"time"
)

// Bug 4003.
func TestTheScrubRereadsTheLongestUnreadRunsWithinItsBudget(t *testing.T) {
	const period = time.Hour
	runs := []unreadRun{
		{id: 1, age: period / 2, bytes: 10, reread: true},
		{id: 2, age: 2 * period, bytes: 10, reread: true},
		{id: 3, age: 9 * period, bytes: 10},
		{id: 4, age: period / 2, bytes: 10},
	}
	for budget, want := range map[int64][]uint64{10: nil, 15: {3}, 25: {3, 2}, 1000: {3, 2}} {
		if picked := toReread(runs, period, budget); !slices.Equal(picked, want) {
			t.Errorf("a budget of %d picks %v", budget, picked)
		}
	}
}
