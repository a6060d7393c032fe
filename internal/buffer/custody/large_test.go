package custody

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 2407.
func TestPinsDoNotShutOutALargeFrame(t *testing.T) {
	s := newStory(t)
	s.siteIs("corbel", 0)
	if s.frame(0, 25); s.Grant(80, false) {
		t.Fatal("the buffer went beyond its capacity while no site had taken anything")
	}
	if s.lands(0, "ridgeway", frame.Primary); s.Grant(101, false) || !s.Grant(80, false) {
		t.Fatal("beside pins alone, just the frames within the capacity should fit")
	}
	if s.Grant(1, false) {
		t.Error("a second frame went beyond the capacity")
	}
}
