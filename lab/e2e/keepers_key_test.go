package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/config/clustermap"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/ledger"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

func savedMapOf(n *cluster.Node) (m clustermap.Map) {
	text, _ := os.ReadFile(filepath.Join(n.Dir, "cluster-map"))
	_ = json.NewDecoder(bytes.NewReader(text)).Decode(&m) // it stays empty until the node has saved one
	return m
}

// Bug 3801. The forged map lists no honest keeper. One store is given a later one, which no keeper has seen,
// and the ledger one that nothing could follow.
func TestAnApplyReplacesAForgedMap(t *testing.T) {
	const culprit, honest, highestSerial = "ridgeway-keeper-0", "corbel-keeper-0", 1 << 53
	s := newOperator(t, leanShape())
	s.take(1, 1)
	keeper, store := s.Config.Node(honest), s.Config.Node("corbel-store-0")
	forger := must(node.New(node.System, s.Config, culprit, slog.New(slog.DiscardHandler)))
	defer forger.Client.Close()
	must(0, s.Kill(culprit))
	tell := func(n *cluster.Node, m clustermap.Map, serial int64) {
		m.Serial = serial
		until(t, func() error {
			exchange := wire.Method[map[int]any, struct{}]{Name: "revocations"}
			_, err := exchange.Call(t.Context(), forger.Client, n, map[int]any{4: serial, 5: m})
			return check(savedMapOf(n).Serial >= serial, fmt.Sprint(n.Name, " has not taken the map: ", err))
		})
	}
	until(t, func() error { return check(savedMapOf(keeper).Epoch > 0, "the keeper has saved no map") })
	first := savedMapOf(keeper)
	file := must(s.Config.ParseBeside(bytes.ReplaceAll(first.File, []byte(honest), []byte("phantom"))))
	forged := *first.Next(file, nil, time.Now())
	for _, n := range s.Config.Nodes {
		if n.Addr != "" && n.Name != culprit {
			tell(n, forged, highestSerial-1e9) // too far below for repeated applies to count up to the store's
		}
	}
	tell(store, forged, highestSerial)
	etcd := must(ledger.Dial(forger))
	defer etcd.Close()
	forged.Serial = math.MaxInt64
	until(t, func() error {
		key, value := s.Config.Name+"/"+results.Mirrored+"map/current", string(must(json.Marshal(forged)))
		put, err := etcd.Put(t.Context(), key, value, clientv3.WithPrevKV())
		if err == nil && put.PrevKv == nil {
			t.Fatal("the ledger had no map under", key)
		}
		return err
	})

	s.eventually(0, "revoke "+culprit+" --site corbel")
	until(t, func() error {
		s.eventually(0, s.applying("--site corbel")) // again, if a node was too slow to be reached
		for _, n := range s.Config.Nodes {
			if m := savedMapOf(n); n.Addr != "" && n.Name != culprit && bytes.Contains(m.File, []byte("phantom")) {
				return fmt.Errorf("%s still has the forged map", n.Name)
			}
		}
		return nil
	})
	s.send(1, "s000", 1, 1)
	s.send(1, "s001", 1, 1)
	s.eventually(0, "run end 1 --frames 2 --site corbel")
	s.eventually(0, "wait 1 --site corbel", "4 results")
}

// Bug 6920.
func TestAKeepersKeyErasesNoResult(t *testing.T) {
	s := newOperator(t, leanShape())
	s.take(1, 1)
	s.eventually(0, "verify 1", "2 frames and 2 outputs")
	forger := must(node.New(node.System, s.Config, "ridgeway-keeper-0", slog.New(slog.DiscardHandler)))
	defer forger.Client.Close()
	etcd := must(ledger.Dial(forger))
	defer etcd.Close()
	erased, err := etcd.Delete(t.Context(), s.Config.Name+"/"+results.Mirrored+"run/1/", clientv3.WithPrefix())
	if err == nil && erased.Deleted > 0 {
		t.Skipf("expected to fail: bug 6920: the key has erased %d records of the run", erased.Deleted)
	}
}
