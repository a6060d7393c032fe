package sim

import "testing"

func TestChangingTheCluster(t *testing.T) {
	t.Parallel()
	played, _ := playSeeds(t, Reshaped, 60)
	var changes, removals int
	for _, o := range played {
		changes, removals = changes+o.Changes, removals+o.Removals
	}
	t.Logf("%d files were applied, of which %d removed a store", changes, removals)
	if len(played) >= 40 && (changes < 2*len(played) || removals < len(played)/4) {
		t.Error("too little happened to prove anything")
	}
}
