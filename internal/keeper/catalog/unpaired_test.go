package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func pairedScene(t *testing.T) *scene {
	s := newScene(t)
	s.has("r0", frame.Primary, 0, 1)
	s.has("c0", frame.Primary, 0, 1)
	s.after(5, "known 2")
	return s
}

// presumesAfterRestart begins a new keeper beside a dark Corbel.
func (s *scene) presumesAfterRestart(want frame.Set) {
	s.Helper()
	s.View, s.boots["c0"], s.boots["c1"] = NewView(s.config, "ridgeway"), 0, 0
	if s.hear(); !s.Presumed(stream, "corbel").Equal(want) {
		s.Errorf("Corbel is taken to have [%s], and has [%s]", s.Presumed(stream, "corbel"), want)
	}
}

// Bug 3144.
func TestALossThatNoKeeperSawHappenIsRecordedAndWithdrawn(t *testing.T) {
	s := pairedScene(t)
	s.wipe("c0")
	s.View = NewView(s.config, "ridgeway")
	s.after(3, "known 2")
	s.presumesAfterRestart(nil)

	s.boots["c0"], s.boots["c1"] = 3, 3
	s.has("c0", frame.Primary, 1)
	s.after(3, "known 2")
	s.presumesAfterRestart(frame.SetOf(1))
}

// Bug 3144.
func TestASilentStoresLastWordDoesNotUndoAnotherKeepersRecord(t *testing.T) {
	s := pairedScene(t)
	s.boots["c0"] = 0
	s.hear()
	s.merge(stream, s.Record(stream).Unpairing(frame.SetOf(0)))
	s.after(3, "known 2")
	s.presumesAfterRestart(frame.SetOf(1))
}
