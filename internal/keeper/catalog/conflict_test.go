package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 102: a conflict was listed only while one store had both contents, so it went with that store's disk.
func TestAConflictOutlastsItsCopies(t *testing.T) {
	s := newScene(t)
	both := frame.Holding{Doubled: frame.SetOf(0)}
	both.Marked[frame.Primary] = frame.SetOf(0)
	s.nodes["r0"].Hold(stream, both)
	s.has("c0", frame.Primary, 0)
	s.after(3, "known 1")
	s.wipe("r0")
	s.View = NewView(s.config, s.site)
	s.after(3, "known 1")
	if conflicts := s.Stream(stream).Conflicts; len(conflicts) != 1 {
		t.Errorf("the catalog lists the conflicts %v", conflicts)
	}
}

// The store that stays has the frame's name, which is not enough.
func TestASiteIsInDebtWhileOnlyADrainingStoreHasAContent(t *testing.T) {
	s := newScene(t)
	s.config.Node("c1").Draining = true
	both := frame.Holding{Doubled: frame.SetOf(0)}
	both.Marked[frame.Primary] = frame.SetOf(0)
	s.nodes["r0"].Hold(stream, both)
	s.nodes["c1"].Hold(stream, both)
	s.has("c0", frame.Primary, 0)
	s.after(3, "known 1")
	if debt := s.Debt(stream.Run); debt.Sites != [2]SiteDebt{{}, {Others: 1}} {
		t.Errorf("with one content at Corbel, the debt is %+v", debt)
	}
	s.nodes["c0"].Hold(stream, both)
	s.after(1, "known 1")
	if debt := s.Debt(stream.Run); debt.Sites != [2]SiteDebt{} {
		t.Errorf("with both, the debt is %+v", debt)
	}
}
