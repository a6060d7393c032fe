package ledger

import (
	"math"
	"net/url"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3compactor"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/node"
)

const (
	tick = 150 * time.Millisecond
	// electionTicks also makes the shortest lease 3 s.
	electionTicks = int(timing.Election / tick)
	// leaderSilence is when a member tells its clients that they had better look elsewhere.
	leaderSilence = time.Second

	maxRequest  = 8 << 20
	maxTxnOps   = 4096
	maxAppend   = 256 << 10
	maxInflight = 4 << 20 // for each follower: 80 MB/s at a 50 ms round trip

	// catchUpEntries stay in memory. A member that is further behind gets the whole database.
	catchUpEntries = 5000
	// compactEvery keeps one to two such periods of history for watchers.
	compactEvery = time.Minute
	// walSegment is allocated twice over, ahead of use. etcd's own is 64 MB.
	walSegment = 4 << 20
)

// etcd has these settings only as package variables.
func init() {
	wal.SegmentSizeBytes = walSegment
	rafthttp.ConnReadTimeout = streamTimeout
}

func urls(addr string) types.URLs { return types.URLs{url.URL{Scheme: "https", Host: addr}} }

// etcdConfig names no certificates: every connection is made by peerTransport, with the node's own identity.
func etcdConfig(n *node.Node, log *zap.Logger) config.ServerConfig {
	peers := types.URLsMap{}
	for _, member := range n.Config.Select("", cluster.Ledger) {
		peers[member.Name] = urls(member.EtcdPeer)
	}
	return config.ServerConfig{
		Name:              n.Self.Name,
		DataDir:           dataDir(n.Self),
		Logger:            log,
		ServerFeatureGate: features.NewDefaultServerFeatureGate(n.Self.Name, log),

		PeerURLs:            urls(n.Self.EtcdPeer),
		ClientURLs:          urls(n.Self.EtcdClient),
		InitialPeerURLsMap:  peers,
		InitialClusterToken: n.Config.Name,
		// An empty disk always starts as at the first boot. etcd would ask the others
		// whether it has been here before, and give up if so; that is the guard's job.
		NewCluster:       true,
		BootstrapTimeout: time.Nanosecond,

		TickMs:        uint(tick.Milliseconds()),
		ElectionTicks: electionTicks,
		PreVote:       true,

		MaxRequestBytes:      maxRequest,
		MaxTxnOps:            maxTxnOps,
		MaxConcurrentStreams: math.MaxUint32,
		// A quota ends in an alarm that only an operator can clear. A full disk heals by itself.
		QuotaBackendBytes:       -1,
		BackendFreelistType:     bbolt.FreelistMapType,
		BackendBatchInterval:    time.Second, // it is the WAL that makes a write durable
		AutoCompactionMode:      v3compactor.ModePeriodic,
		AutoCompactionRetention: compactEvery,
		CompactionBatchLimit:    20_000, // each batch is a commit, whose checksum is then worked out anew
		SnapshotCount:           2000,   // entries are whole batches of results, and these many stay in the WAL
		SnapshotCatchUpEntries:  catchUpEntries,
		MaxSnapFiles:            2,
		MaxWALFiles:             2,

		WarningApplyDuration:        2 * time.Second,
		WarningUnaryRequestDuration: time.Minute,
	}
}
