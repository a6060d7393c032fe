package runs

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/deletion"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// DeleteRun hides a run and begins its grace. Nothing is removed until that is over.
func (m *Manager) DeleteRun(w http.ResponseWriter, r *http.Request, t request.Target) error {
	before := m.lifeOf(t.Run, m.watch.RunRecord(t.Run)) // first, so that the summary is no older
	run, err := m.progress.Summary(t.Run)
	if err != nil {
		return err
	}
	sign, err := wire.Signer(r)
	if err != nil {
		return err
	}
	p, err := m.deletionPremise(w, r, t.Run)
	if err != nil {
		return err
	}
	force := r.URL.Query().Get("force") == "true"
	// A repeat changes nothing, but is answered by the ledger all the same.
	step := func(*inventory.RunRecord, results.Guardians) error { return nil }
	stored, guardians := m.db.StoredRun(t.Run), m.db.Guardians()
	inLedger := stored.Deletion
	switch deleted := run.Purged && !inLedger.InGrace ||
		!run.Deleted.IsZero() && m.purger.MayPurge(stored.RunRecord, guardians); {
	case r.URL.Query().Get("now") == "true":
		// It takes two requests, so that no single mistyped number destroys a run.
		var twins []inventory.Extent
		var unproven error
		request.ShowingLife(w, func() {
			if m.purger.MayPurge(stored.RunRecord, guardians) {
				twins, unproven = m.provePurge(r.Context(), t.Run, inLedger, force)
			} else {
				inLedger = inventory.Deletion{} // nothing is proven
			}
		})
		step = m.signed(t.Run, sign, m.endGrace(t.Run, inLedger, twins, unproven))
	case !deleted || force && run.Late > 0:
		checked, err := m.prepareDeletion(w, r, run, force)
		if err != nil {
			return err
		}
		step = m.signed(t.Run, sign, m.beginGrace(t.Run, before, checked))
	}
	if err := m.commandDeletion(w, r, t.Run, p, step); err != nil {
		return err
	}
	if !m.watch.RunRecord(t.Run).Deleted() {
		return wire.Errorf(http.StatusConflict, "run %d is not deleted, or has just been undeleted: delete it first",
			t.Run)
	}
	return m.GetRun(w, r, t)
}

// provePurge finds a deletion's twins, and says why the run may not be purged now, if it may not.
func (m *Manager) provePurge(
	ctx context.Context, run uint64, d inventory.Deletion, force bool,
) ([]inventory.Extent, error) {
	unproven := m.purger.Prove(ctx, run, d, force)
	twins, uncompared := m.purger.Twins(ctx, run, d)
	if force {
		return twins, unproven
	}
	return twins, cmp.Or(unproven, uncompared)
}

// signed is a step that leaves the deletion with an admin's warrant, without which no machine removes anything.
func (m *Manager) signed(run uint64, sign auth.AdminSigner, step deletion.Step) deletion.Step {
	return func(record *inventory.RunRecord, guardians results.Guardians) error {
		err := step(record, guardians)
		if err == nil && record.Deleted() {
			record.Deletion.Sign(m.Config.Name, run, sign)
		}
		return err
	}
}

// A life is what the ledger says of a run that a deletion's checks rest on.
type life struct {
	opened, ended       bool
	frames, corrections uint32
	passes              int
}

func (m *Manager) lifeOf(run uint64, r inventory.RunRecord) life {
	return life{r.Opened != 0, r.Ended, r.Frames, r.Corrections, len(m.db.Passes(run))}
}

// beginGrace is the step that deletes a run, unless that has changed since its checks began.
func (m *Manager) beginGrace(run uint64, before life, checked inventory.Deletion) deletion.Step {
	return func(record *inventory.RunRecord, guardians results.Guardians) error {
		if m.lifeOf(run, record.Expected()) != before {
			return wire.Errorf(http.StatusServiceUnavailable,
				"run %d is not deleted, since it was opened, ended or given a pass while it was checked", run)
		}
		d, grace := &record.Deletion, m.purger.Grace(record.Deletion, guardians)
		d.Delete(clock.Now().UnixMilli(), checked.Hidden)
		d.Archive, d.Met, d.Grace = checked.Archive, checked.Met, grace
		return nil
	}
}

// endGrace is the step that purges a run, with the twins and the proof that were found for its deletion.
func (m *Manager) endGrace(
	run uint64, surveyed inventory.Deletion, twins []inventory.Extent, unproven error,
) deletion.Step {
	return func(record *inventory.RunRecord, guardians results.Guardians) error {
		if record.Deletion.Step != surveyed.Step {
			twins = nil
		}
		if site := m.purger.LackingArchive(*record); site != "" && record.Deletion.InGrace {
			return wire.Errorf(http.StatusConflict, "%s's archive has lost frames of run %d since its deletion: wait "+
				"until they are copied again, or first delete it again with --skip-archive-check, and with --force "+
				"if they are gone for good", site, run)
		}
		switch d := record.Deletion; {
		case !m.purger.MayPurge(*record, guardians):
		case !surveyed.InGrace || d.At != surveyed.At:
			return wire.Errorf(http.StatusServiceUnavailable, "the deletion of run %d has just changed: ask again", run)
		case unproven != nil:
			return wire.Errorf(http.StatusConflict, "run %d is not purged: %v", run, unproven)
		}
		if m.purger.Purge(record, twins, guardians); record.Deletion.InGrace {
			return wire.Errorf(http.StatusConflict, "run %d was deleted without a look at the archive that the "+
				"keepers' files now name: delete it again first", run)
		}
		return nil
	}
}

