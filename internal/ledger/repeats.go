package ledger

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// repeatAfter is a congested round trip.
const repeatAfter = 400 * time.Millisecond

// repeats thins out a leader's probes. Raft sends a lagging follower the same
// batch of entries again for each heartbeat that it answers, and a follower back
// from a cut or a pause answers hundreds at once.
type repeats map[uint64]probe // the last, by follower

type probe struct {
	term, index uint64
	sent        time.Time
}

func (r repeats) drop(messages []*raftpb.Message, now time.Time) []*raftpb.Message {
	return slices.DeleteFunc(slices.Clone(messages), func(m *raftpb.Message) bool {
		if m.GetType() != raftpb.MsgApp || len(m.Entries) == 0 {
			return false
		}
		last := r[m.GetTo()]
		if last.term == m.GetTerm() && last.index == m.GetIndex() && now.Sub(last.sent) < repeatAfter {
			return true
		}
		r[m.GetTo()] = probe{m.GetTerm(), m.GetIndex(), now}
		return false
	})
}
