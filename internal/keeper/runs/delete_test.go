package runs

import (
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/base/strictyaml"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/config/clustermap"
	"github.com/halcyon-daq/butterfly/internal/keeper/deletion"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// deleterAfter is a keeper whose maps have had these graces, one after another.
func deleterAfter(t *testing.T, graces ...time.Duration) *Manager {
	file := assert.Must(cluster.Load("../../../deploy/cluster.yaml"))
	own, held := file, new(clustermap.Map)
	for _, file.DeleteGrace = range graces {
		own = assert.Must(file.ParseBeside(assert.Must(strictyaml.Marshal(file))))
		held = held.Next(own, nil, time.Now())
	}
	n := &node.Node{Config: cluster.NewLive(own), Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()}
	n.Self = n.Config.Select("", cluster.Keeper)[0]
	n.Self.Dir, n.Maps = t.TempDir(), clustermap.NewHolder(own, n.Self, &auth.Identity{Cluster: n.Config}, n.Log)
	assert.Must(0, n.Maps.Take(held))
	db := assert.Must(resultdb.New(n, nil, nil, nil, results.ProductionLimits))
	return &Manager{Node: n, db: db, purger: &deletion.Purger{Node: n}}
}

// Bug 2208.
func TestADeletionIsNotRecordedForARunThatHasChangedSinceItsCheck(t *testing.T) {
	m, ended := deleterAfter(t, time.Hour), inventory.RunRecord{Opened: 1, Ended: true, Frames: 2}
	step, longer := m.beginGrace(1, m.lifeOf(1, ended), inventory.Deletion{}), ended
	longer.Frames++
	for _, changed := range []inventory.RunRecord{ended.WithoutEnd(), longer} {
		if err := step(&changed, nil); err == nil || changed.Deleted() {
			t.Errorf("%+v is deleted", changed)
		}
	}
	if err := step(&ended, nil); err != nil || ended.Deletion.Grace != time.Hour {
		t.Errorf("the run that was checked gets %+v and %v", ended.Deletion, err)
	}
}

// Bug 2016.
func TestNoLaterFileShortensTheGraceOfADeletionThatRecordsNone(t *testing.T) {
	const week = 7 * 24 * time.Hour
	m := deleterAfter(t, week, time.Minute, time.Second)
	old := inventory.RunRecord{Deletion: inventory.Deletion{InGrace: true}}
	if grace := m.purger.Grace(old.Deletion, nil); grace != week {
		t.Errorf("its grace is %s", grace)
	}
	assert.Must(0, m.beginGrace(1, m.lifeOf(1, old), inventory.Deletion{})(&old, nil))
	if old.Deletion.Grace != week {
		t.Errorf("once it is deleted again, its grace is %s", old.Deletion.Grace)
	}
}

// Bug 3224. An earlier release worded a file's demand otherwise.
func TestAKeeperWithTheMapsFileDemandsNoMoreThanTheMap(t *testing.T) {
	m := deleterAfter(t, time.Hour)
	old := results.Guardians{m.Self.Name: {File: m.Maps.OwnDigest(), Epoch: 1, Archive: "in other words"}}
	if err := m.purger.CheckFilesAgree(old); err != nil {
		t.Error(err)
	}
}
