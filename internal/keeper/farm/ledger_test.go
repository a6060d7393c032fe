package farm

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/lab/resultstest"
)

// Bug 2227.
func TestKeepersWithoutDisksLearnReplacedBuildsFromTheLedger(t *testing.T) {
	config := cluster.NewLive(&cluster.Config{
		Sites: [2]string{"ridgeway", "corbel"}, Programs: map[string]cluster.Program{"prompt": {}},
		Nodes: []*cluster.Node{{Name: "keeper", Location: "corbel", Role: cluster.Keeper}},
	})
	ledger, archive := &resultstest.SoundLedger{}, &resultstest.Archive{}
	history := vote(vote(dispatch.BuildHistory{}, "aaaaaa").History, "aabbbb").History
	for _, known := range []map[string]dispatch.BuildHistory{{"prompt": history}, nil} {
		n := &node.Node{
			Config: config, Self: config.Node("keeper"), Log: slog.New(slog.DiscardHandler),
			Metrics: prometheus.NewRegistry(),
		}
		db := assert.Must(resultdb.New(n, ledger, archive, func(frame.Series) {}, results.ProductionLimits))
		c := &Counter{Node: n, db: db}
		c.latest.Store(&Farm{Builds: known})
		life, stop := context.WithTimeout(t.Context(), time.Minute)
		var loops sync.WaitGroup
		loops.Go(func() { db.Run(life) })
		loops.Go(func() { c.RecordBuilds(life) })
		for !vote(c.recordedBuilds()["prompt"], "aa....").Replaced {
			if !clock.Sleep(life, 10*time.Millisecond) {
				t.Error("the ledger does not show that the first build was replaced")
				break
			}
		}
		stop()
		loops.Wait()
	}
}
