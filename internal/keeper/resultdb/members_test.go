package resultdb_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/lab/localtest"
	"github.com/halcyon-daq/butterfly/lab/resultstest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// TestMembersFailUnderLoad has a keeper of each site race for every frame, while
// each real member in turn is paused and then killed. A site's member is the one
// that its keeper uses. The readout's goes twice: by the end the lead has moved there.
func TestMembersFailUnderLoad(t *testing.T) {
	t.Parallel()
	shape := local.DefaultShape()
	shape.Ledgers = 1
	c, err := local.Prepare(t.TempDir(), shape, localtest.Binary(t))
	check(t, err)
	t.Cleanup(c.Stop)
	members := c.Config.Select("", cluster.Ledger)
	for _, m := range members {
		check(t, c.StartNode(m.Name))
	}
	archive := new(resultstest.Archive)
	keepers := []*resultDB{realKeeper(t, c, c.Config.Sites[0], archive), realKeeper(t, c, c.Config.Sites[1], archive)}

	var next atomic.Uint32
	var winners sync.Map
	racing, enough := context.WithCancel(t.Context())
	var racers sync.WaitGroup
	defer func() { enough(); racers.Wait() }()
	for range 50 {
		racers.Go(func() {
			for racing.Err() == nil {
				race(t, keepers, next.Add(1)-1, &winners)
			}
		})
	}
	carriesOn := func(fault string) {
		start, goal := time.Now(), int(next.Load())+100
		eventually(t, "commits go on after "+fault, func() bool { return min(keepers[0].done().Len(), keepers[1].done().Len()) > goal })
		t.Logf("%s: commits go on after %.1f s", fault, time.Since(start).Seconds())
	}
	for _, m := range append(members, members[0]) {
		check(t, c.WaitReady(t.Context(), members[0].Name, members[1].Name, members[2].Name))
		check(t, c.Signal(m.Name, syscall.SIGSTOP))
		carriesOn("pausing " + m.Name)
		check(t, c.Signal(m.Name, syscall.SIGCONT))
		check(t, c.WaitReady(t.Context(), members[0].Name, members[1].Name, members[2].Name))
		check(t, c.Kill(m.Name))
		carriesOn("killing " + m.Name)
		check(t, c.StartNode(m.Name))
	}
	enough()
	racers.Wait()

	listed, _ := keepers[0].list(t, "")
	if other, _ := keepers[1].list(t, ""); !slices.Equal(listed, other) || len(listed) != int(next.Load()) {
		t.Fatalf("the keepers list %d and %d results, or other ones, for %d frames", len(listed), len(other), next.Load())
	}
	for _, r := range listed {
		if told, _ := winners.Load(r.Key.N); told != offered(r) {
			t.Fatalf("%+v is listed, and %+v was told that it won", r, told)
		}
	}
}

func race(t *testing.T, keepers []*resultDB, n uint32, winners *sync.Map) {
	var attempts sync.WaitGroup
	for i, k := range keepers {
		attempts.Go(func() {
			if r := attempt(n, fmt.Sprint("keeper-", i)); k.commit(t, r) {
				if _, twice := winners.LoadOrStore(n, r); twice {
					t.Errorf("frame %d was won twice", n)
				}
			}
		})
	}
	attempts.Wait()
}

func realKeeper(t *testing.T, c *local.Cluster, site string, archive results.Archive) *resultDB {
	n, err := node.New(node.System, c.Config, c.Config.Select(site, cluster.Keeper)[0].Name, slog.New(slog.DiscardHandler))
	check(t, err)
	t.Cleanup(n.Client.Close)
	check(t, os.MkdirAll(n.Self.Dir, 0o700))
	k := &resultDB{}
	k.DB, err = resultdb.Open(n, archive, func(frame.Series) {})
	check(t, err)
	k.run(t)
	retry(t, func() error { return k.begin(t.Context(), 1) })
	return k
}