// prepareDeletion makes every check of a new deletion, and returns what the ledger is to record.
func (m *Manager) prepareDeletion(
	w http.ResponseWriter, r *http.Request, run client.Run, force bool,
) (none inventory.Deletion, _ error) {
	if err := m.checkDeletion(run, force); err != nil {
		return none, err
	}
	if err := m.lineage.CheckNoMarkRestsOn(r.Context(), run.Run); err != nil && !force {
		return none, err
	}
	checked, err := m.deletable(w, r, run, force)
	if err == nil {
		err = m.checkNothingUnseen(run.Run, checked.Hidden, force)
	}
	return checked, err
}

// deletable finds the frames that a deletion is to name, and what it is to record of the archive. If the archive
// is checked they are the very frames in its bundles, so any other that turns up is kept as a late frame.
func (m *Manager) deletable(
	w http.ResponseWriter, r *http.Request, run client.Run, force bool,
) (d inventory.Deletion, err error) {
	by := sender(r)
	switch guardians := m.db.Guardians(); {
	case len(m.purger.Demands(guardians)) == 0:
		return inventory.Deletion{Hidden: m.survey(r.Context(), run.Run)}, nil
	case r.URL.Query().Get("skip_archive_check") == "true":
		return inventory.Deletion{
			Hidden: m.survey(r.Context(), run.Run), Archive: "check skipped by " + by, Met: inventory.Waived,
		}, nil
	default:
		if err := m.purger.CheckFilesAgree(guardians); err != nil {
			return d, err
		}
	}
	if run.Purged {
		return d, wire.Errorf(http.StatusConflict,
			"the late frames of run %d are in no bundle: to delete them, skip the archive's check", run.Run)
	}
	config := m.Config.Now()
	request.ShowingLife(w, func() { d.Hidden, err = m.checkArchives(r.Context(), config, run.Run, false) })
	if err != nil {
		return d, err
	}
	var places []string
	for _, archive := range config.Archives() {
		places = append(places, archive.URL)
	}
	d.Archive, d.Met = fmt.Sprintf("checked at %s by %s", strings.Join(places, " and "), by), config.Demand()
	// That may have taken hours, in which a pass may have begun, or a keeper have started with another file.
	if run, err = m.progress.Summary(run.Run); err != nil {
		return d, err
	}
	return d, cmp.Or(m.purger.CheckFilesAgree(m.db.Guardians()), m.checkDeletion(run, force))
}

// checkDeletion refuses to delete a run that is unfinished, unless forced, and one that is receiving frames even then.
func (m *Manager) checkDeletion(run client.Run, force bool) error {
	var receiving, filling bool
	var unsure time.Duration
	m.watch.Inspect(func(view *catalog.View) {
		now := time.Now()
		receiving, unsure = view.Receiving(run.Run, now), view.UnsureFor(run.Run, now)
		filling = view.Filling(run.Run, now) && run.Lost > 0
	})
	awaited := awaitsFrames(run, m.watch.Snapshot(run.Run).Longest(run.Run), force)
	switch {
	case receiving && !run.Ended:
		return wire.Errorf(http.StatusConflict, "run %d is open, and is receiving frames", run.Run)
	case filling, receiving && awaited:
		return wire.Errorf(http.StatusConflict, "run %d has ended, but is receiving frames", run.Run)
	}
	if err := checkFinished(run); err != nil && !force {
		return err
	}
	if unsure > 0 && awaited {
		return wire.Errorf(http.StatusServiceUnavailable, "run %d may be receiving frames, and this keeper has only "+
			"just started: ask another, or ask again in %s", run.Run, unsure.Round(time.Second))
	}
	return nil
}

// awaitsFrames reports whether a frame that has just come suggests that the detector is still sending the run.
// longest is the length of its longest stream.
func awaitsFrames(run client.Run, longest uint32, force bool) bool {
	// The rest of a short run is soon recorded as lost, though the detector goes on.
	return !run.Ended || longest < run.Frames && run.Settled || force && (run.BeyondEnd+run.Late > 0 || !run.Settled)
}

