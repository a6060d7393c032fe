package keeper

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/auth"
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
	p, err := k.ledgerPremise(w, r, func() uint64 { return k.deletionVersion(t.Run) })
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
			return wire.Errorf(http.StatusConflict, "run %d was deleted without a look at the archive that the keepers' files now name: delete it again first", t.Run)
		}
		step = k.purge
	case !deleted || force && run.Late > 0:
		if err := k.checkDeletion(run, force); err != nil {
			return err
		}
		if err := k.checkNoMarkRestsOn(r.Context(), run.Run); err != nil && !force {
			return err
		}
		checked, err := k.deletable(w, r, run, force)
		if err == nil {
			err = k.checkNothingUnseen(run.Run, checked.Hidden)
		}
		if err != nil {
			return err
		}
		step = func(d *inventory.Deletion, _ results.Guardians) {
			d.Delete(clock.Now().UnixMilli(), checked.Hidden)
			d.Archive, d.Met = checked.Archive, checked.Met
		}
	}
	if err := k.commandDeletion(w, r, t.Run, p, step); err != nil {
		return err
	}
	if !k.runRecord(t.Run).Deleted() {
		return wire.Errorf(http.StatusConflict, "run %d is not deleted, or has just been undeleted: delete it first", t.Run)
	}
	return k.getRun(w, r, t)
}

// deletable finds the frames that a deletion is to name, and what it is to record of the archive. If the archive
// is checked they are the very frames in its bundles, so any other that turns up is kept as a late frame.
func (k *keeper) deletable(w http.ResponseWriter, r *http.Request, run client.Run, force bool) (d inventory.Deletion, err error) {
	by := fmt.Sprintf("%s from %s", wire.Bearer(r), r.RemoteAddr)
	switch guardians := k.resultDB.Guardians(); {
	case len(k.demands(guardians)) == 0:
		return inventory.Deletion{Hidden: k.survey(r.Context(), run.Run)}, nil
	case r.URL.Query().Get("skip_archive_check") == "true":
		return inventory.Deletion{Hidden: k.survey(r.Context(), run.Run), Archive: "check skipped by " + by, Met: inventory.Waived}, nil
	default:
		if err := k.checkFilesAgree(guardians); err != nil {
			return d, err
		}
	}
	if run.Purged {
		return d, wire.Errorf(http.StatusConflict, "the late frames of run %d are in no bundle: to delete them, skip the archive's check", run.Run)
	}
	showingLife(w, func() { d.Hidden, err = k.archivedFrames(r.Context(), run.Run) })
	if err != nil {
		return d, err
	}
	d.Archive, d.Met = fmt.Sprintf("checked at %s by %s", k.Config.Archive.URL, by), k.ownArchive()
	// That may have taken hours, in which a pass may have begun, or a keeper have started with another file.
	if run, err = k.summary(run.Run); err != nil {
		return d, err
	}
	return d, cmp.Or(k.checkFilesAgree(k.resultDB.Guardians()), k.checkDeletion(run, force))
}

