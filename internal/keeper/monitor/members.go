package monitor

import (
	"context"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/health"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/ledger"
)

// lateMemberWait is how long a new cluster waits for its last member, so that an ordinary start has them all.
const lateMemberWait = 10 * time.Second

// watchMembers asks every member of the ledger how it is, until ctx ends. Commits go on
// without a few members, so nothing else would tell an operator that the margin is shrinking.
func (mo *Monitor) watchMembers(ctx context.Context) {
	mo.membersMu.Lock()
	defer mo.membersMu.Unlock()
	for i, n := range mo.Config.Select("", cluster.Ledger) {
		mo.members = append(mo.members, client.LedgerMember{
			Name: n.Name, Location: n.Location, Problem: "has not answered yet",
		})
		mo.watch.Background.Go(func() { mo.watchMember(ctx, i, n) })
	}
}

// watchMember keeps the ith of members up to date.
func (mo *Monitor) watchMember(ctx context.Context, i int, n *cluster.Node) {
	served := time.Now() // when it last did, or else when it was first asked
	awaited := served    // since when a new cluster's first ledger has been
	for ok := true; ok; ok = clock.Tick(ctx, health.Every) {
		if !watch.AskFounding(mo.watch, (*catalog.Founding).IsNew) {
			awaited = time.Now()
		} else if time.Since(awaited) > lateMemberWait {
			ledger.SayClusterIsNew(ctx, mo.Client, n)
		}
		m := client.LedgerMember{Name: n.Name, Location: n.Location}
		if m.Leads, m.Problem = ledger.StateOf(ctx, mo.Client, n); m.Problem == "" {
			m.Serving, served = true, time.Now()
		} else {
			m.OutSeconds = time.Since(served).Seconds()
		}
		mo.membersMu.Lock()
		mo.members[i] = m
		mo.membersMu.Unlock()
	}
}
