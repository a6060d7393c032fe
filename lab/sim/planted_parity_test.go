package sim

import (
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/sim/lockstep"
)

// parityBugs are named by what the checker that is on trial must say. No store is harmed, so no other can notice.
var parityBugs = []plantedBug{{
	name: "lets go of", promise: 2,
	edits: []lockstep.Edit{
		{File: "internal/buffer/custody/groups.go", Old: "|| g.uses(n, s)", New: "|| !g.uses(n, s)"},
	},
}, {
	name: "drops the parity", promise: 2,
	edits: []lockstep.Edit{
		{File: "internal/keeper/catalog/cover.go", Old: "primaries == [2]bool{true, true}", New: "primaries[0]"},
		{File: "internal/store/parity.go", Old: "!s.inAnArchive(ctx, member.Key)", New: "found.Key != member.Key"},
	},
}}

func TestPlantedBugsOfParityAreCaught(t *testing.T) {
	needs(t, full, "each bug needs a build of its own: use -full")
	t.Parallel()
	for _, bug := range parityBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			planted := New(t.TempDir(), append(bug.edits, noAssertions)...)
			outcome, err := planted.Run(withParity(1, cluster.HoldByParity, 35))
			if err != nil {
				t.Fatal(err)
			}
			if v := outcome.Violation; v == nil || v.Promise != bug.promise || !strings.Contains(v.What, bug.name) {
				t.Errorf("the verdict is %v", v)
			}
		})
	}
}