// checkFilesAgree refuses if some keeper demands what this one cannot check. Nothing says whose file is the newest.
func (k *keeper) checkFilesAgree(guardians results.Guardians) error {
	demands := k.demands(guardians)
	for _, name := range slices.Sorted(maps.Keys(demands)) {
		if demands[name] == k.ownArchive() {
			continue
		}
		cure := "restart every keeper with the same file"
		if k.Config.Node(name) == nil {
			cure += fmt.Sprintf(", or run `butterfly revoke %s` if that keeper has been removed", name)
		}
		return wire.Errorf(http.StatusConflict, "the cluster file of %s names an archive %s, and that of %s does not: %s", name, demands[name], k.Self.Name, cure)
	}
	return nil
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

// mayPurge reports whether a deletion is in a grace that may end: the run was found to meet what each keeper demands now.
func (k *keeper) mayPurge(d inventory.Deletion, guardians results.Guardians) bool {
	for _, demand := range k.demands(guardians) {
		if d.Met != demand && d.Met != inventory.Waived {
			return false
		}
	}
	return d.InGrace
}

func (k *keeper) purge(d *inventory.Deletion, guardians results.Guardians) {
	if k.mayPurge(*d, guardians) {
		d.Purge()
	}
}

// demands are the archives that a run must be in, by the keeper whose cluster file names each.
// A keeper that our own file lacks may be newer than that file, so it counts until it is revoked too.
func (k *keeper) demands(guardians results.Guardians) map[string]string {
	demands := map[string]string{}
	for name, g := range guardians {
		removed := k.Config.Node(name) == nil && k.Identity.Revocations.Check(auth.Credential{Name: name, Serial: g.Serial}) != nil
		if name != k.Self.Name && !removed {
			demands[name] = g.Archive
		}
	}
	if own := k.ownArchive(); own != "" {
		demands[k.Self.Name] = own
	}
	return demands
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

// ownGuardian is what the ledger's list should say of this keeper.
func (k *keeper) ownGuardian() results.Guardian {
	if k.Config.Archive == nil {
		return results.Guardian{}
	}
	return results.Guardian{Archive: k.ownArchive(), Serial: k.Identity.Leaf().SerialNumber.Int64()}
}

// declareArchive keeps the ledger told of the archive that this keeper's cluster file names.
func (k *keeper) declareArchive(ctx context.Context) {
	for clock.Sleep(ctx, choreEvery) {
		if k.resultDB.Problem() == nil && !k.archiveDeclared() {
			attempt, cancel := context.WithTimeout(ctx, deletionWait)
			_ = k.resultDB.SetGuardian(attempt, k.ownGuardian()) // a failure is tried again
			cancel()
		}
	}
}

func (k *keeper) archiveDeclared() bool {
	return k.resultDB.Guardians()[k.Self.Name] == k.ownGuardian()
}

// started is what an operator waits for after a restart, so by then the other keepers must be bound by this one's archive,
// and it must be able to show new results. One whose backups fail is as ready as it can be: it may be needed to make room for them.
func (k *keeper) started() error {
	err := k.ready()
	if err == nil && !k.archiveDeclared() {
		return wire.Errorf(http.StatusServiceUnavailable, "this keeper has not yet told the ledger whether there is an archive")
	}
	if err == nil && k.resultDB.FirstBackupPending() {
		return wire.Errorf(http.StatusServiceUnavailable, "this keeper shows no new result until its first backup of the ledger is in the stores")
	}
	return err
}

// checkDeletion refuses to delete a run that is unfinished, unless forced, and one that is receiving frames even then.
func (k *keeper) checkDeletion(run client.Run, force bool) error {
	k.mu.Lock()
	growing := k.view.Receiving(run.Run, time.Now())
	filling := k.view.Filling(run.Run, time.Now()) && run.Lost > 0
	short := k.view.Longest(run.Run) < run.Frames // the rest is soon recorded as lost, though the detector goes on
	k.mu.Unlock()
	incomplete := slices.IndexFunc(run.Passes, func(p client.Pass) bool { return !p.Over() })
	switch {
	case growing && !run.Ended:
		return wire.Errorf(http.StatusConflict, "run %d is open, and is receiving frames", run.Run)
	case filling, growing && short && run.Settled, force && growing && (run.BeyondEnd+run.Late > 0 || !run.Settled):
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

// checkNothingUnseen refuses a deletion that could take bytes which it has not seen.
func (k *keeper) checkNothingUnseen(run uint64, frames []inventory.Extent) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if s := k.view.MayHideNamesakes(frames); s != nil {
		return wire.Errorf(http.StatusConflict, "run %d has frames from an earlier version, which cannot be told from others of their names, and %s is silent or has a disk out of service: "+
			"bring that back, or take it out of the cluster file", run, s.Name)
	}
	return nil
}

// undeleteRun undoes a deletion that is in its grace.
func (k *keeper) undeleteRun(w http.ResponseWriter, r *http.Request, t target) error {
	if _, err := k.summary(t.Run); err != nil {
		return err
	}
	p, err := k.ledgerPremise(w, r, func() uint64 { return k.deletionVersion(t.Run) })
	if err != nil {
		return err
	}
	wasInGrace := false
	if err := k.commandDeletion(w, r, t.Run, p, func(d *inventory.Deletion, _ results.Guardians) {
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

func (k *keeper) deletionVersion(run uint64) uint64 {
	return uint64(max(k.resultDB.Deletions()[run].Step, k.runRecord(run).Deletion.Step))
}

// commandDeletion is changeDeletion for a client's request. One that is out of date takes an empty step, as a repeat does.
func (k *keeper) commandDeletion(w http.ResponseWriter, r *http.Request, run uint64, p premise, step func(*inventory.Deletion, results.Guardians)) error {
	overtaken := false
	err := k.changeDeletion(r.Context(), run, r.RemoteAddr, func(d *inventory.Deletion, guardians results.Guardians) {
		next, holds := *d, p.holdsAt(uint64(d.Step))
		step(&next, guardians)
		if overtaken = !holds && (next.InGrace != d.InGrace || next.Met != d.Met); holds {
			*d = next
		}
	})
	if err == nil && overtaken {
		return p.refuse(w, k.deletionVersion(run))
	}
	return err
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
