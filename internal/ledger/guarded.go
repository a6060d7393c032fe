package ledger

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/halcyon-daq/butterfly/internal/ledger/guard"
)

// guardedNode is the raft node that etcd drives: the real one, with the guard
// looking at all that goes in and comes out.
type guardedNode struct {
	raft.Node
	ready    chan raft.Ready
	storing  chan struct{} // holds a token from a Ready until its Advance
	stopped  chan struct{}
	resetOne sync.Mutex // two resets at once would shrink the majority

	mu      sync.Mutex
	guard   *guard.Guard
	heard   time.Time // from a leader
	began   time.Time // to store the Ready in hand, if any
	probing time.Time // since when a probe of the disk has been under way, if one is
}

func newGuardedNode(inner raft.Node, g *guard.Guard) *guardedNode {
	n := &guardedNode{Node: inner, guard: g, ready: make(chan raft.Ready), storing: make(chan struct{}, 1), stopped: make(chan struct{})}
	go n.relay()
	return n
}

func (n *guardedNode) relay() {
	probes := repeats{}
	for {
		select {
		case rd := <-n.Node.Ready():
			n.storing <- struct{}{}
			n.mu.Lock()
			n.began = time.Now()
			n.guard.Observe(rd, n.began)
			n.mu.Unlock()
			rd.Messages = probes.drop(rd.Messages, time.Now())
			select {
			case n.ready <- rd:
			case <-n.stopped:
				return
			}
		case <-n.stopped:
			return
		}
	}
}

func (n *guardedNode) Ready() <-chan raft.Ready { return n.ready }

func (n *guardedNode) Advance() {
	n.mu.Lock()
	n.began = time.Time{}
	n.mu.Unlock()
	<-n.storing
	n.Node.Advance()
}

func (n *guardedNode) Stop() {
	close(n.stopped)
	n.Node.Stop()
}

func (n *guardedNode) Step(ctx context.Context, m *raftpb.Message) error {
	if !n.admit(m) {
		return nil
	}
	if guard.Forgotten(m, n.Status) {
		n.resetOne.Lock()
		defer n.resetOne.Unlock()
		for _, change := range guard.Reset(m.GetFrom()) {
			n.ApplyConfChange(change)
		}
		return nil
	}
	return n.Node.Step(ctx, m)
}

func (n *guardedNode) admit(m *raftpb.Message) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	now := time.Now()
	if !n.guard.Admit(m, now) {
		return false
	}
	if m.GetType() == raftpb.MsgHeartbeat || m.GetType() == raftpb.MsgApp {
		n.heard = now
	}
	return true
}

// answer moves up to a surveyor's fence, and reports what is durable.
func (n *guardedNode) answer(ctx context.Context, fence uint64) (report, error) {
	n.mu.Lock()
	raise := n.guard.Raise(fence)
	n.mu.Unlock()
	if raise != nil {
		if err := n.Node.Step(ctx, raise); err != nil {
			return report{}, err
		}
	}
	select {
	case n.storing <- struct{}{}:
		defer func() { <-n.storing }()
		return n.report(), nil
	case <-ctx.Done():
		return report{}, ctx.Err()
	}
}

// report may be a write ahead of the disk: it will do for anything but a guard.
func (n *guardedNode) report() report {
	n.mu.Lock()
	defer n.mu.Unlock()
	r := report{Report: n.guard.Report()}
	overdue := func(since time.Time) bool { return !since.IsZero() && time.Since(since) > leaderSilence }
	r.Stalled = overdue(n.began) || overdue(n.probing)
	if !r.Leads {
		r.Leaderless = time.Since(n.heard)
	}
	r.Serving = r.Current && !r.Stalled && (r.Leads || (r.HasLeader && time.Since(n.heard) < leaderSilence))
	return r
}

// probe tries the disk. The member reports itself stalled if that takes too long.
func (n *guardedNode) probe(dir string) error {
	since := func(t time.Time) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.probing = t
	}
	since(time.Now())
	defer since(time.Time{})
	return probeDisk(dir)
}

func (n *guardedNode) hearClusterIsNew() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.guard.HearClusterIsNew(time.Now())
}

// learn shows the guard a survey. It returns the fence for the next, and whether this member's data is of a ledger that was replaced.
func (n *guardedNode) learn(s guard.Survey, began time.Time) (fence uint64, replaced bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.guard.Learn(s, began, time.Now())
	return n.guard.Fence(), n.guard.Replaced(s)
}
