package ledger

import (
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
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

	mu    sync.Mutex
	guard *guard.Guard
	heard time.Time // from a leader
}

// guardRaft gives a server that has not started a guarded raft node.
//
// etcd has no hook between its transport and raft, so this reaches into two
// unexported fields; a version that moves them fails every test of the package.
// The node is replaced, not wrapped, because the transport is already running:
// whatever the first node heard dies with it, unanswered and unstored.
func guardRaft(server *etcdserver.EtcdServer, locations []string) (*guardedNode, error) {
	slot := raftField[raft.Node](server, "Node")
	storage := *raftField[*raft.MemoryStorage](server, "raftStorage")
	state, _, err := storage.InitialState()
	if err != nil {
		return nil, err
	}
	var last guard.Position
	if last.Index, err = storage.LastIndex(); err != nil {
		return nil, err
	}
	if last.Term, err = storage.Term(last.Index); err != nil {
		return nil, err
	}
	members := server.Cluster().(*membership.RaftCluster)
	inner, err := startRaft(server, storage, state, members.Members())
	if err != nil {
		return nil, err
	}
	n := &guardedNode{
		Node:    inner,
		ready:   make(chan raft.Ready),
		storing: make(chan struct{}, 1),
		stopped: make(chan struct{}),
		guard:   guard.New(locations, state.GetTerm(), last, time.Now()),
	}
	first := *slot
	members.Lock() // the transport takes this lock on its way to the slot
	*slot = n
	members.Unlock()
	first.Stop()
	go n.relay()
	return n, nil
}

func raftField[T any](server *etcdserver.EtcdServer, name string) *T {
	field := reflect.ValueOf(server).Elem().FieldByName("r").FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}

// startRaft does what etcd's bootstrap does. A blank member writes the same first
// entries that all did at the very beginning, so it needs no change of membership.
func startRaft(server *etcdserver.EtcdServer, storage *raft.MemoryStorage, state *raftpb.HardState, members []*membership.Member) (raft.Node, error) {
	config := &raft.Config{
		ID:               uint64(server.MemberID()),
		Storage:          storage,
		HeartbeatTick:    1,
		ElectionTick:     electionTicks,
		CheckQuorum:      true,
		PreVote:          true, // the guard stops a campaign by dropping its pre-votes
		MaxSizePerMsg:    maxAppend,
		MaxInflightMsgs:  512,
		MaxInflightBytes: maxInflight,
		Logger:           etcdserver.NewRaftLoggerZap(server.Logger().Named("raft")),
	}
	count := len(server.Cfg.InitialPeerURLsMap)
	if state.GetCommit() >= uint64(count) {
		return raft.RestartNode(config), nil
	}
	if last, _ := storage.LastIndex(); last > 0 || len(members) != count {
		return nil, fmt.Errorf("the log ends within the list of members, at entry %d", state.GetCommit())
	}
	var peers []raft.Peer
	for _, m := range members {
		description, err := json.Marshal(m)
		if err != nil {
			return nil, err
		}
		peers = append(peers, raft.Peer{ID: uint64(m.ID), Context: description})
	}
	return raft.StartNode(config, peers), nil
}

func (n *guardedNode) relay() {
	probes := repeats{}
	for {
		select {
		case rd := <-n.Node.Ready():
			n.storing <- struct{}{}
			n.mu.Lock()
			n.guard.Observe(rd, time.Now())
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

// answer moves up to a surveyor's fence, and reports what is durable. A member
// whose disk hangs gives no answer, which is how its clients learn to leave it.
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

// report may be a write ahead of the disk: it is for this process's own use.
func (n *guardedNode) report() report {
	n.mu.Lock()
	defer n.mu.Unlock()
	r := report{Report: n.guard.Report()}
	r.Serving = r.Current && (r.Leads || (r.HasLeader && time.Since(n.heard) < leaderSilence))
	return r
}

// learn shows the guard a survey, and returns the fence for the next.
func (n *guardedNode) learn(s guard.Survey, began time.Time) (fence uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.guard.Learn(s, began, time.Now())
	return n.guard.Fence()
}
