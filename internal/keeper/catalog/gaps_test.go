package catalog

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

func scatteredLosses(gaps uint32) *Summary {
	s := &Summary{Known: 2 * gaps}
	for n := range gaps {
		s.Saved, s.Lost = append(s.Saved, frame.Span(2*n, 2*n+1)...), append(s.Lost, frame.Span(2*n+1, 2*n+2)...)
		s.records = append(s.records, inventory.Losses(s.Lost[n:], inventory.Throttled, time.UnixMilli(int64(n)))...)
	}
	s.losses = map[inventory.Reason]frame.Set{inventory.Throttled: s.Lost}
	return s
}

// Bug 5021. Each record used to cost a copy of all the gaps.
func TestScatteredLossesAreExplainedInOneStep(t *testing.T) {
	const gaps = 5000
	s := scatteredLosses(gaps)
	var unsaved []client.Gap
	if copies := testing.AllocsPerRun(1, func() { unsaved = s.Catalog("s000").Unsaved }); copies > gaps/10 {
		t.Errorf("%d gaps took %.0f allocations", gaps, copies)
	}
	if len(unsaved) != gaps {
		t.Fatalf("%d gaps are listed", len(unsaved))
	}
	for n, gap := range unsaved {
		if gap.From != uint32(2*n+1) || gap.To != gap.From+1 || gap.State != client.Lost ||
			gap.LostAt.UnixMilli() != int64(n) {
			t.Fatalf("gap %d is %+v", n, gap)
		}
	}
}
