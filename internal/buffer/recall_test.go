package buffer

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/buffer/custody"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/storage"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// runsKnownAt has the runs 2 and 3 open by queued requests. Site b knows of a later one too.
func runsKnownAt(site string) map[uint64]inventory.RunRecord {
	queued := inventory.RunRecord{Queued: []inventory.RunRequest{{Kind: inventory.Open, Opened: 1}}}
	runs := map[uint64]inventory.RunRecord{
		1: {Opened: 1}, 2: queued, 3: {Opened: 1, Unconfirmed: true}, 4: {Opened: 1, Unconfirmed: true, Settled: true},
	}
	if site == "b" {
		runs[5] = queued
	}
	return runs
}

// withKeepers is a cluster whose keepers tell of no frames. They vouch for all stores only while heard is set.
func withKeepers(t *testing.T, heard *atomic.Bool) *cluster.Config {
	config := cluster.Defaults()
	config.Name, config.Secrets, config.Sites, config.MountCheck = "test", t.TempDir(), [2]string{"a", "b"}, false
	config.Nodes = []*cluster.Node{
		{Name: "buffer", Location: cluster.Readout, Role: cluster.Buffer, Dir: t.TempDir(), Capacity: 1 << 20},
	}
	for _, site := range config.Sites {
		listener := assert.Must(wire.Listen(t.Context(), "127.0.0.1:0"))
		config.Nodes = append(config.Nodes, &cluster.Node{Name: "store-" + site, Location: site, Role: cluster.Store},
			&cluster.Node{Name: site, Location: site, Role: cluster.Keeper, Addr: listener.Addr().String()})
		assert.Must(auth.Init(config, false))
		keeper := assert.Must(node.New(node.System, config, site, slog.New(slog.DiscardHandler)))
		protocol.Recall.Serve(keeper.Server,
			func(_ context.Context, _ wire.Peer, req protocol.RecallRequest) (page protocol.Recalled, err error) {
				if req.HeardWithin > 0 && !heard.Load() {
					err = errors.New("a store is silent")
				}
				page.Records.Runs = runsKnownAt(site)
				return page, err
			})
		go keeper.Server.Serve(t.Context(), listener)
	}
	return config
}

// Bugs 2203 and 3002.
func TestABufferIsAWitnessByTheMapThatItHasNow(t *testing.T) {
	var heard atomic.Bool
	config := withKeepers(t, &heard)
	n := assert.Must(node.New(node.System, config, "buffer", slog.New(slog.DiscardHandler)))
	defer n.Client.Close()
	b := &buffer{Node: n, custody: custody.New(n.Config.Now(), n.Self), recalled: make(chan struct{})}
	b.storage = assert.Must(storage.Open(t.Context(), n))
	defer b.storage.Disk.Close()
	awaitWitness := func() {
		t.Helper()
		heard.Store(true)
		for began := time.Now(); !b.witness().KnowsAll; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatal("the buffer does not become a witness")
			}
		}
		heard.Store(false)
	}

	withDeadKeeper := config.Under(config, cluster.Origin{Serial: 1}, n.Self)
	withDeadKeeper.Node("b").Name = "dead"
	n.Config.Set(withDeadKeeper)
	var recalling sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer recalling.Wait()
	defer stop()
	recalling.Go(func() { b.recall(ctx) })
	<-b.recalled
	n.Config.Set(config.Under(config, cluster.Origin{Serial: 2}, n.Self))
	awaitWitness()

	if n.Config.Set(config.Under(config, cluster.Origin{Serial: 3, BufferLeft: 3}, n.Self)); b.witness().KnowsAll {
		t.Error("it speaks for a buffer that has left")
	}
	awaitWitness()
}
