package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Bug 2235. Corbel acknowledges frame 0, and falls silent before it has listed it.
func TestABuffersWordStandsForASiteThatFellSilent(t *testing.T) {
	s := newScene(t)
	s.hear()
	s.boots["c0"], s.boots["c1"] = 0, 0
	s.has("r0", frame.Primary, 0)
	s.has("buffer", frame.Released, 0)
	saved := inventory.SeriesRecord{Series: stream, Record: inventory.SavedSomehow(frame.SetOf(0))}
	s.nodes["buffer"].Merge(inventory.Records{Series: []inventory.SeriesRecord{saved}})
	s.owes(15, Debt{})

	s.boots["c0"] = 2 // it returns without the frame
	s.owes(15, Debt{Sites: atCorbel(SiteDebt{Frames: 1}), Alone: 1})
}
