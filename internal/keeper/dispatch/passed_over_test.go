package dispatch

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 3061. The other site works through its own frames, but lacks one of them.
func TestAFrameThatItsFirstChoiceLeavesIsNotPassedOverForGood(t *testing.T) {
	const lacked = 1
	table, s := &Table{}, &series{wanted: frame.Span(0, 1000)}
	p := &pass{backlog: []*series{s}}
	for n := uint32(lacked + 2); n < 1000; n += 2 {
		s.wanted = s.wanted.Without(n)
	}
	for turn := range 6 {
		chosen := table.choose(p, 1, 0)[0].n
		if s.wanted = s.wanted.Without(chosen); chosen == lacked && turn < 2 {
			t.Error("the other site was given no time")
		}
	}
	if s.wanted.Has(lacked) {
		t.Error("six later frames have gone before it")
	}
}
