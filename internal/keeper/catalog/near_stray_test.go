package catalog

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// Bug 802.
func TestALoneFrameCondemnsAGapOnlyWhenTasksCanWaitNoLonger(t *testing.T) {
	for _, goesOn := range []bool{false, true} {
		s := newScene(t)
		s.config.Deadline = 200 * time.Second
		s.has("buffer", frame.Pinned, 0, 1, 11)
		s.after(60, "known 12, 0-1 buffered, 2-10 unknown, 11 buffered")
		if !goesOn {
			s.after(40, "known 12, 0-1 buffered, 2-10 lost never_received, 11 buffered")
			continue
		}
		s.has("buffer", frame.Pinned, 0, 1, 11, 12)
		s.after(4, "known 13, 0-1 buffered, 2-10 lost never_received, 11-12 buffered")
	}
}
