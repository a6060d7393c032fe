package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 5014.
func TestAnOutputIsJustCommittedUntilEveryStoreHasBeenAskedAgain(t *testing.T) {
	s, outputs := newScene(t), stream.InPass(frame.Prompt)
	s.hear()
	s.Expect(outputs, frame.SetOf(0))
	for range 10 {
		s.hear("r0", "r1", "c0")
	}
	if !s.JustCommitted(outputs).Has(0) {
		t.Error("the output is missed, though a store that may have it has not been asked")
	}
	s.hear()
	s.hear()
	if !s.JustCommitted(outputs).Empty() {
		t.Error("every store has denied the output, and it is not missed")
	}
}
