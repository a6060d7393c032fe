package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// leftOut is a scene whose run did not begin with the stream.
func leftOut(t *testing.T, ofEarlierRelease bool) *scene {
	s, named := newScene(t), []string{"named"}
	s.decide(1, inventory.RunRecord{Sequence: 1, Patterns: named, Streams: named, JoinersOweAll: !ofEarlierRelease})
	s.hear()
	return s
}

func (s *scene) saves(frames ...uint32) {
	s.has("buffer", frame.Released, frames...)
	s.has("r0", frame.Primary, frames...)
	s.has("c0", frame.Primary, frames...)
	s.hear()
}

func (s *scene) bound(b inventory.Bounds) { s.decide(1, s.RunCopy(1).WithBounds(stream.Stream, b)) }

// Bugs 2201 and 3163. Frames before its first and after its last may have died with the buffer.
func TestAStreamThatJoinsOwesEveryFrameUntilItHasAnExtent(t *testing.T) {
	s := leftOut(t, false)
	s.saves(2, 3)
	s.wipe("buffer")
	s.end(6)
	s.after(30, "known 6, 0-1 lost never_received, 4-5 lost never_received")
	s.bound(inventory.Bounds{From: new(uint32(2)), To: new(uint32(4))})
	s.after(1, "known 4, 0-1 not_in_run")
}

func TestAStreamThatJoinedAnEarlierReleasesRunKeepsItsEdges(t *testing.T) {
	s := leftOut(t, true)
	s.saves(2, 3)
	s.end(6)
	s.after(30, "known 4, 0-1 not_in_run")
}

func TestAnExtentHidesNoGap(t *testing.T) {
	s := leftOut(t, false)
	s.bound(inventory.Bounds{From: new(uint32(100)), To: new(uint32(105))})
	s.saves(101, 103)
	s.end(3)
	s.after(30, "known 105, 0-99 not_in_run, 100 lost never_received, 102 lost never_received, 104 lost never_received")

	s.saves(98, 100, 101, 102, 103, 104, 107)
	s.after(30, "known 108, 0-97 not_in_run, 99 lost never_received, 105-106 lost never_received")

	s.bound(inventory.Bounds{From: new(uint32(100)), To: new(uint32(105)), Strays: frame.SetOf(98, 107)})
	s.after(1, "known 108, 0-97 not_in_run, 99 not_in_run, 105-106 not_in_run")
	if got := s.Summary(stream).Expected().String(); got != "98,100-104,107" {
		t.Errorf("the frames %s are expected", got)
	}
}
