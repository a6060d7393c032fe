package ledger

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// repeatAfter is a congested round trip.
const repeatAfter = 400 * time.Millisecond

// repeats thins out messages that say again what has just been said. Raft sends a lagging follower the same batch of
// entries for each heartbeat that it answers, and a follower back from a cut or a pause answers hundreds at once.
// And a follower acknowledges its entries a second time when it hears that they are committed.
type repeats map[recipient]said

type recipient struct {
	member uint64
	kind   raftpb.MessageType
}

type said struct {
	term, index uint64
	sent        time.Time
}

func (r repeats) drop(messages []*raftpb.Message, now time.Time) []*raftpb.Message {
	return slices.DeleteFunc(slices.Clone(messages), func(m *raftpb.Message) bool {
		entries := m.GetType() == raftpb.MsgApp && len(m.Entries) > 0
		if acknowledgement := m.GetType() == raftpb.MsgAppResp && !m.GetReject(); !entries && !acknowledgement {
			return false
		}
		to := recipient{m.GetTo(), m.GetType()}
		if last := r[to]; last.term == m.GetTerm() && last.index == m.GetIndex() && now.Sub(last.sent) < repeatAfter {
			return true
		}
		r[to] = said{m.GetTerm(), m.GetIndex(), now}
		return false
	})
}
