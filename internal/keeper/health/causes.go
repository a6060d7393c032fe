package health

import (
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// One trouble often follows from another. Its verdict then keeps its headline, and gives the advice for the first.

// full reports whether a site answers, and has no store left that takes outputs. The last of their room is for frames.
func (f facts) full(site client.SiteHealth) bool {
	return !site.Silent && !slices.ContainsFunc(f.status.Nodes, func(n client.NodeStatus) bool {
		return n.Location == site.Name && n.Up && !fuller(n, 1-cluster.FrameReserve)
	})
}

func fuller(n client.NodeStatus, share float64) bool {
	return float64(n.UsedBytes) > share*float64(n.CapacityBytes)
}

// orRoomAt is the advice for a trouble that follows if any of these sites is full.
func (f facts) orRoomAt(otherwise advice, sites ...client.SiteHealth) advice {
	if slices.ContainsFunc(sites, f.full) {
		return storeFull
	}
	return otherwise
}

// orRoom is the advice for a trouble that follows if every site that answers is full.
func (f facts) orRoom(otherwise advice) advice {
	if slices.ContainsFunc(f.Sites, func(site client.SiteHealth) bool { return !site.Silent && !f.full(site) }) {
		return otherwise
	}
	return f.orRoomAt(otherwise, f.Sites...)
}

// orSilence is the advice for a trouble that follows if a machine is silent, or has a disk out of service.
func (f facts) orSilence(otherwise advice) advice {
	if slices.ContainsFunc(f.status.Nodes, func(n client.NodeStatus) bool { return !n.Up || len(n.DisksOut) > 0 }) {
		return unaccounted
	}
	return otherwise
}

// orStoppage is the advice for a backlog of frames without results.
func (f facts) orStoppage(otherwise advice) advice {
	switch {
	case f.status.Ledger != "":
		return f.forNoCommits()
	case f.anyPrompt(func(p client.Pass) bool { return p.State == client.Paused }):
		return promptStopped
	case f.anyPrompt(stalled):
		return f.orRoom(passStalled)
	case f.slots() == 0:
		return noWorkers
	}
	return f.orRoom(otherwise)
}

func (f facts) anyPrompt(is func(client.Pass) bool) bool {
	return slices.ContainsFunc(f.status.Runs, func(r client.Run) bool {
		return slices.ContainsFunc(r.Passes, func(p client.Pass) bool { return p.Name == frame.Prompt && is(p) })
	})
}

func (f facts) slots() int {
	return f.status.Workers[f.Sites[0].Name].Slots + f.status.Workers[f.Sites[1].Name].Slots
}

// orRenewal is the advice for a silent node. Starting one that is revoked would not help.
func (f facts) orRenewal(otherwise advice, name string) advice {
	if slices.Contains(f.revoked, name) {
		return nodeRevoked
	}
	return otherwise
}

// forSilent is orRenewal for the node that silence names.
func (f facts) forSilent(otherwise advice, nodes []client.NodeStatus) advice {
	return f.orRenewal(otherwise, slices.MaxFunc(nodes, bySilence).Name)
}

// forMember is the advice for a member of the ledger that does not serve.
func (f facts) forMember(m client.LedgerMember) advice {
	if m.Problem == client.AwaitsOperator {
		return ledgerLost
	}
	return f.orRenewal(memberOut, m.Name)
}

// forNoCommits is the advice for a keeper that cannot use the ledger.
func (f facts) forNoCommits() advice {
	waits := func(m client.LedgerMember) bool { return m.Problem == client.AwaitsOperator }
	if slices.ContainsFunc(f.status.LedgerMembers, waits) {
		return ledgerLost
	}
	return noCommits
}
