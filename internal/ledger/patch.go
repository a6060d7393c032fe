package ledger

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"time"

	"github.com/xiang90/probing"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	etcdstorage "go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/ledger/guard"
	"github.com/halcyon-daq/butterfly/internal/node"
)

// patchEtcd gives a server that has not started a guarded raft node, our own
// connections to its peers, a checksum on each commit, and checksums on its revisions.
//
// etcd has no hook between its transport and raft, so this function, and no other,
// reaches into unexported fields. A version that moves them fails every test that
// starts a member. The raft node is replaced, not wrapped, because the transport
// is already running: whatever the first one heard dies with it, unanswered and unstored.
func patchEtcd(n *node.Node, server *etcdserver.EtcdServer) (*guardedNode, error) {
	slot := field[raft.Node](server, "r", "Node")
	storage := storageOf(server)
	transport := *field[rafthttp.Transporter](server, "r", "transport")
	members := server.Cluster().(*membership.RaftCluster)

	hook := field[cindex.ConsistentIndexer](*field[*etcdstorage.BackendHooks](server, "beHooks"), "indexer")
	tx := server.Backend().BatchTx()
	tx.LockOutsideApply() // a commit takes this lock on its way to the hook
	*hook = checksumHook{*hook}
	tx.Unlock()
	tx.Commit()

	keys := checkedKeys{server.KV(), server.Logger()}
	if err := keys.Restore(server.Backend()); err != nil {
		return nil, err
	}
	*field[mvcc.WatchableKV](server, "kv") = keys

	state, last, err := stored(storage)
	if err != nil {
		return nil, err
	}
	inner, err := startRaft(server, storage, state, members.Members())
	if err != nil {
		return nil, err
	}
	var locations []string
	for _, member := range n.Config.Select("", cluster.Ledger) {
		locations = append(locations, member.Location)
	}
	g := guard.New(locations, state, last, time.Now())
	g.MayFound(slices.Index(n.Config.Select("", cluster.Ledger), n.Self), rand.Uint32())
	guarded := newGuardedNode(inner, g)

	(*slot).Stop()
	members.Lock() // a message takes this lock on its way to the slot
	*slot = guarded
	members.Unlock()

	peers := slices.DeleteFunc(members.Members(), func(m *membership.Member) bool { return m.ID == server.MemberID() })
	for _, peer := range peers {
		transport.RemovePeer(peer.ID)
	}
	*field[http.RoundTripper](transport, "streamRt") = peerTransport(n, true)
	*field[http.RoundTripper](transport, "pipelineRt") = peerTransport(n, false)
	*field[http.RoundTripper](server, "peerRt") = peerTransport(n, false)
	for _, peer := range peers {
		transport.AddPeer(peer.ID, peer.PeerURLs)
	}
	// The probers cost two more connections to each peer, for the sake of etcd's warnings.
	for _, name := range []string{"streamProber", "pipelineProber"} {
		(*field[probing.Prober](transport, name)).RemoveAll()
	}
	return guarded, nil
}

func field[T any](pointer any, path ...string) *T {
	v := reflect.ValueOf(pointer).Elem()
	for _, name := range path {
		v = v.FieldByName(name)
	}
	return reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Interface().(*T)
}

func stored(storage *raft.MemoryStorage) (state *raftpb.HardState, last guard.Position, err error) {
	if state, _, err = storage.InitialState(); err != nil {
		return nil, last, err
	}
	first, _ := storage.FirstIndex() // only Term can fail
	end, _ := storage.LastIndex()
	for index := first - 1; index <= end; index++ {
		term, err := storage.Term(index)
		if err != nil {
			return nil, last, err
		}
		// The log's checksums leave out a record's type. A vote that is read as an
		// entry has a member's ID for a term, or none, and could win any election.
		if term < last.Term || guard.FoundingOf(term).Conflicts(guard.FoundingOf(max(last.Term, state.GetTerm()))) {
			return nil, last, damaged(fmt.Errorf("entry %d has term %d, after %d", index, term, last.Term))
		}
		last = guard.Position{Index: index, Term: term}
	}
	return state, last, nil
}

func storageOf(server *etcdserver.EtcdServer) *raft.MemoryStorage {
	return *field[*raft.MemoryStorage](server, "r", "raftStorage")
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
		return nil, damaged(fmt.Errorf("the log ends within the list of members, at entry %d", state.GetCommit()))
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
