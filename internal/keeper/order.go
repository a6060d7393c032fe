package keeper

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// Opening a run begins its prompt pass in the ledger, so the ledger has the order of openings, and no clock comes into it.
// Two kinds of run are out of place there: one that was opened without the ledger, and one whose frames began the pass long before
// it was opened. The first says so in its record, and the second shows in its Sequence. Where either matters, no run is named.

// A placedRun is a run's record, and the revision at which its prompt pass began, or 0.
type placedRun struct {
	inventory.RunRecord
	id    uint64
	place int64
}

func (r placedRun) restored() bool { return r.Parameters[client.RestoredFrom] != "" }

// contradicts reports whether the ledger and the Sequences put two runs in opposite orders.
func (r placedRun) contradicts(o placedRun) bool {
	return cmp.Compare(r.place, o.place)*cmp.Compare(r.Sequence, o.Sequence) < 0
}

// checkOrder is the check of an answer that rests on all runs, whichever the path names.
func (k *keeper) checkOrder(r *http.Request, _ target) error {
	return k.confirmRuns(r.Context(), onResults)
}

func (k *keeper) getRunBefore(w http.ResponseWriter, _ *http.Request, t target) error {
	apart := !slices.ContainsFunc(k.upSources(), func(s *catalog.Source) bool { return s.Location == k.Config.OtherSite(k.Self.Location) })
	var own placedRun
	var others []placedRun
	k.mu.Lock()
	for _, id := range k.view.Runs() {
		record, _ := k.view.Run(id)
		if run := (placedRun{record, id, k.resultDB.BegunAt(id, frame.Prompt)}); id == t.Run {
			own = run
		} else {
			others = append(others, run)
		}
	}
	k.mu.Unlock()
	own.id = t.Run
	id, err := runBefore(own, others, apart)
	if err != nil {
		return err
	}
	run, err := k.summary(id)
	if err != nil {
		return err
	}
	return wire.WriteJSON(w, http.StatusOK, run)
}

// runBefore finds the run that was opened last before own, which need not have been opened yet.
// It passes over restored runs, and refuses if that run was deleted. apart says that the other site cannot be heard.
func runBefore(own placedRun, others []placedRun, apart bool) (uint64, error) {
	unsure := func(run placedRun, why string) (uint64, error) {
		return 0, wire.Errorf(http.StatusConflict, "cannot tell which run was opened before run %d, since run %d %s: name the run by its number", own.id, run.id, why)
	}
	const unconfirmed = "was opened without the ledger"
	placed := own.Opened != 0 || own.Ended // or else it comes after all others
	switch {
	case own.restored():
		return unsure(own, "was restored from the archive")
	case placed && (own.Unconfirmed || own.place == 0):
		return unsure(own, unconfirmed)
	}
	others = slices.DeleteFunc(slices.Clone(others), func(r placedRun) bool { return r.restored() || r.Deleted() && r.Opened == 0 })
	var last placedRun
	for _, r := range others {
		if r.Opened != 0 && !r.Deleted() && r.place > last.place && (!placed || r.place < own.place) {
			last = r
		}
	}
	for _, r := range others {
		mayPrecede := !placed || r.Sequence <= own.Sequence
		switch {
		case r.Deleted(): // a purge takes its place away, and leaves its Sequence
			if mayPrecede && r.Sequence >= last.Sequence || r.place > last.place && (!placed || r.place < own.place) {
				return 0, wire.Errorf(http.StatusConflict, "run %d, which was opened before run %d, was deleted: name the run by its number", r.id, own.id)
			}
		case r.Opened == 0:
			if apart && mayPrecede && (r.Sequence == 0 || r.Sequence >= last.Sequence) {
				return unsure(r, "may have been opened at the other site, which does not answer")
			}
		case r.place == 0, r.Unconfirmed && r.place >= last.place:
			if mayPrecede || r.id == last.id {
				return unsure(r, unconfirmed)
			}
		case last.place != 0 && r.contradicts(last), placed && r.contradicts(own):
			return unsure(r, "was not opened in the order in which the passes began")
		}
	}
	if last.place == 0 {
		return 0, wire.Errorf(http.StatusNotFound, "no run was opened before run %d", own.id)
	}
	return last.id, nil
}
