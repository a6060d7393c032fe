package progress

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Each summary takes 100 ms to make, and its run changes before every request.
func TestASlowSummaryIsPacedAndNeverStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := &cluster.Config{Sites: [2]string{"ridgeway", "corbel"}}
		tr, view := &Tracker{caches: map[uint64]*runCache{}}, catalog.NewView(config, "ridgeway")
		view.MergeRun(1, inventory.RunRecord{Opened: 1})
		changes, made := 0, 0
		sumUp := func(*catalog.Facts, uint64) *client.Run {
			made++
			run := &client.Run{Known: changes}
			time.Sleep(100 * time.Millisecond)
			return run
		}
		ask := func() {
			changes++
			view.TouchRun(1)
			if want := changes; tr.summed(1, view.Snapshot, sumUp).Known < want {
				t.Error("a summary lacks what was known when it was asked for")
			}
		}
		began := time.Now()
		for range 10 {
			ask()
		}
		if busy := time.Duration(made) * 100 * time.Millisecond; 3*busy > time.Since(began) {
			t.Errorf("summaries took %s of %s", busy, time.Since(began))
		}
	})
}
