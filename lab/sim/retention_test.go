package sim

import "testing"

func TestRetention(t *testing.T) {
	t.Parallel()
	played, _ := playSeeds(t, Retained, 40)
	var evicted, spoiled int
	for _, o := range played {
		evicted, spoiled = evicted+o.Evicted, spoiled+o.Spoiled
	}
	t.Logf("%d copies were evicted during the faults, and the archives spoiled %d files", evicted, spoiled)
	if len(played) >= 40 && (evicted < 3*len(played) || spoiled < len(played)/2) {
		t.Error("too little happened to prove anything")
	}
}
