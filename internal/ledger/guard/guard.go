// Package guard keeps a raft member that may have lost its memory from breaking
// the promises that it made before.
//
// Raft assumes that a disk never forgets. Ours may come back empty or old, and
// a member cannot tell old from current, so every start is treated as a loss of memory.
// The member ignores raft's messages until it has learned two bounds from the others:
//
//   - its horizon: no vote or acknowledgement that it gave in an earlier life
//     counts in a later term than this;
//   - its floor: a log that holds every entry that such an acknowledgement has
//     helped, or may yet help, to commit.
//
// From then on it acts as if it had voted in every term up to the horizon and
// had the floor on its disk. It is current once its disk has caught up with both.
// A disk may also be from before the ledger was restored: see Founding.
// docs/ledger.md has the argument. Nothing here does I/O or reads a clock.
package guard

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// voteWindow is how long a candidate counts votes for.
	voteWindow = 1500 * time.Millisecond
	// Quiet is how long a member waits after its start before it believes a survey.
	// Every election that it voted in is over by then, even if clocks run a quarter apart.
	Quiet = 2 * time.Second
)

// A Guard stands between one life of a member and its peers' messages.
type Guard struct {
	locations []string // of every member
	started   time.Time
	place     int       // its own, in a survey
	firstTerm uint64    // of the founding that this member may begin, or zero
	newUntil  time.Time // see HearClusterIsNew
	founding  Founding

	// What raft has handed over to be stored.
	term      uint64
	termSince time.Time
	last      Position
	commit    uint64
	leader    uint64
	leads     bool

	horizon uint64 // zero until known
	fence   uint64 // zero unless a survey found no leader to ask
	floor   Position
	vouched bool // floor is known
	current bool
}

// New guards a member whose disk has the given state and last entry. The
// locations are those of all members, in the order in which surveys list them.
func New(locations []string, state *raftpb.HardState, last Position, now time.Time) *Guard {
	term := max(state.GetTerm(), last.Term) // a crash may fall between an entry and its term
	return &Guard{locations: locations, started: now, founding: FoundingOf(term), term: term, commit: state.GetCommit(), last: last}
}

// Report is this member's answer to a survey. The caller must hold it back
// until all that Observe was shown is durable.
func (g *Guard) Report() Report {
	return Report{Term: g.term, Last: g.last, Commit: g.commit, Current: g.current, HasLeader: g.leader != raft.None, Leads: g.leads}
}

// Observe must see each Ready before any of its messages is sent.
func (g *Guard) Observe(rd raft.Ready, now time.Time) {
	if rd.SoftState != nil {
		g.leader, g.leads = rd.Lead, rd.RaftState == raft.StateLeader
	}
	if term := rd.HardState.GetTerm(); term > g.term {
		g.term, g.termSince = term, now
	}
	g.commit = max(g.commit, rd.HardState.GetCommit())
	if snapshot := rd.Snapshot.GetMetadata(); snapshot.GetIndex() > 0 {
		g.last = Position{snapshot.GetTerm(), snapshot.GetIndex()}
	}
	if n := len(rd.Entries); n > 0 {
		g.last = Position{rd.Entries[n-1].GetTerm(), rd.Entries[n-1].GetIndex()}
	}
	g.checkCurrent()
}

// checkCurrent never takes it back: a leader may cut a log short of the floor
// again, but only by entries that were not committed.
func (g *Guard) checkCurrent() {
	if g.vouched && g.term >= g.horizon && !g.last.Before(g.floor) {
		g.current = true
	}
}

// Admit reports whether raft may see a peer's message. It may lower a
// heartbeat's commit index. Raft takes a refusal for a lost packet.
func (g *Guard) Admit(m *raftpb.Message, now time.Time) bool {
	term := m.GetTerm() // zero on forwarded proposals and reads
	if !g.vouched || (term != 0 && (term < g.horizon || FoundingOf(term) != g.founding)) {
		return false
	}
	switch m.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return g.mayElect(term, Position{m.GetLogTerm(), m.GetIndex()})
	case raftpb.MsgPreVoteResp: // enough of these, and raft votes for itself
		return m.GetReject() || g.mayElect(term, g.last)
	case raftpb.MsgTimeoutNow: // and so it does on this
		return g.mayElect(term+1, g.last)
	case raftpb.MsgVoteResp:
		return m.GetReject() || (term == g.term && now.Sub(g.termSince) <= voteWindow)
	case raftpb.MsgHeartbeat:
		// A heartbeat says to commit what the leader remembers us acknowledging.
		// Raft would panic if the log is shorter now, and apply the wrong entries
		// if it is different. Only a log that this leader wrote is sure to be its own.
		if g.last.Term != term || g.last.Index < m.GetCommit() {
			m.Commit = new(uint64(0))
		}
	}
	return true
}

func (g *Guard) mayElect(term uint64, log Position) bool {
	return term > g.horizon && (g.current || !log.Before(g.floor))
}

// Raise is the message that moves this member up to a surveyor's fence, or nil
// if it is there already, or of another founding. It goes straight to raft, not through Admit.
func (g *Guard) Raise(fence uint64) *raftpb.Message {
	if fence <= g.term || !g.join(fence) {
		return nil
	}
	return &raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &fence}
}

// Forgotten reports whether a message shows a leader that the sender no longer
// has an entry that it acknowledged. Raft never goes back on an acknowledgement,
// and would offer the next entry for ever. The cure is to apply Reset.
func Forgotten(m *raftpb.Message, status func() raft.Status) bool {
	if m.GetType() != raftpb.MsgAppResp || !m.GetReject() {
		return false
	}
	s := status()
	progress, leading := s.Progress[m.GetFrom()]
	return leading && m.GetTerm() == s.GetTerm() && m.GetIndex() == progress.Match
}

// Reset is two changes that, applied to the leader's raft alone and never logged,
// make it forget how far a member had got. Between them the others number one
// fewer than an odd count, whose majority is as large as before.
func Reset(member uint64) []*raftpb.ConfChange {
	return []*raftpb.ConfChange{
		{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &member},
		{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &member},
	}
}
