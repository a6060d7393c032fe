package keeper

import (
	"context"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/health"
	"github.com/halcyon-daq/butterfly/internal/ledger"
)

// lateMemberWait is how long a new cluster waits for its last member, so that an ordinary start has them all.
const lateMemberWait = 10 * time.Second

// watchMembers asks every member of the ledger how it is, until ctx ends. Commits go on
// without a few members, so nothing else would tell an operator that the margin is shrinking.
func (k *keeper) watchMembers(ctx context.Context) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for i, n := range k.Config.Select("", cluster.Ledger) {
		k.members = append(k.members, client.LedgerMember{Name: n.Name, Location: n.Location, Problem: "has not answered yet"})
		k.tasks.Go(func() { k.watchMember(ctx, i, n) })
	}
}

// watchMember keeps the ith of members up to date.
func (k *keeper) watchMember(ctx context.Context, i int, n *cluster.Node) {
	served := time.Now() // when it last did, or else when it was first asked
	awaited := served    // since when a new cluster's first ledger has been
	for ok := true; ok; ok = clock.Sleep(ctx, health.Every) {
		if !k.awaitsFirstLedger() {
			awaited = time.Now()
		} else if time.Since(awaited) > lateMemberWait {
			ledger.SayClusterIsNew(ctx, k.Client, n)
		}
		m := client.LedgerMember{Name: n.Name, Location: n.Location}
		if m.Leads, m.Problem = ledger.StateOf(ctx, k.Client, n); m.Problem == "" {
			m.Serving, served = true, time.Now()
		} else {
			m.OutSeconds = time.Since(served).Seconds()
		}
		k.mu.Lock()
		k.members[i] = m
		k.mu.Unlock()
	}
}
