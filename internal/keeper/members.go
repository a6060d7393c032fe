package keeper

import (
	"context"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/health"
	"github.com/halcyon-daq/butterfly/internal/ledger"
)

// memberStates is how each member of the ledger was when last asked. Commits go on
// without a few members, so nothing else would tell an operator that the margin is shrinking.
type memberStates struct {
	mu     sync.Mutex
	states map[*cluster.Node]memberState
}

type memberState struct {
	ledger.State
	served time.Time // when it last did, or else when it was first asked
}

// watchMembers asks every member of the ledger how it is, until ctx ends.
func (k *keeper) watchMembers(ctx context.Context) {

	for _, member := range k.Config.Select("", cluster.Ledger) {
		k.tasks.Go(func() { k.watchMember(ctx, member) })
	}
}

func (k *keeper) watchMember(ctx context.Context, member *cluster.Node) {
	s := memberState{served: time.Now()}
	for ok := true; ok; ok = clock.Sleep(ctx, health.Every) {
		s.State = ledger.StateOf(ctx, k.Client, member)
		if s.Problem == "" {
			s.served = time.Now()
		}
		k.members.mu.Lock()
		k.members.states[member] = s
		k.members.mu.Unlock()
	}
}

func (k *keeper) ledgerMembers() (members []client.LedgerMember) {
	k.members.mu.Lock()
	defer k.members.mu.Unlock()
	for _, n := range k.Config.Select("", cluster.Ledger) {
		s, asked := k.members.states[n]
		m := client.LedgerMember{Name: n.Name, Location: n.Location, Leads: s.Leads, Problem: s.Problem}
		switch {
		case !asked:
			m.Problem = "has not answered yet"
		case s.Problem != "":
			m.OutSeconds = time.Since(s.served).Seconds()
		default:
			m.Serving = true
		}
		members = append(members, m)
	}
	return members
}
