package lab

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
)

// setLedgerBack gives every ledger member an old disk, which is more than the ledger survives, so it must come last.
// Keepers must then commit nothing and change no result, even after a restart, while frames are saved as ever.
func setLedgerBack(s *stage, _, _ string) {
	const check = "ledger-backwards"
	members := s.all("ledger")
	s.snapshot(members)
	shown := s.awaitResults(check, "prompt", s.send(check, 1000))
	s.wait(3) // a keeper notes what it has seen once a second
	s.hold(0, s.rollBack(members))
	s.eventually(check, "the old ledger serves", func() bool {
		return !slices.ContainsFunc(members, func(n *node) bool { return !s.Client.Get(s.ctx, n.URL()+"/readyz").OK() })
	})
	s.awaitSaved(check, s.send(check, 1000))
	for _, keeper := range s.Client.Keepers() {
		s.eventually(check, keeper+" says that the ledger has gone backwards", func() bool {
			return strings.Contains(string(s.Client.Get(s.ctx, keeper+"/metrics").Body), "\nbutterfly_results_ledger_backwards 1")
		})
	}
	s.hold(0, s.cutPower([]*node{s.at(ridgeway, "keeper")[0], s.at(corbel, "keeper")[0]}))
	for from := time.Now(); time.Since(from) < 20*time.Second && api.Sleep(s.ctx, time.Second); {
		for _, n := range s.all("keeper") {
			results := s.results(n.URL(), "prompt")
			s.require(check, results == nil || maps.Equal(results, shown), "%s gives no results, or the %d that were shown: %v", n.Name, len(shown), results)
		}
	}
}
