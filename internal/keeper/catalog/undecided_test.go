package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Bug 3042.
func TestADrainWaitsOnlyForWhatIsCommitted(t *testing.T) {
	s, outputs := newScene(t), stream.InPass("broken")
	store := s.Source(s.config.Node("r0"))
	store.Draining = true
	s.maps, s.gauges = map[string]inventory.MapInUse{"r0": {Serial: 1}}, map[string]inventory.Gauges{"r0": {Used: 10}}
	logs := frame.Holding{Bytes: 10}
	logs.Marked[frame.Pending] = frame.SetOf(0)
	s.nodes["r0"].Hold(outputs, logs)
	if s.hear(); !s.Drained(store) {
		t.Error("an attempt that may never be committed holds up the drain")
	}
	if s.Expect(outputs, frame.SetOf(0)); s.Drained(store) {
		t.Error("a store with a committed output is called drained")
	}
}
