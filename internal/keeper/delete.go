package keeper

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// deletionWait bounds the wait for machines to say what they have of a run, and then that for the ledger.
const deletionWait = 10 * time.Second

// deleteRun hides a run and begins its grace. Nothing is removed until that is over.
func (k *keeper) deleteRun(w http.ResponseWriter, r *http.Request, t target) error {
	run, err := k.summary(t.Run)
	if err != nil {
		return err
	}
	force := r.URL.Query().Get("force") == "true"
	// A repeat changes nothing, but is answered by the ledger all the same.
	step := func(*inventory.Deletion, results.Guardians) {}
	inLedger, guardians := k.resultDB.Deletions()[t.Run].Deletion, k.resultDB.Guardians()
	switch deleted := run.Purged && !inLedger.InGrace || !run.Deleted.IsZero() && k.mayPurge(inLedger, guardians); {
	case r.URL.Query().Get("now") == "true":
		// It takes two requests, so that no single mistyped number destroys a run.
		if inLedger.InGrace && !k.mayPurge(inLedger, guardians) {
			return wire.Errorf(http.StatusConflict, "run %d was deleted without a look at the archive: delete it again first", t.Run)
		}
		step = k.purge
	case !deleted || force && run.Late > 0:
		if err := k.checkDeletion(run, force); err != nil {
			return err
		}
		frames, archive, err := k.deletable(w, r, run, force)
		if err != nil {
			return err
		}
		step = func(d *inventory.Deletion, _ results.Guardians) {
			d.Delete(clock.Now().UnixMilli(), frames)
			d.Archive = archive
		}
	}
	if err := k.changeDeletion(r.Context(), t.Run, r.RemoteAddr, step); err != nil {
		return err
	}
	if !k.runRecord(t.Run).Deleted() {
		return wire.Errorf(http.StatusConflict, "run %d is not deleted, or has just been undeleted: delete it first", t.Run)
	}
	return k.getRun(w, r, t)
}

// deletable finds the frames that a deletion is to name, and what it is to record of the archive. If the archive
// is checked they are the very frames in its bundles, so any other that turns up is kept as a late frame.
func (k *keeper) deletable(w http.ResponseWriter, r *http.Request, run client.Run, force bool) (frames []inventory.Extent, archive string, err error) {
	by := fmt.Sprintf("%s from %s", wire.Bearer(r), r.RemoteAddr)
	switch guardian, named := k.guardian(k.resultDB.Guardians()); {
	case guardian == "":
		return k.survey(r.Context(), run.Run), "", nil
	case r.URL.Query().Get("skip_archive_check") == "true":
		return k.survey(r.Context(), run.Run), "check skipped by " + by, nil
	case k.ownArchive() != named:
		return nil, "", wire.Errorf(http.StatusConflict, "the cluster file of %s names an archive %s, and that of %s does not: restart every keeper with the same file", guardian, named, k.Self.Name)
	case run.Purged:
		return nil, "", wire.Errorf(http.StatusConflict, "the late frames of run %d are in no bundle: to delete them, skip the archive's check", run.Run)
	}
	showingLife(w, func() { frames, err = k.archivedFrames(r.Context(), run.Run) })
	if err != nil {
		return nil, "", err
	}
	// That may have taken hours, in which a pass may have begun.
	if run, err = k.summary(run.Run); err == nil {
		err = k.checkDeletion(run, force)
	}
	return frames, fmt.Sprintf("checked at %s by %s", k.Config.Archive.URL, by), err
}

// showingLife sends interim answers while it works, since clients give up on a silent keeper.
// They have the status 100, which is the only one that all HTTP libraries pass over.
func showingLife(w http.ResponseWriter, work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for {
		select {
		case <-done:
			return
		case <-time.After(catchUpWait):
			w.WriteHeader(http.StatusContinue)
		}
	}
}

