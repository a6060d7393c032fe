// Package keeper is the role that runs a site. It answers the public interface, keeps the catalog,
// has missing copies repaired, and has frames processed. It never touches a frame's bytes.
//
// This package only wires the parts together. Each part imports only parts that are listed before it:
//
//   - watch: the view of all buffers and stores, its snapshots, and whether it is up to date
//   - request: what HTTP handlers share
//   - credit: sharing out the site's link
//   - locate: finding, listing and copying what the stores have
//   - backup: the ledger's packs and backups in the stores, and its restore
//   - lineage: whether a result is whole, and what replaces it
//   - tasks: which tasks are ready, for the dispatcher
//   - farm: the workers of all keepers
//   - upkeep: recording the view's conclusions, repairing and auditing
//   - membership: changing the cluster's map, and a site's maintenance
//   - deletion: a deleted run's grace and purge
//   - progress: summaries of runs and passes
//   - passes: beginning and controlling passes, their files, and redos
//   - runs: opening, ending, ordering, bundling and deleting runs
//   - archiving: copying runs to the site's archive, evicting and recalling them
//   - monitor: status, health and metrics
//   - events: the log of what has happened
//   - httpapi: the routes, and the requests that only read
//
// A site's keepers are equals. They share out the streams to save effort, but all that they do is
// safe to do twice. A keeper needs no disk: after a restart it hears everything again from the
// stores and the ledger, and answers nobody until it has.
package keeper

import (
	"context"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/archiving"
	"github.com/halcyon-daq/butterfly/internal/keeper/backup"
	"github.com/halcyon-daq/butterfly/internal/keeper/credit"
	"github.com/halcyon-daq/butterfly/internal/keeper/deletion"
	"github.com/halcyon-daq/butterfly/internal/keeper/events"
	"github.com/halcyon-daq/butterfly/internal/keeper/farm"
	"github.com/halcyon-daq/butterfly/internal/keeper/httpapi"
	"github.com/halcyon-daq/butterfly/internal/keeper/lineage"
	"github.com/halcyon-daq/butterfly/internal/keeper/locate"
	"github.com/halcyon-daq/butterfly/internal/keeper/membership"
	"github.com/halcyon-daq/butterfly/internal/keeper/monitor"
	"github.com/halcyon-daq/butterfly/internal/keeper/passes"
	"github.com/halcyon-daq/butterfly/internal/keeper/progress"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/runs"
	"github.com/halcyon-daq/butterfly/internal/keeper/tasks"
	"github.com/halcyon-daq/butterfly/internal/keeper/upkeep"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// An Opener connects a keeper to the ledger.
type Opener func(n *node.Node, archive results.Archive, changed func(frame.Series)) (*resultdb.DB, error)

// Run is a keeper, until ctx ends.
func Run(ctx context.Context, n *node.Node) error { return RunWith(ctx, n, resultdb.Open) }

// RunWith is a keeper that reaches the ledger through what open returns. A simulation brings a ledger of its own.
func RunWith(ctx context.Context, n *node.Node, open Opener) error {
	group, ctx := errgroup.WithContext(ctx)
	watcher := watch.New(ctx, n)
	var board *tasks.Board
	db, err := open(n, backup.NewArchive(watcher), func(name frame.Series) {
		watcher.ResultsChanged(name)
		board.Dispatcher.Changed(name)
	})
	if err != nil {
		return err
	}
	locator := locate.New(watcher, db)
	judge := lineage.New(watcher, db, locator)
	locator.Serving = judge.Serving
	if board, err = tasks.New(watcher, db, judge); err != nil {
		return err
	}
	workers := farm.New(watcher, db, board)
	upkeeper := upkeep.New(watcher, db, board, workers)
	members := membership.New(watcher, db)
	purger := deletion.New(watcher, db)
	tracker := progress.New(watcher, db, locator, judge, board, workers, purger)
	passManager := passes.New(watcher, db, locator, judge, board, tracker)
	runManager := runs.New(watcher, db, judge, board, purger, tracker, passManager)
	archiver := archiving.New(watcher, db, tracker, runManager)
	monitoring := monitor.New(watcher, db, locator, board, workers, upkeeper, tracker)
	eventLog := events.New(watcher, db, tracker, monitoring.Verdicts)
	watcher.Connect(db, watch.Listeners{
		Changed: func(names []frame.Series) func() {
			upkeeper.ViewChanged(names)
			return board.ViewChanged(names)
		},
		ResultsHeard: board.RunChanged,
		Concluded: func() {
			upkeeper.Record(ctx)
			board.PostTasks()
		},
		SharedOut: upkeeper.SharedOut,
		MapChanged: func(config *cluster.Config) {
			upkeeper.MapChanged(config)
			db.MapChanged(config, n.Self.Location)
		},
		PermitKey: board.Dispatcher.PermitKey,
	})
	monitoring.FileRefusal = members.Refusal
	monitoring.Archives, locator.Archived = archiver.Status, archiver.Copies
	tracker.WhyNotBack = archiver.WhyNotBack

	watcher.ServePeers()
	members.ServeMaintenance(monitoring.Status)
	locator.ServePeers()
	credit.Serve(ctx, n, watcher.Sources)
	httpapi.Serve(watcher, db, httpapi.Parts{
		Locator: locator, Lineage: judge, Tasks: board, Progress: tracker, Passes: passManager, Monitor: monitoring,
		Runs: runManager, Archiving: archiver, Events: eventLog,
		Restorer: backup.NewRestorer(watcher, db),
	})

	for _, loop := range []func(context.Context){
		upkeeper.Run, purger.Follow, members.Run, tracker.FindUrgent, passManager.RedoOutputs,
		passManager.RetrySuspects, passManager.BeginCalibrated, passManager.ChooseSpares, passManager.CountOverturned,
		workers.Run, workers.Remember, monitoring.Run, eventLog.Run,
		archiver.Run, passManager.EnforceQuotas, workers.RecordBuilds, judge.Prove, purger.NoteTwins,
	} {
		watcher.Background.Go(func() { loop(ctx) })
	}
	defer watcher.Background.Wait()
	group.Go(func() error { return watcher.Run(ctx) })
	group.Go(func() error {
		// Heard before the stores, a year's committed outputs would all look missing.
		for watcher.UpToDate(watcher.Life, watch.Heard(watch.OnFrames)) != nil && clock.Sleep(ctx, watch.Tick/5) {
			continue
		}
		return db.Run(ctx)
	})
	group.Go(func() error { return board.Dispatcher.Run(ctx) })
	group.Go(func() error { return n.Serve(ctx, func() error { return started(watcher, db, members) }) })
	return group.Wait()
}

// started is what an operator waits for after a restart. By then this keeper's file must have become the map,
// if it may, and the keeper must be able to show new results. A keeper whose backups fail is as ready as it can
// be: it may be needed to make room for them.
func started(watcher *watch.Watcher, db *resultdb.DB, members *membership.Manager) error {
	err := watcher.UpToDate(watcher.Life, watch.Heard(watch.OnResults))
	if err == nil && !members.Compared() {
		return wire.Errorf(http.StatusServiceUnavailable,
			"this keeper has not yet compared its cluster file with the map in the ledger")
	}
	if err == nil && db.FirstBackupPending() {
		return wire.Errorf(http.StatusServiceUnavailable,
			"this keeper shows no new result until its first backup of the ledger is in the stores")
	}
	return err
}
