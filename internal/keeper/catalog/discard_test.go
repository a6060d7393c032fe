package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 2233.
func TestDiscardedOutputsAreOwedToNobody(t *testing.T) {
	s := newScene(t)
	var h frame.Holding
	h.Marked[frame.Primary] = frame.SetOf(0)
	s.nodes["r0"].Hold(stream.InPass("later"), h)
	s.nodes["r0"].Hold(stream.InPass("kept"), h)
	s.owes(15, Debt{Sites: atCorbel(SiteDebt{Others: 2})})
	if got := s.Debt(stream.Run, "later").Sites; got != atCorbel(SiteDebt{Others: 1}) {
		t.Errorf("the debt is %+v", got)
	}
}
