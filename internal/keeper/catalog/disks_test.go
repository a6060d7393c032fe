package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
)

// A large site nearly always has a dead disk. It must hold up only the frames that it may have.
func TestOnlyFramesThatADeadDiskMayHaveEscapeALossRecord(t *testing.T) {
	s := newScene(t)
	s.has("r0", frame.Primary, 0)
	s.has("c0", frame.Extra, 1)
	s.hear()
	s.wipe("c0")
	s.wipe("r0")
	s.gauges = map[string]inventory.Gauges{"r0": {Disks: 2, DisksOut: []inventory.DiskProblem{{Dir: "a"}}, Unread: true}}
	s.after(30, "known 2, 0-1 unknown")

	s.nodes["r0"].Hold(stream, frame.Holding{Offline: frame.SetOf(0)})
	s.gauges["r0"] = inventory.Gauges{Disks: 2, DisksOut: []inventory.DiskProblem{{Dir: "a"}}}
	s.after(30, "known 2, 0 unknown, 1 lost destroyed")
}

func TestAStoreWithNoDiskGetsNoGrace(t *testing.T) {
	s := newScene(t)
	s.gauges = map[string]inventory.Gauges{"r0": {Disks: 1, DisksOut: []inventory.DiskProblem{{Dir: "a"}}}}
	s.hear()
	if r0 := s.Sources()[0]; r0.Up || !r0.Gone {
		t.Errorf("it is up: %v, and gone: %v", r0.Up, r0.Gone)
	}
	s.gauges = nil
	s.hear()
	if r0 := s.Sources()[0]; !r0.Up || r0.Gone {
		t.Errorf("with its disk back, it is up: %v, and gone: %v", r0.Up, r0.Gone)
	}
}

// A buffer's disk may go out of service after a frame is acknowledged, and before any keeper has heard of it.
func TestAFrameThatIsFirstHeardOfOnADeadDiskIsKnown(t *testing.T) {
	s := newScene(t)
	s.nodes["buffer"].Hold(stream, frame.Holding{Offline: frame.Span(0, 2)})
	s.after(30, "known 2, 0-1 unknown")
}
