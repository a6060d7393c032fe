package guard

import (
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

var (
	start = time.Unix(0, 0)
	later = start.Add(Quiet)

	inTerm5 = &raftpb.HardState{Term: new(uint64(5))}
)

// drawn reads a survey in term 5, a word a location and a letter a member:
// Leading, Current, Following a leader, restarted, blank, or - for silent.
// A member that is electing has the first leader's first entry, and has committed nothing.
func drawn(picture string) (locations []string, s Survey) {
	kinds := map[rune]Report{
		'L': {Term: 5, Last: Position{5, 50}, Commit: 40, Current: true, HasLeader: true, Leads: true},
		'F': {Term: 5, Last: Position{5, 40}, Commit: 40, Current: true, HasLeader: true},
		'C': {Term: 5, Last: Position{5, 40}, Commit: 40, Current: true},
		'r': {Term: 5, Last: Position{5, 30}, Commit: 30},
		'e': {Term: 3, Last: Position{3, 10}, Commit: 9},
		'b': {Term: 1, Last: Position{1, 9}, Commit: 9},
	}
	for i, word := range strings.Fields(picture) {
		for _, letter := range word {
			locations, s = append(locations, string(rune('a'+i))), append(s, nil)
			if r, ok := kinds[letter]; ok {
				s[len(s)-1] = &r
			}
		}
	}
	return locations, s
}

func TestWhoMustAnswer(t *testing.T) {
	for picture, want := range map[string]bool{
		"bbb bbb bbb": true,  // first boot
		"bbb bbb bb-": false, // or is it?
		"rrr rrr rrr": true,  // cold start
		"rrr rrr rr-": true,
		"rrr rr- rr-": false,
		"rrr rrr bbb": true,  // with a site wiped
		"rrr rrr ---": false, // with a site dark, which may have the last commits
		"rCC CCC ---": true,  // a dark site and a restart
		"rCC rCC ---": true,
		"rrC CCC ---": false,
		"rrr CCC CC-": true,  // a location restarts
		"CCC rrr rrr": true,  // two do
		"bbb CCC ---": false, // amnesia
		"rrr CCC ---": false, // the same, with old disks
		"r C C":       true,
		"r r r":       true,
		"r C -":       false,
		"bbb bbb rrr": false, // two locations have lost their disks, and the third may have been dark
		"bbb bbb CCC": false,
		"bbb bbr rrr": false,
		"bbb brr rrr": true,
		"b b r":       false,
		"ebb bbb bbb": true, // the power failed during the first boot
	} {
		locations, s := drawn(picture)
		if got := New(locations, inTerm5, Position{5, 30}, start).enough(s); got != want {
			t.Errorf("%s: enough = %v, want %v", picture, got, want)
		}
	}
}

func guarding(picture string) (*Guard, Survey) {
	locations, s := drawn(picture)
	return New(locations, inTerm5, Position{5, 30}, start), s
}

func message(kind raftpb.MessageType, term uint64, log Position) *raftpb.Message {
	return &raftpb.Message{Type: &kind, Term: &term, LogTerm: &log.Term, Index: &log.Index}
}

func TestOnlyLateAndBriefSurveysCount(t *testing.T) {
	g, s := guarding("r L F")
	g.Learn(s, later.Add(-1), later)
	g.Learn(s, later, later.Add(Quiet))
	if g.Admit(message(raftpb.MsgApp, 5, Position{}), later) {
		t.Fatal("the member hears its peers")
	}
}

func TestVotesAsIfItHadTheFloor(t *testing.T) {
	g, s := guarding("r L F")
	g.Learn(s, later, later)
	for _, c := range []struct {
		why  string
		m    *raftpb.Message
		want bool
	}{
		{"the leader", message(raftpb.MsgApp, 5, Position{}), true},
		{"a leader that it may have voted out", message(raftpb.MsgApp, 4, Position{}), false},
		{"a candidate with the floor", message(raftpb.MsgVote, 6, Position{5, 50}), true},
		{"a candidate without", message(raftpb.MsgVote, 6, Position{5, 49}), false},
		{"a term in which it may have voted", message(raftpb.MsgVote, 5, Position{5, 50}), false},
		{"support for its own campaign", message(raftpb.MsgPreVoteResp, 6, Position{}), false},
		{"an order to campaign", message(raftpb.MsgTimeoutNow, 5, Position{}), false},
	} {
		if got := g.Admit(c.m, later); got != c.want {
			t.Errorf("%s: admitted = %v, want %v", c.why, got, c.want)
		}
	}
}

func TestAnUnheardLeaderIsFencedOut(t *testing.T) {
	g, s := guarding("rFF FFF ---")
	if g.Learn(s, later, later); g.vouched || g.Fence() != 0 {
		t.Fatal("a leader that others still follow must be waited for, not deposed")
	}
	_, s = drawn("rCC CCC ---")
	if g.Learn(s, later, later); g.vouched || g.Fence() != 6 {
		t.Fatalf("vouched = %v, fence = %d: the witnesses could still help a leader of term 5", g.vouched, g.Fence())
	}
	for _, r := range s[:6] {
		r.Term = 6
	}
	if g.Learn(s, later, later); !g.vouched || g.floor != (Position{5, 40}) {
		t.Fatalf("vouched = %v, floor = %v", g.vouched, g.floor)
	}
}

func TestLateVotesAreNotCounted(t *testing.T) {
	g, s := guarding("r L F")
	g.Learn(s, later, later)
	g.Observe(raft.Ready{HardState: &raftpb.HardState{Term: new(uint64(6))}}, later)
	vote := message(raftpb.MsgVoteResp, 6, Position{})
	if !g.Admit(vote, later.Add(voteWindow)) || g.Admit(vote, later.Add(voteWindow+1)) {
		t.Fatal("the window for votes is wrong")
	}
}

func TestCurrentNeedsBothTermAndLog(t *testing.T) {
	locations, s := drawn("r L F")
	s[1].Term = 7 // elected, and yet to write in its term
	g := New(locations, inTerm5, Position{5, 50}, start)
	if g.Learn(s, later, later); g.Report().Current {
		t.Fatal("current, though its disk would not remember term 7")
	}
	if g.Observe(raft.Ready{HardState: &raftpb.HardState{Term: new(uint64(7))}}, later); !g.Report().Current {
		t.Fatal("not current")
	}
}
