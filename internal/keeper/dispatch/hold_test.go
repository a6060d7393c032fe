package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// Bug 3145.
func TestASiteThatRepairsBeginsNoTaskForAShareOfTheDeadline(t *testing.T) {
	w := newWorld(t, 4, 2, 0)
	repairing, neighbour := w.keepers[0], w.keepers[1]
	w.hire(repairing, 8)
	w.hire(neighbour, 8)
	w.wait(10 * time.Second)
	began := w.now
	for range 3 { // holds in a row count as one, while the backlog lasts
		repairing.self.Repairing = true
		w.wait(time.Second)
		w.emit(20)
		w.wait(14 * time.Second)
		if w.now.Sub(began) < 20*time.Second && len(w.starts) > 0 {
			t.Fatalf("%d tasks were begun", len(w.starts))
		}
		repairing.self.Repairing = false
		w.wait(moment)
	}
	limit := timing.RepairFirst(time.Minute) + 2*time.Second
	if !slices.ContainsFunc(
		w.starts,
		func(s start) bool { return s.by.keeper == neighbour && s.at.Sub(began) < limit },
	) {
		t.Errorf("tasks were held for over %s", limit)
	}
	w.settle(15 * time.Second)
}
