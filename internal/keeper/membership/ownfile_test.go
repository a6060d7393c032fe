package membership

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/clustermap"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/strictyaml"
)

// exampleFile is the example in deploy/, as it would be if it had been written at some time.
func exampleFile(t *testing.T, written time.Time, draining bool) *cluster.Config {
	config, path := assert.Must(cluster.Load("../../../deploy/cluster.yaml")), filepath.Join(t.TempDir(), "c.yaml")
	config.Select("", cluster.Store)[0].Draining = draining
	assert.Must(0, os.WriteFile(path, assert.Must(strictyaml.Marshal(config)), 0o600))
	assert.Must(0, os.Chtimes(path, written, written))
	return assert.Must(cluster.Load(path))
}

// Bug 1380. The file is from before the first map, and so from before a store began to drain.
func TestAnOldFileThatIsCopiedToOneKeeperDoesNotUndoADrain(t *testing.T) {
	now := time.Now()
	shared := exampleFile(t, now.Add(-time.Hour), true)
	check := func(written time.Time) error {
		n := &node.Node{
			Config: cluster.NewLive(shared), Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		}
		n.Self = n.Config.Select("", cluster.Keeper)[0]
		n.Self.Dir, n.Maps = t.TempDir(), clustermap.NewHolder(exampleFile(t, written, false), n.Self, nil, n.Log)
		m := &Manager{
			Node: n, watch: watch.New(t.Context(), n), digest: n.Maps.OwnDigest(),
			db: assert.Must(resultdb.New(n, nil, nil, nil, results.ProductionLimits)),
		}
		return m.checkOwnFile(t.Context(), stored{Map: new(clustermap.Map).Next(shared, nil, now)})
	}
	if check(now.AddDate(0, -3, 0)) == nil {
		t.Fatal("the file becomes the map although it shows its age")
	}
	if check(now) == nil {
		t.Errorf("a fresh copy of the file becomes the map, on the word of one keeper of %d",
			len(shared.Select("", cluster.Keeper)))
	}
}
