package clustermap

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

const firstFile = `name: test
sites: [a, b]
standby_count: 0
programs: {prompt: {command: [first]}}
nodes:
  - {name: old, location: readout, role: buffer, addr: "h1:1", dir: d, capacity: 1GB, streams: [s]}
  - {name: new, location: readout, role: buffer, addr: "h2:1", dir: d, capacity: 1GB, streams: [t]}
  - {name: sa, location: a, role: store, addr: "h3:1", dir: d}
  - {name: sb, location: b, role: store, addr: "h4:1", dir: d}
  - {name: ka, location: a, role: keeper, addr: "h5:1", dir: d}
  - {name: kb, location: b, role: keeper, addr: "h6:1", dir: d}
  - {name: worker, location: a, role: worker}
  - {name: la, location: a, role: ledger, addr: "h7:1", etcd_peer: "h7:2", etcd_client: "h7:3", dir: d}
  - {name: lb, location: b, role: ledger, addr: "h8:1", etcd_peer: "h8:2", etcd_client: "h8:3", dir: d}
  - {name: lr, location: readout, role: ledger, addr: "h9:1", etcd_peer: "h9:2", etcd_client: "h9:3", dir: d}
`

// atFirstEpoch gives a node whose own file is the first map.
func atFirstEpoch(t *testing.T, name string) (*Holder, *Map) {
	own := assert.Must(cluster.Parse(filepath.Join(t.TempDir(), "cluster.yaml"), []byte(firstFile)))
	assert.Must(auth.Init(own, false))
	identity := assert.Must(auth.LoadIdentity(own, own.Node(name)))
	h := NewHolder(own, identity.Cluster.Node(name), identity, slog.New(slog.DiscardHandler))
	first := new(Map).Next(own, nil, time.Now())
	assert.Must(0, h.Take(first))
	return h, first
}

func (h *Holder) fileWith(replacements ...string) *cluster.Config {
	return assert.Must(h.Own.ParseBeside([]byte(strings.NewReplacer(replacements...).Replace(firstFile))))
}

func TestAWorkerRunsOnlyWhatTheAuthorityHasSigned(t *testing.T) {
	h, m := atFirstEpoch(t, "worker")
	signed, forged := h.fileWith("first", "signed"), h.fileWith("first", "forged")
	signature := assert.Must(auth.SignFile(h.Own.Secrets, signed.Text(), 0))
	for i, step := range []struct {
		file      *cluster.Config
		signature []byte
		runs      string
	}{
		{forged, nil, "first"}, {signed, signature, "signed"}, {forged, nil, "signed"},
		{forged, signature, ""}, {h.Own, signature, "first"}, // bug 3741
	} {
		m = m.Next(step.file, step.signature, time.Now())
		assert.Must(0, h.Take(m))
		if got := strings.Join(h.identity.Cluster.Now().Programs["prompt"].Command, " "); got != step.runs {
			t.Errorf("after step %d the worker runs %q, not %q", i, got, step.runs)
		}
	}
}

func TestABufferTakesAMovedStreamUntilItIsRemoved(t *testing.T) {
	h, first := atFirstEpoch(t, "old")
	takes := func(m *Map, want string) {
		t.Helper()
		assert.Must(0, h.Take(m))
		now := h.identity.Cluster.Now()
		if got := fmt.Sprint(now.TakenBy(h.self), now.Origin().EverTook["s"]); got != want {
			t.Errorf("at epoch %d, its streams and the buffers of s are %s, not %s", m.Epoch, got, want)
		}
	}
	moved := first.Next(h.fileWith("[s]", "[]", "[t]", "[s, t]"), nil, time.Time{}) // whatever the clock says
	takes(moved, "[s] [new old]")
	takes(first, "[s] [new old]")
	takes(moved.Next(h.fileWith("- {name: old", "#", "[t]", "[s, t]"), nil, time.Now()), "[] [new]")
}

// Bug 4023.
func TestAStoreIsPlacedByTheNetworksOfItsEditedFile(t *testing.T) {
	h, first := atFirstEpoch(t, "sa")
	with := func(networks string) *cluster.Config { return h.fileWith("nodes:", networks+"\nnodes:") }
	moved := first.Next(with("site_networks: {a: [10.1.0.0/16], b: [10.2.0.0/16]}"), nil, time.Now())
	for _, c := range []struct {
		under     *Map
		own, want string
	}{
		{first, "site_networks: {a: [h3], b: [h4]}", "[h3]"},
		{moved, "site_networks: {a: [h3], b: [h4]}", "[h3]"},
		{moved, "deadline: 11m", "[10.1.0.0/16]"},
	} {
		restarted := NewHolder(with(c.own), h.self, h.identity, h.log)
		assert.Must(0, restarted.Take(c.under))
		if got := fmt.Sprint(h.identity.Cluster.Now().SiteNetworks["a"]); got != c.want {
			t.Errorf("with %q under epoch %d, it goes by %s", c.own, c.under.Epoch, got)
		}
	}
}
