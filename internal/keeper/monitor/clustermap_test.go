package monitor

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/config/clustermap"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// Bug 2215.
func TestStatusSaysThatTheMapListsOtherMembers(t *testing.T) {
	before := assert.Must(cluster.Load("../../../deploy/cluster.yaml"))
	text := strings.Replace(string(before.Text()), before.Select("", cluster.Ledger)[0].EtcdPeer, "moved:1", 1)
	own := assert.Must(before.ParseBeside([]byte(text)))
	n := &node.Node{Config: cluster.NewLive(own), Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()}
	n.Self = n.Config.Select("", cluster.Keeper)[0]
	n.Maps = clustermap.NewHolder(own, n.Self, &auth.Identity{Cluster: n.Config}, n.Log)
	mo, held := &Monitor{Node: n, watch: watch.New(t.Context(), n), FileRefusal: func() string { return "" }},
		new(clustermap.Map)
	for _, file := range []*cluster.Config{before, own} {
		held = held.Next(file, nil, time.Now())
		assert.Must(0, n.Maps.Take(held))
		if said := mo.mapStatus().Refusal; strings.Contains(said, "ledger members") != (file == before) {
			t.Errorf("at epoch %d it says %q", held.Epoch, said)
		}
	}
}
