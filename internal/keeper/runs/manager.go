// Package runs carries out the requests that open, end, list, order and delete runs, and lays out their bundles.
package runs

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/halcyon-daq/butterfly/internal/keeper/deletion"
	"github.com/halcyon-daq/butterfly/internal/keeper/lineage"
	"github.com/halcyon-daq/butterfly/internal/keeper/passes"
	"github.com/halcyon-daq/butterfly/internal/keeper/progress"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/tasks"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
)

// A Manager changes runs.
type Manager struct {
	*node.Node
	watch    *watch.Watcher
	db       *resultdb.DB
	lineage  *lineage.Judge
	tasks    *tasks.Board
	purger   *deletion.Purger
	progress *progress.Tracker
	passes   *passes.Manager

	// OwnArchive is the site's archive, if its word for a stream counts. It may be bundle.ErrStaging.
	OwnArchive func(context.Context, frame.Series) (*bundle.Archive, error)
	// ArchiveOutputs returns nil once that archive has the outputs of a run that `retention.outputs` names.
	ArchiveOutputs func(ctx context.Context, run uint64) error
	// AuditArchive records what that archive has lost of a stream, so that it is copied again.
	AuditArchive func(context.Context, frame.Series)

	gathering *semaphore.Weighted // see maxGathered
}

// New makes a keeper's Manager.
func New(
	watcher *watch.Watcher, db *resultdb.DB, judge *lineage.Judge, board *tasks.Board,
	purger *deletion.Purger, tracker *progress.Tracker, passManager *passes.Manager,
) *Manager {
	m := &Manager{
		Node: watcher.Node, watch: watcher, db: db,
		lineage: judge, tasks: board, purger: purger, progress: tracker, passes: passManager,
		gathering: semaphore.NewWeighted(maxGathered),
	}
	purger.CheckArchives = m.checkArchivesAgain
	proveArchived.Serve(m.Server, m.prove)
	return m
}
