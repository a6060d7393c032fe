package passes

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// Opening a run begins its prompt pass in the ledger, so the ledger has the order of openings, and no clock comes into
// it. Two kinds of run are out of place there: one that was opened without the ledger, and one whose frames began the
// pass long before it was opened. The first says so in its record, and the second shows in its Sequence. Where either
// matters, no run is named.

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

// CheckOrder is the check of an answer that rests on all runs, whichever the path names.
func (m *Manager) CheckOrder(r *http.Request, _ request.Target) error {
	return m.watch.UpToDate(r.Context(), watch.AllConfirmed(watch.OnResults))
}

// GetRunBefore answers with the run that was opened last before the given one.
func (m *Manager) GetRunBefore(w http.ResponseWriter, _ *http.Request, t request.Target) error {
	id, err := m.lastRunBefore(t.Run)
	if err != nil {
		return err
	}
	run, err := m.progress.Summary(id)
	if err != nil {
		return err
	}
	return wire.WriteJSON(w, http.StatusOK, run)
}

// lastRunBefore is runBefore for the runs that this keeper knows. CheckOrder says whether those are all.
func (m *Manager) lastRunBefore(number uint64) (uint64, error) {
	apart := m.otherSiteIsSilent()
	var others []placedRun
	for _, id := range m.watch.Runs() {
		if id != number {
			others = append(others, m.placed(id))
		}
	}
	return runBefore(m.placed(number), others, apart)
}

func (m *Manager) placed(id uint64) placedRun {
	return placedRun{m.watch.RunRecord(id), id, m.db.BegunAt(id, frame.Prompt)}
}

func (m *Manager) otherSiteIsSilent() bool {
	return !slices.ContainsFunc(m.watch.UpSources(), func(s *catalog.Source) bool {
		return s.Location == m.Config.OtherSite(m.Self.Location)
	})
}

// placed reports whether a run has its place in the order. Otherwise it comes after all others.
func (r placedRun) placed() bool { return r.Opened != 0 || r.Ended }

// between reports whether the ledger puts a run after last and before own.
func (r placedRun) between(last, own placedRun) bool {
	return r.place > last.place && (!own.placed() || r.place < own.place)
}

// mayPrecede reports whether the Sequences allow that a run came before own.
func (r placedRun) mayPrecede(own placedRun) bool { return !own.placed() || r.Sequence <= own.Sequence }

const withoutLedger = "was opened without the ledger"

func unsure(own, run placedRun, why string) error {
	return wire.Errorf(http.StatusConflict,
		"cannot tell which run was opened before run %d, since run %d %s: name the run by its number", own.id, run.id,
		why)
}

// runBefore finds the run that was opened last before own, which need not have been opened yet.
// It passes over restored runs, and refuses if that run was deleted. apart says that the other site cannot be heard.
func runBefore(own placedRun, others []placedRun, apart bool) (uint64, error) {
	switch {
	case own.restored():
		return 0, unsure(own, own, "was restored from the archive")
	case own.placed() && (own.Unconfirmed || own.place == 0):
		return 0, unsure(own, own, withoutLedger)
	}
	others = slices.DeleteFunc(slices.Clone(others), func(r placedRun) bool {
		return r.restored() || r.Deleted() && r.Opened == 0
	})
	var last placedRun
	for _, r := range others {
		if r.Opened != 0 && !r.Deleted() && r.between(last, own) {
			last = r
		}
	}
	if err := checkNoneBetween(last, own, others, apart); err != nil {
		return 0, err
	}
	if last.place == 0 {
		return 0, wire.Errorf(http.StatusNotFound, "no run was opened before run %d", own.id)
	}
	return last.id, nil
}

// checkNoneBetween refuses if one of the other runs may have been opened after last and before own.
func checkNoneBetween(last, own placedRun, others []placedRun, apart bool) error {
	for _, r := range others {
		switch {
		case r.Deleted(): // a purged run may have no place, but has its Sequence
			if r.mayPrecede(own) && r.Sequence >= last.Sequence || r.between(last, own) {
				return wire.Errorf(http.StatusConflict,
					"run %d, which was opened before run %d, was deleted: name the run by its number", r.id, own.id)
			}
		case r.Opened == 0:
			if apart && r.mayPrecede(own) && (r.Sequence == 0 || r.Sequence >= last.Sequence) {
				return unsure(own, r, "may have been opened at the other site, which does not answer")
			}
		default:
			if why := r.whyOutOfPlace(last, own); why != "" {
				return unsure(own, r, why)
			}
		}
	}
	return nil
}

// whyOutOfPlace says why the ledger's place for an opened run cannot be believed, if that matters. Or it is empty.
func (r placedRun) whyOutOfPlace(last, own placedRun) string {
	switch {
	case r.place == 0, r.Unconfirmed && r.place >= last.place:
		if r.mayPrecede(own) || r.id == last.id {
			return withoutLedger
		}
	case last.place != 0 && r.contradicts(last), own.placed() && r.contradicts(own):
		return "was not opened in the order in which the passes began"
	}
	return ""
}
