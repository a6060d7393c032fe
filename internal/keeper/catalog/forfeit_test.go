package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 217: any copy of a frame that had once been saved made it saved again.
func TestADestroyedFrameMustEarnSavedAgain(t *testing.T) {
	s := newScene(t)
	s.has("r0", frame.Primary, 0)
	s.has("c0", frame.Primary, 0)
	s.after(3, "known 1")
	for range 3 {
		s.wipe("buffer")
		s.wipe("r0")
		s.wipe("c0")
		s.after(15, "known 1, 0 lost destroyed")
		s.has("buffer", frame.Unpinned, 0)
		s.after(9, "known 1, 0 buffered")
		s.has("r0", frame.Primary, 0)
		s.after(9, "known 1, 0 buffered")
		s.has("c0", frame.Primary, 0)
		s.has("buffer", frame.Released, 0)
		s.after(3, "known 1")

		// That is for good, like the first time.
		s.wipe("c0")
		s.View = NewView(s.config, s.site)
		s.after(3, "known 1")
	}
}

func TestADestroyedFrameThatIsPinnedIsSavedByOneSite(t *testing.T) {
	s := newScene(t)
	s.has("r0", frame.Primary, 0)
	s.has("c0", frame.Primary, 0)
	s.after(3, "known 1")
	s.wipe("r0")
	s.wipe("c0")
	s.after(15, "known 1, 0 lost destroyed")
	s.boots["c0"], s.boots["c1"] = 0, 0
	s.has("buffer", frame.Pinned, 0)
	s.after(9, "known 1, 0 buffered")
	s.has("r0", frame.Primary, 0)
	s.after(3, "known 1")
}
