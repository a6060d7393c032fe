package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Bug 2238. Frame 2 is saved by its pin.
func TestARestartedKeeperCountsTheSameDebt(t *testing.T) {
	s := newScene(t)
	s.has("buffer", frame.Pinned, 2)
	s.has("r0", frame.Primary, 0, 1, 2)
	s.has("c0", frame.Primary, 0, 1)
	saved := inventory.SeriesRecord{Series: stream, Record: inventory.SavedSomehow(frame.Span(0, 3))}
	s.nodes["buffer"].Merge(inventory.Records{Series: []inventory.SeriesRecord{saved}})
	s.hear()
	s.boots["c0"], s.boots["c1"] = 0, 0
	s.owes(15, Debt{Sites: atCorbel(SiteDebt{Frames: 1})})
	s.View = NewView(s.config, "ridgeway")
	s.owes(15, Debt{Sites: atCorbel(SiteDebt{Frames: 1})})
}
