package bundle

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 3205.
func TestBundlesWithAnOldEndDoNotRestoreTheRun(t *testing.T) {
	short := Contents{Run: Run{Number: 7, Streams: []string{"s"}, Frames: 1}, Stream: "s", Range: frame.Range{To: 2}}
	short.Copies = []frame.Copy{{}, {Key: frame.Key{N: 1}}}
	corrected := short.Of(nil, frame.Span(0, 2))
	corrected.Run.Frames, corrected.Run.Corrections = 2, 1
	if m := (Manifest{[]Contents{short}}); !m.Restores(short.Run, "s") || m.Restores(corrected.Run, "s") {
		t.Error("the first bundle restores the run with its first end, and with no other")
	}
	if m := (Manifest{[]Contents{short, corrected}}); !m.Restores(corrected.Run, "s") {
		t.Error("the correction does not count")
	}
}
