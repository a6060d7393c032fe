package catalog

import (
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Bug 102: a name that both sites had was saved, although each had another content.
func TestANameAtBothSitesIsSavedOnlyOnceItsBytesAre(t *testing.T) {
	s := newScene(t)
	var agreed frame.Set
	s.Agreed = func(_ frame.Series, frames frame.Set) frame.Set { return frames.Intersect(agreed) }
	s.has("r0", frame.Primary, 0, 1)
	s.has("c0", frame.Primary, 0, 1)
	s.after(30, "known 2, 0-1 held")
	agreed = frame.SetOf(0)
	s.after(2, "known 2, 1 held")

	// Ridgeway has fetched Corbel's content of frame 1. Its own is still nowhere else.
	doubled := s.nodes["r0"].Entry(stream).Holding
	doubled.Doubled, agreed = frame.SetOf(1), frame.SetOf(0, 1)
	s.nodes["r0"].Hold(stream, doubled)
	s.after(9, "known 2, 1 held")
	s.nodes["c0"].Hold(stream, doubled)
	s.after(3, "known 2")
}

// Bug 105: a copy that could not be read was called destroyed.
func TestAFrameIsNotCalledDestroyedWhileAnUnreadCopyIsKept(t *testing.T) {
	s := newScene(t)
	s.has("r0", frame.Primary, 0, 1)
	s.has("c0", frame.Primary, 0, 1)
	s.after(3, "known 2")
	s.wipe("r0")
	s.has("c0", frame.Primary)
	s.after(15, "known 2, 0-1 lost destroyed")
	for _, step := range []struct {
		kept []inventory.SeriesFrames
		want inventory.Reason
	}{{[]inventory.SeriesFrames{{Series: stream, Frames: frame.SetOf(1)}}, inventory.Unreadable}, {nil, inventory.Destroyed}} {
		u := s.nodes["c0"].Since(0)
		u.Boot, u.Unreadable = s.boots["c0"], step.kept
		s.Hear(s.now, s.Source(s.config.Node("c0")), u)
		if gaps := s.Stream(stream).Unsaved; gaps[0].Reason != "destroyed" || gaps[len(gaps)-1].Reason != string(step.want) {
			t.Errorf("with %v kept, the catalog has %+v", step.kept, gaps)
		}
	}
}

// Bug 115: frames without an origin are known by name, so a silent store's would go too.
func TestFramesWithoutAnOriginAreDeletedOnlyWhileEveryDiskIsHeard(t *testing.T) {
	s := newScene(t)
	old := []inventory.Extent{inventory.ExtentOf("s", []frame.Copy{{Key: stream.At(0)}, {Key: stream.At(1), Origin: frame.OriginIn(5)}})}
	current := []inventory.Extent{inventory.ExtentOf("s", []frame.Copy{{Key: stream.At(0), Origin: frame.OriginIn(5)}})}
	s.hear()
	if s.CheckNoNamesakes(old, true) != nil {
		t.Error("every machine answers, and yet one may hide something")
	}
	s.boots["c1"] = 0
	s.hear()
	err := s.CheckNoNamesakes(old, true)
	if err == nil || !strings.HasPrefix(err.Error(), "c1 ") || s.CheckNoNamesakes(current, true) != nil {
		t.Error("a silent store should hold up the deletion of frames without an origin, and no other")
	}
}

// Bug 217: a copy that was sent again kept a frame saved whose other copies were all gone.
func TestACopyThatWasSentAgainDoesNotKeepAFrameSaved(t *testing.T) {
	s := newScene(t)
	s.has("r0", frame.Primary, 0, 1)
	s.has("c0", frame.Primary, 0, 1)
	s.after(3, "known 2")
	s.has("buffer", frame.Pinned, 0, 1)
	retaken := inventory.Record{Losses: inventory.Losses(frame.SetOf(1), inventory.Retaken, s.now)}
	s.nodes["buffer"].Merge(inventory.Records{Series: []inventory.SeriesRecord{{Series: stream, Record: retaken}}})
	s.wipe("r0")
	s.after(15, "known 2")
	s.wipe("c0")
	s.after(15, "known 2, 1 buffered")
	s.has("r0", frame.Primary, 0, 1)
	s.after(3, "known 2")
}
