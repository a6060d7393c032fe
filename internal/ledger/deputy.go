package ledger

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// Raft's members each wait for an Election before they stand, since none can tell a dead leader from its own bad link.
// Asking the others tells that sooner. If nothing comes of it, raft's own election follows.

// rollCall is how long a leader that was missed has to answer a survey.
const rollCall = 250 * time.Millisecond

// deputize has the member stand for election as soon as a majority is found to have lost the leader.
func (m *member) deputize(ctx context.Context, e *running) error {
	for pause := tick; clock.Sleep(ctx, pause); {
		own := e.raft.report()
		if pause = timing.LeaderMissed - own.Leaderless; pause > 0 {
			continue
		}
		if pause = tick; !own.Current || !own.HasLeader || own.Leaderless > timing.Election {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, rollCall)
		reports := survey(asking, m.node.Client, m.members, question{}, func(report) bool { return false })
		cancel()
		if reports[m.self] = new(e.raft.report()); chooseDeputy(m.members, reports) == m.self {
			m.node.Log.Info("standing for election, since most members have lost the leader")
			id := uint64(e.server.MemberID())
			stand := &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: &id, Term: &reports[m.self].Term}
			_ = e.raft.Step(ctx, stand) // it fails only if the member is stopping
			pause = timing.Election
		}
	}
	return nil
}

// chooseDeputy picks the member that is to stand: one that a majority would vote for, at the readout if that can be.
// It picks nobody while any member hears a leader.
func chooseDeputy(members []*cluster.Node, reports []*report) int {
	if slices.ContainsFunc(reports, func(r *report) bool { return r != nil && r.Leaderless < timing.LeaderMissed/2 }) {
		return nobody
	}
	deputy := nobody
	for i, r := range reports {
		if r == nil || !r.Current || r.Stalled || votesFor(r, reports) <= len(members)/2 {
			continue
		}
		if members[i].Location == cluster.Readout {
			return i
		}
		if deputy == nobody {
			deputy = i
		}
	}
	return deputy
}

func votesFor(candidate *report, reports []*report) (votes int) {
	for _, r := range reports {
		if r != nil && r.Current && r.Term == candidate.Term && !candidate.Last.Before(r.Last) {
			votes++
		}
	}
	return votes
}