// mayPurge reports whether a deletion is in a grace that may end. That of one which was made without knowing
// of the archive may not, be it from before the archive was named, or by a keeper with an old cluster file.
func (k *keeper) mayPurge(d inventory.Deletion, guardians results.Guardians) bool {
	guardian, _ := k.guardian(guardians)
	return d.InGrace && (d.Archive != "" || guardian == "")
}

func (k *keeper) purge(d *inventory.Deletion, guardians results.Guardians) {
	if k.mayPurge(*d, guardians) {
		d.Purge()
	}
}

// guardian is an archive that a run must be in, and a keeper whose cluster file names it. Both are empty if there is none.
// Where the keepers' files differ, nothing says which is the newest, so it is one that this keeper cannot check.
func (k *keeper) guardian(guardians results.Guardians) (name, archive string) {
	own := k.ownArchive()
	for _, other := range k.Config.Select("", cluster.Keeper) {
		if theirs := guardians[other.Name]; other != k.Self && theirs != "" && theirs != own {
			return other.Name, theirs
		}
	}
	if own == "" {
		return "", ""
	}
	return k.Self.Name, own
}

// ownArchive is what this keeper's cluster file demands of a run before it is deleted, or is empty.
func (k *keeper) ownArchive() string {
	switch a := k.Config.Archive; {
	case a == nil:
		return ""
	case a.DiskOnly:
		return "on disk at " + a.URL
	default:
		return "on tape at " + a.URL
	}
}

// declareArchive keeps the ledger told of the archive that this keeper's cluster file names.
func (k *keeper) declareArchive(ctx context.Context) {
	for clock.Sleep(ctx, choreEvery) {
		if k.resultDB.Problem() == nil && !k.archiveDeclared() {
			attempt, cancel := context.WithTimeout(ctx, deletionWait)
			_ = k.resultDB.SetGuardian(attempt, k.ownArchive()) // a failure is tried again
			cancel()
		}
	}
}

func (k *keeper) archiveDeclared() bool {
	return k.resultDB.Guardians()[k.Self.Name] == k.ownArchive()
}

// started is what an operator waits for after a restart, so by then the other keepers must be bound by this one's archive.
func (k *keeper) started() error {
	err := k.ready()
	if err == nil && !k.archiveDeclared() {
		return wire.Errorf(http.StatusServiceUnavailable, "this keeper has not yet told the ledger whether there is an archive")
	}
	return err
}

// checkDeletion refuses to delete a run that is unfinished, unless forced, and one that is receiving frames even then.
func (k *keeper) checkDeletion(run client.Run, force bool) error {
	k.mu.Lock()
	growing := k.view.Growing(run.Run, time.Now())
	k.mu.Unlock()
	incomplete := slices.IndexFunc(run.Passes, func(p client.Pass) bool { return !p.Over() })
	switch {
	case growing && !run.Ended:
		return wire.Errorf(http.StatusConflict, "run %d is open, and is receiving frames", run.Run)
	case force && growing && run.BeyondEnd+run.Late > 0:
		return wire.Errorf(http.StatusConflict, "run %d has ended, but is receiving frames", run.Run)
	case force:
		return nil
	case !run.Settled:
		return wire.Errorf(http.StatusConflict, "run %d is open, or has frames that are neither saved nor lost", run.Run)
	case run.BeyondEnd > 0:
		return wire.Errorf(http.StatusConflict, "run %d has %d frames beyond its end, which have not been processed or exported", run.Run, run.BeyondEnd)
	case incomplete >= 0:
		return wire.Errorf(http.StatusConflict, "pass %s over run %d is not complete: wait for it, or cancel it", run.Passes[incomplete].Name, run.Run)
	}
	return nil
}

// survey asks the buffers and stores which frames of a run they have. What only a silent one has is not deleted.
func (k *keeper) survey(ctx context.Context, run uint64) (seen []inventory.Extent) {
	ctx, cancel := context.WithTimeout(ctx, deletionWait)
	defer cancel()
	var nodes []*cluster.Node
	for _, s := range k.upSources() {
		nodes = append(nodes, s.Node)
	}
	byStream := map[string]inventory.Extent{}
	for _, e := range slices.Concat(askAll(ctx, k.Client, protocol.Survey, nodes, run)...) {
		byStream[e.Stream] = byStream[e.Stream].Join(e)
	}
	for _, stream := range slices.Sorted(maps.Keys(byStream)) {
		seen = append(seen, byStream[stream])
	}
	return seen
}

