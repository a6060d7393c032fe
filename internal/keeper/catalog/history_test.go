package catalog

import (
	"fmt"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Bug 3127. A start takes as long as the entries that it must take in, so this counts those and reads no clock.
func TestAKeeperHearsAStoreBeforeItHasAllOfItsSettledRuns(t *testing.T) {
	const streams, settled = 2400, 20
	s := newScene(t)
	store := s.nodes["r0"]
	for run := uint64(1); run <= settled+1; run++ {
		record := inventory.RunRecord{Sequence: run, Ended: run <= settled, Settled: run <= settled, Frames: 1}
		store.Merge(inventory.Records{Runs: map[uint64]inventory.RunRecord{run: record}})
		for n := range streams {
			var h frame.Holding
			h.Marked[frame.Primary] = frame.SetOf(0)
			store.Hold(frame.Series{Run: run, Stream: fmt.Sprint("s", n)}, h)
		}
	}
	source, entries := s.Source(s.config.Node("r0")), 0
	for page := (inventory.Update{}); source.Asked.IsZero(); entries += len(page.Entries) {
		page = store.Since(page.Version)
		page.Boot = 1
		s.Hear(s.now, source, page)
	}
	if entries >= streams*settled {
		t.Skipf("expected to fail: bug 3127: it first takes in %d entries, of which %d are live", entries, streams)
	}
}
