package catalog

import (
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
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

// Bug 708. A pinned frame is saved once one site has it. While both those disks are out, it is still saved, and nobody can serve it.
func TestASavedFrameOnTwoDeadDisksStaysSaved(t *testing.T) {
	s := newScene(t)
	missing := func(want ...client.Gap) {
		t.Helper()
		if got := s.Stream(stream).Missing; !slices.Equal(got, want) {
			t.Errorf("the missing frames are %+v, want %+v", got, want)
		}
	}
	inService := func() {
		s.gauges = nil
		s.has("buffer", frame.Pinned, 0, 1, 2, 3, 4, 5, 6, 7)
		s.has("r0", frame.Primary, 0, 1, 2, 3, 4, 5, 6, 7)
	}
	inService()
	s.nodes["buffer"].Merge(inventory.Records{Series: []inventory.SeriesRecord{{Series: stream, Record: inventory.Record{Saved: frame.Span(0, 8)}}}})
	s.after(3, "known 8")
	missing()

	dead := inventory.Gauges{Disks: 1, DisksOut: []inventory.DiskProblem{{Dir: "a"}}}
	s.gauges = map[string]inventory.Gauges{"buffer": dead, "r0": dead}
	s.nodes["buffer"].Hold(stream, frame.Holding{Offline: frame.Span(0, 8)})
	s.nodes["r0"].Hold(stream, frame.Holding{Offline: frame.Span(0, 8)})
	s.after(120, "known 8")
	missing(client.Gap{From: 0, To: 8, Reason: client.Unknown})

	s.boots["buffer"], s.boots["r0"] = 2, 2
	inService()
	s.after(1, "known 8")
	missing()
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

func TestASecondGapDoesNotWaitForTheFirst(t *testing.T) {
	s := newScene(t)
	s.records("buffer", inventory.BufferFailed, 0)
	s.has("buffer", frame.Pinned, 1)
	s.after(3, "known 2, 0 unknown, 1 buffered")
	s.records("buffer", inventory.BufferFailed, 2)
	s.has("buffer", frame.Pinned, 1, 3)
	s.after(19, "known 4, 0 lost buffer_failed, 1 buffered, 2 unknown, 3 buffered")
	s.after(3, "known 4, 0 lost buffer_failed, 1 buffered, 2 lost buffer_failed, 3 buffered")
}

// The detector is told to send such a frame again, so it is lost only once it has failed to turn up.
func TestAFrameThatItsBufferFailedToKeepIsKnown(t *testing.T) {
	s := newScene(t)
	failed := inventory.Record{Losses: inventory.Losses(frame.Span(1, 3), inventory.BufferFailed, s.now)}
	s.nodes["buffer"].Merge(inventory.Records{Series: []inventory.SeriesRecord{{Series: stream, Record: failed}}})
	s.after(5, "known 3, 0-2 unknown")
	s.has("buffer", frame.Pinned, 1)
	s.after(20, "known 3, 0 unknown, 1 buffered, 2 lost buffer_failed")
}

func TestAFullStoreIsNotReliedOnForRecords(t *testing.T) {
	s := newScene(t, "r2", "r3")
	full := inventory.Gauges{Used: 9, Capacity: 9}
	s.gauges = map[string]inventory.Gauges{"r0": {Used: 9, Capacity: 99}, "r1": full, "r2": full, "r3": full}
	s.has("buffer", frame.Pinned, 0)
	s.hear()
	stores := s.config.Select("ridgeway", cluster.Store)
	if lacking := s.Lacking(stream, stores); !slices.Contains(lacking, stores[0]) {
		t.Errorf("the record goes to %d stores, but not to the one with room", len(lacking))
	}
}
