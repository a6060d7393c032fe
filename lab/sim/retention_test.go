package sim

import (
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/lab/sim/lockstep"
)

func TestRetention(t *testing.T) {
	t.Parallel()
	played, _ := playSeeds(t, Retained, 40)
	var evicted, spoiled, lost, outputs int
	for _, o := range played {
		evicted, spoiled, lost = evicted+o.Evicted, spoiled+o.Spoiled, lost+o.BundlesLost
		outputs += o.OutputsArchived
	}
	t.Logf("%d copies were evicted during the faults; archives spoiled %d files, and lost %d", evicted, spoiled, lost)
	t.Logf("outputs were looked for in the archives %d times", outputs)
	if len(played) >= 40 && (evicted < 3*len(played) || spoiled < len(played)/2 || min(lost, outputs) == 0) {
		t.Error("too little happened to prove anything")
	}
}

func TestAnEvictionWithoutProofIsCaught(t *testing.T) {
	needs(t, full, "the bug needs a build of its own: use -full")
	t.Parallel()
	skipsProof := lockstep.Edit{File: "internal/keeper/archiving/proof.go", Old: "!read && d.read(p, st)", New: "false"}
	planted := New(t.TempDir(), skipsProof)
	for seed := range uint64(30) {
		outcome, err := planted.Run(Retained(seed))
		if err != nil {
			t.Fatal(err)
		}
		if v := outcome.Violation; v != nil && strings.Contains(v.What, "its site's archive lacks") {
			t.Logf("seed %d: %v", seed, v)
			return
		}
	}
	t.Error("no schedule showed it")
}
