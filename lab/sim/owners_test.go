package sim

import "testing"

func TestQuotasAndDiscards(t *testing.T) {
	t.Parallel()
	played, _ := playSeeds(t, Owned, 6)
	var discards, stalls int
	for _, o := range played {
		discards, stalls = discards+o.Discards, stalls+o.QuotaStalls
	}
	t.Logf("%d passes were discarded, and a quota was seen to hold one %d times", discards, stalls)
	if len(played) >= sample && min(discards, stalls) == 0 {
		t.Error("too little happened to prove anything")
	}
}
