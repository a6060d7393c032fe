package inventory

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 3562.
func TestARemovedFrameCountsOnceWithItsTwin(t *testing.T) {
	d := Deletion{Met: "tape", Removed: []Extent{
		{Stream: "a", Frames: frame.Span(0, 5)}, {Stream: "b", Frames: frame.Span(0, 5)},
		{Stream: "a", Frames: frame.Span(2, 4)},
	}}
	if got := d.RemovedWithProof(); got != 10 {
		t.Errorf("it counts %d of 10 frames", got)
	}
}
