package deletion

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// Wait bounds the wait for machines to say what they have of a run, and then that for the ledger.
const Wait = 10 * time.Second

// MayPurge reports whether a deletion is in a grace that may end: the run was found to meet what each keeper demands
// now, and no archive has lost a part of it since.
func (p *Purger) MayPurge(record inventory.RunRecord, guardians results.Guardians) bool {
	d := record.Deletion
	for _, demand := range p.Demands(guardians) {
		if d.Met != demand && d.Met != inventory.Waived {
			return false
		}
	}
	return d.InGrace && p.LackingArchive(record) == ""
}

// LackingArchive is a site whose archive a run's deletion rests on, and is on record as having lost frames of it.
func (p *Purger) LackingArchive(record inventory.RunRecord) string {
	for _, site := range p.Config.Sites {
		if p.Config.Now().Retention.Archives[site] == nil || record.Deletion.Met == inventory.Waived {
			continue
		}
		for _, archived := range record.Retention.Archived[site] {
			if !archived.Lacks.Empty() {
				return site
			}
		}
	}
	return ""
}

// Purge is the step that ends a grace, if it may end. It takes the deletion's Twins too.
func (p *Purger) Purge(record *inventory.RunRecord, twins []inventory.Extent, guardians results.Guardians) {
	if d := &record.Deletion; p.MayPurge(*record, guardians) {
		d.Hidden = slices.Concat(d.Hidden, twins)
		d.Purge()
	}
}

// Version is the number of steps that a run's deletion has taken.
func (p *Purger) Version(run uint64) uint64 {
	return uint64(max(p.db.StoredRun(run).Deletion.Step, p.watch.RunRecord(run).Deletion.Step))
}

// A Step changes the Deletion in the ledger's record of a run, or refuses to.
type Step func(*inventory.RunRecord, results.Guardians) error

// Change has the ledger's majority take one step in a run's deletion, and then tells buffers and stores.
//
// Only a step that undeletes must be backed up too, since full stores take no backup until a run is purged.
// A restore that lacks any other step keeps the run for longer, or takes the purge up from a copy.
func (p *Purger) Change(ctx context.Context, run uint64, by string, undeletes bool, step Step) error {
	ctx, cancel := context.WithTimeout(ctx, Wait)
	defer cancel()
	err := p.watch.DecideRun(ctx, run, func(record inventory.RunRecord) (inventory.RunRecord, error) {
		if err := step(&record, p.db.Guardians()); err != nil {
			return record, err
		}
		record.Deletion.Step++
		record.Deletion.Conflicts = p.watch.Snapshot(run).Conflicts(run)
		return p.watch.Begin(record), nil
	})
	if err == nil {
		err = p.db.AwaitBackup(ctx)
	} else if !errors.Is(err, watch.ErrUndecided) {
		return err
	}
	if err != nil && (undeletes || !errors.Is(err, resultdb.ErrBackupFailed)) {
		return wire.Errorf(http.StatusServiceUnavailable,
			"this request is not confirmed, and may have been carried out all the same. It needs the ledger's "+
				"majority, and then a backup: %v", err)
	}
	record := p.watch.RunRecord(run)
	p.Log.Warn("a run's deletion has changed", "run", run, "in_grace", record.Deletion.InGrace, "purged",
		record.Deletion.Purged, "archive", record.Deletion.Archive, "by", by)
	_, err = p.watch.SpreadRun(ctx, run)
	return err
}

// A grace is for how long this keeper has watched one step of a deletion stand, with the ledger in reach.
// It is counted in turns of a loop, so no clock can hurry it, and an outage or a restart only lengthens it.
type grace struct {
	step   uint32
	waited time.Duration
	// After a check that has failed, the next begins once recheckAt has been waited, which is a pause later.
	recheckAt, pause time.Duration
}

// Follow purges the runs whose grace is over.
func (p *Purger) Follow(ctx context.Context) {
	for queue := p.watch.NewQueue(); clock.Sleep(ctx, watch.ChoreEvery); {
		deletions, guardians, reachable := p.inGrace(queue), p.db.Guardians(), p.db.Problem() == nil
		var due []uint64
		for _, run := range slices.Sorted(maps.Keys(deletions)) {
			view := p.watch.Snapshot(run)
			record, _ := view.Run(run)
			if record.Deletion.Step != deletions[run].Step {
				continue // until the two agree, the view cannot tell which frames are late
			}
			counts := reachable && p.MayPurge(record, guardians)
			over := p.countGrace(run, record.Deletion.Step, counts) >= p.Grace(record.Deletion, guardians)
			// Late frames suggest that the deletion was a mistake, so they keep it open to undoing.
			if over && counts && len(view.Late(run)) == 0 && p.hindrance(run, record.Deletion, false) == nil {
				due = append(due, run)
			}
		}
		for _, run := range due {
			if d := deletions[run]; !p.restsOnArchives(d) {
				p.purge(ctx, run, d)
			} else if p.repeatsChecks() {
				p.beginCheck(ctx, run, d)
			}
		}
	}
}

// countGrace adds one turn to the grace of a deletion's step, if the turn counts, and says how much has passed.
func (p *Purger) countGrace(run uint64, step uint32, counts bool) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	g := p.graces[run]
	if g.step != step {
		g = grace{step: step}
	} else if counts {
		g.waited += watch.ChoreEvery
	}
	p.graces[run] = g
	return g.waited
}

// inGrace picks a queue's deletions that can still be undone, and keeps their runs in it.
func (p *Purger) inGrace(queue *watch.Queue) map[uint64]inventory.Deletion {
	deletions := map[uint64]inventory.Deletion{}
	for _, run := range queue.Take() {
		if d := p.db.StoredRun(run).Deletion; d.InGrace {
			deletions[run] = d
			queue.Again(run)
		}
	}
	return deletions
}

// purge ends a deletion's grace, unless the deletion has taken another step, or late frames have come meanwhile.
func (p *Purger) purge(ctx context.Context, run uint64, d inventory.Deletion) {
	twins, err := p.Twins(ctx, run, d)
	if err != nil {
		p.Log.Warn("cannot yet purge a run", "run", run, "error", err)
		return
	}
	late := len(p.watch.Snapshot(run).Late(run)) > 0
	if late || p.db.StoredRun(run).Deletion.Step != d.Step {
		return
	}
	step := func(record *inventory.RunRecord, guardians results.Guardians) error {
		if record.Deletion.Step == d.Step {
			p.Purge(record, twins, guardians)
		}
		return nil
	}
	_ = p.Change(ctx, run, "the end of its grace", false, step) // a failure is tried again
}
