package runs

import (
	"errors"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// EndRun records a run's length, or corrects it.
func (m *Manager) EndRun(w http.ResponseWriter, r *http.Request, t request.Target) error {
	var body struct {
		client.RunEnd
		Frames *uint32 `json:"frames"` // to tell 0 from none
	}
	if err := wire.ReadJSON(r, &body); err != nil {
		return err
	}
	if body.Frames == nil {
		return wire.Errorf(http.StatusBadRequest, `say how many frames each stream has: {"frames": N}`)
	}
	end := body.RunEnd
	end.Frames = *body.Frames

	if end.Check { // it may have overtaken the last frames, or the news of them
		_ = watch.Await(r.Context(), func() error { return m.checkEnd(t.Run, m.watch.RunRecord(t.Run), end) })
	}
	step := func(record inventory.RunRecord) (inventory.RunRecord, error) {
		if err := m.checkEnd(t.Run, record, end); err != nil {
			return record, err
		}
		return m.changeEnd(w, r, t.Run, record, m.watch.Begin(record).WithEnd(end.Frames))
	}
	switch err := m.decide(r.Context(), t.Run, step); {
	case errors.Is(err, watch.ErrUndecided):
		return m.queueEnd(w, r, t.Run, end, err)
	case err != nil:
		return err
	}
	m.watch.AnnounceCommand(r.Context(), watch.EndOf(t.Run))
	return m.answer(w, r, t.Run)
}

// queueEnd leaves an end for the ledger to decide. A correction is refused: it must know of all that it withdraws.
func (m *Manager) queueEnd(w http.ResponseWriter, r *http.Request, run uint64, end client.RunEnd, why error) error {
	record := m.watch.RunCopy(run)
	expected := record.Expected()
	if err := m.checkEnd(run, expected, end); err != nil {
		return err
	}
	if expected.Ended && expected.Frames != end.Frames {
		return unconfirmed("correcting the length of", run, why)
	}
	expected.EndVersion = record.EndVersion // only the ledger counts commands
	if _, err := m.changeEnd(w, r, run, expected, expected.WithEnd(end.Frames)); err != nil {
		return err
	}
	return m.answer(w, r, run, m.watch.Begin(record).EndRequest(end.Frames))
}

func unconfirmed(command string, run uint64, why error) error {
	return wire.Errorf(http.StatusServiceUnavailable, "%s run %d is not confirmed: %v", command, run, why)
}

// answer spreads a run's record with any queued requests, and answers with its summary.
// The status is 202 if neither the ledger nor a second location has a request, so that the other site may never hear.
func (m *Manager) answer(w http.ResponseWriter, r *http.Request, id uint64, queued ...inventory.RunRequest) error {
	status := http.StatusOK
	if heardElsewhere, err := m.watch.SpreadRun(r.Context(), id, queued...); err != nil {
		return err
	} else if len(queued) > 0 && !heardElsewhere {
		status = http.StatusAccepted
	}
	run, err := m.progress.Summary(id)
	if err != nil {
		return err
	}
	return wire.WriteJSON(w, status, run)
}

// changeEnd is a run's record with its next end, or with none, unless the request is out of date. Even a request that
// changes nothing else takes a version, so that one which was given up and is still on its way is refused.
func (m *Manager) changeEnd(
	w http.ResponseWriter, r *http.Request, run uint64, record, next inventory.RunRecord,
) (inventory.RunRecord, error) {
	p, err := request.PremiseOf(w, r, m.watch, watch.EndOf(run))
	holds, changes := p.HoldsAt(record.EndVersion), next.Ended != record.Ended || next.Frames != record.Frames
	switch {
	case err != nil:
		return record, err
	case r.Context().Err() != nil:
		return record, wire.Errorf(http.StatusServiceUnavailable, "the client has hung up")
	case p.Asks, changes && !holds:
		return record, p.Refuse(w, record.EndVersion)
	case changes && p.MayBeLate(record.EndVersion) && (!next.Ended || record.Lengths[next.Frames] > 0):
		// An end with a length that was never given is no copy of an earlier command.
		return record, request.DemandVersion(w, record.EndVersion)
	case !holds:
		return record, nil
	case m.lossesWouldReturn(run, next):
		return record, wire.Errorf(http.StatusConflict, "an earlier version recorded frames beyond the last of run %d "+
			"as lost, and new frames of those numbers would pass for lost too: take them under a new run's number", run)
	}
	return next, nil
}

func (m *Manager) lossesWouldReturn(run uint64, next inventory.RunRecord) bool {
	return m.watch.Snapshot(run).LossesWouldReturn(run, next)
}

// checkEnd compares an end with what the site has seen. One that is too short is certainly wrong.
// One that is too long may be right, since the last frames may be lost, late or out of this
// site's hearing, so it is refused only to a client that has asked for the check.
func (m *Manager) checkEnd(run uint64, record inventory.RunRecord, end client.RunEnd) error {
	view := m.watch.Snapshot(run)
	_, version := view.Run(run)
	longest, noRoom := view.Longest(run), watch.Read(m.watch, (*catalog.View).CheckRoomToBegin)
	stream, least := view.LongestUnbounded(run)
	goesByEnd := slices.ContainsFunc(
		view.Streams(run),
		func(s string) bool { return record.Bounds[s].To == nil },
	)
	switch {
	case record.Sequence == 0 && noRoom != nil:
		return wire.Errorf(http.StatusConflict, "run %d was not ended, since %w", run, noRoom)
	case end.Force || record.Ended && record.Frames == end.Frames:
		return nil
	case record.Ended && !end.Check:
		return wire.Errorf(http.StatusConflict, "run %d has already ended, with %d frames a stream", run, record.Frames)
	case version == 0 && end.Check:
		return m.watch.UnheardOf(run)
	case end.Frames < least:
		return wire.Errorf(http.StatusConflict,
			"run %d cannot end with %d frames a stream, since its longest stream has %d. "+
				"If %s alone is that long, say so with `butterfly run extent`. "+
				"If the later frames were sent by mistake, force the end: they are then kept, but not processed", run,
			end.Frames, least, stream)
	case end.Frames > longest && end.Check && goesByEnd:
		return wire.Errorf(http.StatusConflict,
			"the longest stream of run %d has %d frames, not %d, as far as %s has heard. "+
				"If %[3]d is right, force the end: frames that never arrive are then recorded as lost", run, longest,
			end.Frames, m.Self.Location)
	}
	return nil
}

// ReopenRun withdraws a run's end.
func (m *Manager) ReopenRun(w http.ResponseWriter, r *http.Request, t request.Target) error {
	err := m.decide(r.Context(), t.Run, func(record inventory.RunRecord) (inventory.RunRecord, error) {
		if err := m.watch.CheckHeardOf(t.Run); err != nil {
			return record, err
		}
		return m.changeEnd(w, r, t.Run, record, record.WithoutEnd())
	})
	if errors.Is(err, watch.ErrUndecided) {
		return unconfirmed("reopening", t.Run, err)
	} else if err != nil {
		return err
	}
	m.watch.AnnounceCommand(r.Context(), watch.EndOf(t.Run))
	return m.answer(w, r, t.Run)
}