// undeleteRun undoes a deletion that is in its grace.
func (k *keeper) undeleteRun(w http.ResponseWriter, r *http.Request, t target) error {
	if _, err := k.summary(t.Run); err != nil {
		return err
	}
	wasInGrace := false
	if err := k.changeDeletion(r.Context(), t.Run, r.RemoteAddr, func(d *inventory.Deletion, _ results.Guardians) {
		wasInGrace = d.InGrace
		d.Undelete()
	}); err != nil {
		return err
	}
	if k.runRecord(t.Run).Purged() && !wasInGrace {
		return wire.Errorf(http.StatusGone, "run %d was deleted, and the grace for undoing that is over", t.Run)
	}
	return k.getRun(w, r, t)
}

// changeDeletion has the ledger's majority take one step in a run's deletion, and then tells buffers and stores.
func (k *keeper) changeDeletion(ctx context.Context, run uint64, by string, step func(*inventory.Deletion, results.Guardians)) error {
	ctx, cancel := context.WithTimeout(ctx, deletionWait)
	defer cancel()
	record := k.begunRecord(run)
	known := record.Deletion
	err := k.resultDB.ChangeDeletion(ctx, run, func(d *inventory.Deletion, guardians results.Guardians) {
		// A restored ledger may lack the last steps. It goes on from what stores know to be purged,
		// but not from a grace, which may have been withdrawn.
		if d.Step < known.Step || known.Purged && !d.Purged {
			*d = known
			d.Undelete()
		}
		step(d, guardians)
	})
	if err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "this request is not confirmed, and may have been carried out all the same. It needs the ledger's majority, and then a backup: %v", err)
	}
	record.Deletion = k.resultDB.Deletions()[run].Deletion
	k.Log.Warn("a run's deletion has changed", "run", run, "in_grace", record.Deletion.InGrace, "purged", record.Deletion.Purged, "archive", record.Deletion.Archive, "by", by)
	return k.recordRun(ctx, run, record)
}

// A grace is for how long this keeper has watched one step of a deletion stand, with the ledger in reach.
// It is counted in turns of a loop, so no clock can hurry it, and an outage or a restart only lengthens it.
type grace struct {
	step   uint32
	waited time.Duration
}

// followDeletions copies deletions from the ledger to the view, and purges those whose grace is over.
func (k *keeper) followDeletions(ctx context.Context) {
	for clock.Sleep(ctx, choreEvery) {
		deletions, guardians, reachable := k.resultDB.Deletions(), k.resultDB.Guardians(), k.resultDB.Problem() == nil
		var due []uint64
		k.change(func() {
			for _, run := range slices.Sorted(maps.Keys(deletions)) {
				record, _ := k.view.Run(run)
				record.Deletion = deletions[run].Deletion
				k.view.MergeRun(run, record)
				g := k.graces[run]
				if g.step != record.Deletion.Step {
					g = grace{step: record.Deletion.Step}
				} else if k.mayPurge(record.Deletion, guardians) && reachable {
					g.waited += choreEvery
				}
				k.graces[run] = g
				// Late frames suggest that the deletion was a mistake, so they keep it open to undoing.
				if reachable && g.waited >= k.Config.DeleteGrace && len(k.view.Late(run)) == 0 {
					due = append(due, run)
				}
			}
		})
		for _, run := range due {
			_ = k.changeDeletion(ctx, run, "the end of its grace", func(d *inventory.Deletion, guardians results.Guardians) { // a failure is tried again
				if d.Step == deletions[run].Step {
					k.purge(d, guardians)
				}
			})
		}
	}
}
