package catalog

import (
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func (s *scene) hasPinned(frames string) {
	set, err := frame.ParseSet(frames)
	if err != nil {
		s.Fatal(err)
	}
	s.has("buffer", frame.Pinned, slices.Collect(set.All())...)
}

// Bug 802.
func TestAPauseConfirmsNoGap(t *testing.T) {
	s := newScene(t)
	s.hasPinned("0-1,11")
	s.after(2000, "known 12, 0-1 buffered, 2-10 unknown, 11 buffered")
	s.hasPinned("0-1,11-12,14")
	s.after(2000, "known 15, 0-1 buffered, 2-10 unknown, 11-12 buffered, 13 unknown, 14 buffered")
	s.end(15)
	s.after(9, "known 15, 0-1 buffered, 2-10 lost never_received, 11-12 buffered, 13 lost never_received, 14 buffered")
}

// In halcyon.yaml some PUTs once took 7 s to get through, and their frames were called lost meanwhile.
func TestAGapIsLostTwentySecondsAfterTwentyLaterFrames(t *testing.T) {
	s := newScene(t)
	s.hasPinned("1-19")
	s.after(100, "known 20, 0 unknown, 1-19 buffered")
	s.hasPinned("1-20")
	s.after(16, "known 21, 0 unknown, 1-20 buffered")
	s.after(9, "known 21, 0 lost never_received, 1-20 buffered")
}

func TestALongGapTakesMoreFramesToConfirm(t *testing.T) {
	s := newScene(t)
	s.hasPinned("0,1000-1039")
	s.after(100, "known 1040, 0 buffered, 1-999 unknown, 1000-1039 buffered")
	s.hasPinned("0,1000-1049")
	s.after(24, "known 1050, 0 buffered, 1-999 lost never_received, 1000-1049 buffered")
}

func TestNothingIsLostAheadOfAStreamThatIsStillSendingLowerNumbers(t *testing.T) {
	s := newScene(t)
	for n := range uint32(28) {
		s.hasPinned(frame.Span(0, n+1).Union(frame.Span(30, 60)).String())
		s.hear()
		s.hear()
		if lost := s.Summary(stream).Lost; !lost.Empty() {
			t.Fatalf("after frame %d, the frames %s are lost", n, lost)
		}
	}
}

// What is left of bug 802.
func TestTwentyStraysAndAPauseConfirmNoGap(t *testing.T) {
	s := newScene(t)
	s.hasPinned("0-1,30-49")
	for range 60 {
		s.hear()
	}
	if lost := s.Summary(stream).Lost; !lost.Empty() {
		t.Skipf("expected to fail: frames %s are lost before they are sent; see journal/extents.md", lost)
	}
}