func checkFinished(run client.Run) error {
	incomplete := slices.IndexFunc(run.Passes, func(p client.Pass) bool { return !p.Over() })
	switch {
	case !run.Settled:
		return wire.Errorf(http.StatusConflict,
			"run %d is open, or has frames that are neither saved nor lost, or a silent buffer may have some", run.Run)
	case run.Late > 0:
		return wire.Errorf(http.StatusConflict, "run %d has %d late frames, which its deletion did not see: "+
			"`butterfly run undelete %[1]d` makes them a part of it", run.Run, run.Late)
	case run.BeyondEnd > 0:
		return wire.Errorf(http.StatusConflict,
			"run %d has %d frames beyond its end, which have not been processed or exported", run.Run, run.BeyondEnd)
	case incomplete >= 0:
		return wire.Errorf(http.StatusConflict, "pass %s over run %d is not complete: wait for it, or cancel it",
			run.Passes[incomplete].Name, run.Run)
	}
	return nil
}

// survey asks the buffers and stores which frames of a run they have. What only a silent one has is not deleted.
func (m *Manager) survey(ctx context.Context, run uint64) (seen []inventory.Extent) {
	ctx, cancel := context.WithTimeout(ctx, deletion.Wait)
	defer cancel()
	var nodes []*cluster.Node
	for _, s := range m.watch.UpSources() {
		nodes = append(nodes, s.Node)
	}
	byStream := map[string]inventory.Extent{}
	answers, _ := watch.AskAll(ctx, m.Client, protocol.Survey, nodes, run)
	for _, answer := range answers {
		for _, e := range answer.Value {
			byStream[e.Stream] = byStream[e.Stream].Join(e)
		}
	}
	for _, e := range m.watch.RunRecord(run).Retention.Extents() { // a recall may be bringing these back
		byStream[e.Stream] = byStream[e.Stream].Join(e)
	}
	for _, stream := range slices.Sorted(maps.Keys(byStream)) {
		seen = append(seen, byStream[stream])
	}
	return seen
}

// checkNothingUnseen refuses a deletion that could take bytes which it has not seen.
func (m *Manager) checkNothingUnseen(run uint64, frames []inventory.Extent, force bool) error {
	err := watch.Read(m.watch, func(view *catalog.View) error { return view.CheckNoNamesakes(frames, force) })
	if err != nil {
		return wire.Errorf(http.StatusConflict,
			"run %d has frames from an earlier version, which cannot be told from others of their names, and %w",
			run, err)
	}
	return nil
}

// UndeleteRun undoes a deletion that is in its grace.
func (m *Manager) UndeleteRun(w http.ResponseWriter, r *http.Request, t request.Target) error {
	if _, err := m.progress.Summary(t.Run); err != nil {
		return err
	}
	p, err := m.deletionPremise(w, r, t.Run)
	if err != nil {
		return err
	}
	wasInGrace := false
	if err := m.commandDeletion(w, r, t.Run, p, func(record *inventory.RunRecord, _ results.Guardians) error {
		wasInGrace = record.Deletion.InGrace
		record.Deletion.Undelete()
		return nil
	}); err != nil {
		return err
	}
	if m.watch.RunRecord(t.Run).Purged() && !wasInGrace {
		return wire.Errorf(http.StatusGone, "run %d was deleted, and the grace for undoing that is over", t.Run)
	}
	return m.GetRun(w, r, t)
}

func (m *Manager) deletionPremise(w http.ResponseWriter, r *http.Request, run uint64) (request.Premise, error) {
	version := func() uint64 { return m.purger.Version(run) }
	return request.LedgerPremise(w, r, m.watch, watch.DeletionOf(run), m.db, version)
}

// commandDeletion takes a step for a client's request. One that is out of date takes an empty step, as a repeat does.
func (m *Manager) commandDeletion(
	w http.ResponseWriter, r *http.Request, run uint64, p request.Premise, step deletion.Step,
) error {
	var overtaken, twin bool
	checked := func(record *inventory.RunRecord, guardians results.Guardians) error {
		was, wasDeleted := record.Deletion, record.Deleted()
		err := step(record, guardians)
		holds := p.HoldsAt(uint64(was.Step))
		// A purge may have been meant for a grace that has since been withdrawn.
		purges := was.InGrace && !record.Deletion.InGrace && len(was.Withdrawn) > 0
		twin = holds && p.MayBeLate(uint64(was.Step)) && (record.Deleted() != wasDeleted || purges)
		if overtaken = false; !holds || twin {
			overtaken = record.Deletion.InGrace != was.InGrace || record.Deletion.Met != was.Met
			record.Deletion = was
		}
		return err
	}
	err := m.purger.Change(r.Context(), run, sender(r), r.Method != http.MethodDelete, checked)
	switch {
	case err != nil:
		return err
	case !overtaken:
		m.watch.AnnounceCommand(r.Context(), watch.DeletionOf(run))
		return nil
	case twin:
		return request.DemandVersion(w, m.purger.Version(run))
	}
	return p.Refuse(w, m.purger.Version(run))
}

// sender says who made a request, for the record.
func sender(r *http.Request) string { return fmt.Sprintf("%s from %s", wire.Bearer(r), r.RemoteAddr) }
