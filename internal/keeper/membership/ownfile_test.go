package membership

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/base/strictyaml"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/config/clustermap"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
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

// Bugs 3221 and 3222. The file was copied to the machine, and another was then applied.
func TestAFileFromBeforeAnApplyIsOnlyReported(t *testing.T) {
	now := time.Now()
	own, file := exampleFile(t, now.Add(-time.Hour), false), exampleFile(t, now, true)
	file.ScrubPeriod *= 2
	applied := new(clustermap.Map).Next(assert.Must(own.ParseBeside(assert.Must(strictyaml.Marshal(file)))), nil, now)
	applied.Applied = applied.Serial
	n := &node.Node{Config: cluster.NewLive(own), Log: slog.New(slog.DiscardHandler)}
	n.Maps = clustermap.NewHolder(own, own.Select("", cluster.Keeper)[0], &auth.Identity{Cluster: n.Config}, n.Log)
	assert.Must(0, n.Maps.Take(applied))
	if period := n.Config.Now().ScrubPeriod; period != file.ScrubPeriod || !n.Maps.Edited() {
		t.Errorf("the keeper's scrub_period is %s, and its file is reported: %v", period, n.Maps.Edited())
	}
	if (&Manager{Node: n}).checkAgainstApply(stored{Map: applied}, file, false) == nil {
		t.Error("a restart may undo the drain")
	}
}

// Bug 3225.
func TestAFileThatIsPutBackIsAnEdit(t *testing.T) {
	current := &clustermap.Map{Applied: 1, Digests: []string{"a", "b", "c"}}
	for step, want := range map[string]bool{"ab": false, "ac": false, "xb": false, "ba": true, "cb": true, "cx": true} {
		if isEdit(current, step[:1], step[1:]) != want {
			t.Errorf("going from %c to %c is an edit: %v", step[0], step[1], !want)
		}
	}
}

// Bug 3226.
func TestBuffersThatStayClosedAreOpened(t *testing.T) {
	var seen sighting
	now := time.Now()
	closed := new(clustermap.Map).Closing([]string{"spare"}, now)
	if seen.abandoned(closed, now) || !seen.abandoned(closed, now.Add(2*ledgerWait)) ||
		seen.abandoned(closed.Closing(closed.Closed, now), now.Add(3*ledgerWait)) {
		t.Error("each removal must be given its time, and no more")
	}
}
