package guard

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// These are the races that random faults are too blunt to find. In both, member 0
// forgets a promise that has not yet been counted. The world panics on a violation.

func settled(t *testing.T, leader int) *world {
	w := newWorld(1, 3, true)
	w.run(40)
	w.campaign(w.members[leader])
	w.run(20)
	if !w.members[leader].guard.Report().Leads {
		t.Fatal("no leader to begin with")
	}
	return w
}

func (w *world) run(ticks int) {
	for range ticks {
		w.tick()
	}
}

func (w *world) some(ids ...int) (members []*member) {
	for _, id := range ids {
		members = append(members, w.members[id])
	}
	return members
}

// between changes the links between two groups, both ways.
func (w *world) between(a, b []*member, f func(*link)) {
	w.eachLink(a, b, f)
	w.eachLink(b, a, f)
}

func cut(l *link) { l.cut, l.queue = true, nil }

// wipe brings a member back blank, and gives it time to become current if it can.
func (w *world) wipe(m *member) {
	w.forget(m)
	w.start(m)
	for i := 0; i < 50 && !m.guard.Report().Current; i++ {
		w.tick()
	}
}

func TestForgottenAcknowledgement(t *testing.T) {
	w := settled(t, 3)
	site, rest := w.some(3, 4, 5), w.some(1, 2, 6, 7, 8)
	w.between(site, rest, hold)
	w.run(10) // the leader has four acknowledgements, with member 0's

	w.between(site, w.some(0), cut)
	w.wipe(w.members[0]) // none of the five witnesses has those entries

	w.between(site, w.some(1), mend)
	w.run(10) // and now it has five

	w.between(w.some(1), w.members, cut)
	w.campaign(w.members[6]) // with member 0, a majority without them
	w.run(20)
	if !w.recovers() {
		t.Fatal("no recovery")
	}
}

func TestForgottenVote(t *testing.T) {
	w := settled(t, 8)
	site, rest := w.some(3, 4, 5), w.some(1, 2, 6, 7, 8)
	w.between(site, w.some(2, 6, 7, 8), cut)
	w.between(site, w.some(1), hold)
	w.between(w.some(0, 1), rest, cut) // so that their logs are no better than the candidate's
	candidate := w.members[3]
	must(candidate.raft.Step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()}))
	w.drain(candidate)
	w.run(2) // the candidate has four votes, with member 0's

	w.between(site, w.some(0), cut)
	w.between(w.some(0), rest, mend)
	w.wipe(w.members[0]) // none of the five witnesses knows of the election
	w.run(3)             // the old leader commits with member 0

	w.between(site, w.some(1), mend)
	w.run(2) // the fifth vote
	w.between(site, w.some(0), mend)
	w.run(10)
	if !w.recovers() {
		t.Fatal("no recovery")
	}
}

// putBack gives members the disks that they had when the ledger was restored.
func (w *world) putBack(members []*member) {
	for _, m := range members {
		m.life, m.disk = nil, m.past[0]
		w.start(m)
	}
}

func TestDisksFromBeforeARestoreHaveNoVote(t *testing.T) {
	for seed := range uint64(8) { // either founding may have the higher terms
		for _, old := range [][]int{{0}, {8}, {0, 1, 2}, {6, 7, 8}} {
			w := restored(t, seed, 3)
			w.putBack(w.some(old...))
			if seed%2 == 0 { // and all the others lose power
				for _, m := range w.members {
					m.life = nil
					w.start(m)
				}
			}
			w.run(40)
			w.campaign(w.members[old[0]])
			if !w.recovers() {
				t.Fatalf("seed %d: no recovery after members %v came back with old disks", seed, old)
			}
		}
	}
}

func TestMostDisksFromBeforeARestoreDoNotOutvoteAMemberThatKnowsBetter(t *testing.T) {
	w := restored(t, 1, 3)
	w.putBack(w.members[1:])
	w.run(100)
	for _, m := range w.members[1:] {
		if m.guard.Report().Current || len(m.disk.entries) == 0 {
			t.Fatalf("member %d did not wait for an operator, with its data in place", m.id)
		}
	}
}

// Bug 513, and why it stays. Corbel goes dark and two of the readout's members restart. In a second world those two
// first commit with Corbel, and come back with the disks that they had before. The six that run have the same disks in both.
func TestTwoRestartsBesideADarkSiteLookLikeLostCommits(t *testing.T) {
	play := func(commit bool) (w *world, before int) {
		w = settled(t, 3)
		two, corbel, rest := w.some(0, 1), w.some(6, 7, 8), w.some(2, 3, 4, 5)
		w.between(slices.Concat(two, corbel), rest, cut)
		w.members[3].raft.TransferLeader(9) // so that it takes no more proposals, which would differ by chance
		disks := []disk{two[0].disk, two[1].disk}
		before = len(w.committed)
		if commit {
			w.campaign(corbel[0])
		}
		w.run(30)
		w.between(corbel, w.members, cut)
		w.between(two, rest, mend)
		for i, m := range two {
			m.life, m.disk = nil, disks[i]
			w.start(m)
		}
		return w, before
	}
	harmless, _ := play(false)
	lossy, before := play(true)
	if len(lossy.committed) <= before {
		t.Fatal("the second world committed nothing")
	}
	newest := lossy.committed[len(lossy.committed)-1].GetTerm()
	for i, m := range lossy.members[:6] {
		if a, b := harmless.members[i].guard.Report(), m.guard.Report(); a != b || b.Term >= newest {
			t.Fatalf("member %d can tell the worlds apart: %+v and %+v", i, a, b)
		}
	}
	for i := range 6 { // the world panics if they go on
		lossy.campaign(lossy.members[i])
		lossy.run(20)
	}
	if !lossy.recovers() {
		t.Fatal("no recovery once Corbel is back")
	}
}
