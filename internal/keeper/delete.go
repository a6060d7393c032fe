package keeper

import (
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// deleteRun hides a run and begins its grace. Nothing is removed until that is over.
func (k *keeper) deleteRun(w http.ResponseWriter, r *http.Request, t target) error {
	run, err := k.summary(t.Run)
	if err != nil {
		return err
	}
	force, now := r.URL.Query().Get("force") == "true", r.URL.Query().Get("now") == "true"
	record := k.begunRecord(t.Run)
	switch {
	case now && !record.Deleted():
		// It takes two requests, so that no single mistyped number destroys a run.
		return wire.Errorf(http.StatusConflict, "run %d is not deleted, so it has no grace to cut short: delete it first", t.Run)
	case now && record.Deletion.GraceLeft() > 0:
		record = record.WithDeletion(milliTime(record.Deletion.At), 0)
		k.Log.Warn("cutting short the grace of a deleted run", "run", t.Run, "client", r.RemoteAddr)
	case !record.Deleted():
		if err := k.checkDeletion(run, force); err != nil {
			return err
		}
		record = record.WithDeletion(clock.Now(), k.Config.DeleteGrace)
		k.Log.Warn("deleting a run", "run", t.Run, "frames", run.Saved, "grace", k.Config.DeleteGrace.String(), "client", r.RemoteAddr)
	}
	return k.changeRun(w, r, t.Run, record, http.StatusOK)
}

// checkDeletion refuses to delete a run that is unfinished, unless forced. A run that is receiving
// frames is refused even then, since buffers turn away the frames of a deleted run.
func (k *keeper) checkDeletion(run client.Run, force bool) error {
	k.mu.Lock()
	receiving, quiet := k.view.Receiving(run.Run, time.Now()), k.view.Quiet(run.Run, time.Now(), k.awake)
	k.mu.Unlock()
	incomplete := slices.IndexFunc(run.Passes, func(p client.Pass) bool { return !p.Over() })
	switch {
	case receiving:
		return wire.Errorf(http.StatusConflict, "run %d is open, and is receiving frames", run.Run)
	case force && !run.Ended && !quiet:
		return wire.Errorf(http.StatusServiceUnavailable, "run %d is open, and may be receiving frames: this keeper has not heard every buffer for long enough to tell. "+
			"If the run is over, end it first", run.Run)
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

// undeleteRun undoes a deletion. It succeeds only once two locations know, since a keeper
// that heard from neither could otherwise go on to purge the run.
func (k *keeper) undeleteRun(w http.ResponseWriter, r *http.Request, t target) error {
	if _, err := k.summary(t.Run); err != nil {
		return err
	}
	record := k.begunRecord(t.Run)
	if record.Purged() || record.Deleted() && record.Deletion.GraceLeft() == 0 {
		return wire.Errorf(http.StatusGone, "run %d was deleted, and the grace for undoing that is over", t.Run)
	}
	// A run that is not known to be deleted gets the record too: the deletion may be on its way here.
	locations, err := k.recordRun(r.Context(), t.Run, record.WithoutDeletion())
	if err != nil {
		return err
	}
	if locations < 2 {
		return wire.Errorf(http.StatusServiceUnavailable, "only one location has heard that run %d is to be kept, so the others may still remove it: undelete it at the other site too", t.Run)
	}
	k.Log.Warn("undeleted a run", "run", t.Run, "client", r.RemoteAddr)
	return k.getRun(w, r, t)
}
