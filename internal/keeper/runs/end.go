package runs

import (
	"net/http"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/wire"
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

	err := m.checkEnd(t.Run, end)
	if err != nil && end.Check {
		// The end may have overtaken the last frames, or the news of them.
		err = watch.Await(r.Context(), func() error { return m.checkEnd(t.Run, end) })
	}
	if err != nil {
		return err
	}
	record := m.watch.BegunRecord(t.Run)
	return m.changeEnd(w, r, t.Run, record, record.WithEnd(end.Frames))
}

// changeEnd records a run's next end, or that it has none, unless the request is out of date.
func (m *Manager) changeEnd(
	w http.ResponseWriter, r *http.Request, run uint64, record, next inventory.RunRecord,
) error {
	p, err := request.PremiseOf(r)
	switch changes := next.EndVersion() != record.EndVersion(); {
	case err != nil:
		return err
	case r.Context().Err() != nil: // this is all that guards a request with no version
		return wire.Errorf(http.StatusServiceUnavailable, "the client has hung up")
	case changes && !p.HoldsAt(record.EndVersion()):
		return p.Refuse(w, record.EndVersion())
	case m.lossesWouldReturn(run, next):
		return wire.Errorf(http.StatusConflict, "an earlier version recorded frames beyond the last of run %d "+
			"as lost, and new frames of those numbers would pass for lost too: take them under a new run's number", run)
	case record.Ended && !next.Ended:
		m.Log.Warn("reopening a run", "run", run, "frames", record.Frames, "client", r.RemoteAddr)
	case record.Ended && changes:
		m.Log.Warn("correcting the length of a run", "run", run, "from", record.Frames, "to", next.Frames, "client",
			r.RemoteAddr)
	}
	return m.changeRun(w, r, run, next)
}

func (m *Manager) lossesWouldReturn(run uint64, next inventory.RunRecord) bool {
	m.watch.Lock()
	defer m.watch.Unlock()
	return m.watch.View.LossesWouldReturn(run, next)
}

// checkEnd compares an end with what the site has seen. One that is too short is certainly wrong.
// One that is too long may be right, since the last frames may be lost, late or out of this
// site's hearing, so it is refused only to a client that has asked for the check.
func (m *Manager) checkEnd(run uint64, end client.RunEnd) error {
	m.watch.Lock()
	record, version := m.watch.View.Run(run)
	longest := m.watch.View.Longest(run)
	m.watch.Unlock()
	switch {
	case end.Force || record.Ended && record.Frames == end.Frames:
		return nil
	case record.Ended && !end.Check:
		return wire.Errorf(http.StatusConflict, "run %d has already ended, with %d frames a stream", run, record.Frames)
	case version == 0 && end.Check:
		return m.watch.UnheardOf(run)
	case end.Frames < longest:
		return wire.Errorf(http.StatusConflict,
			"run %d cannot end with %d frames a stream, since its longest stream has %d. "+
				"If the later frames were sent by mistake, force the end: they are then kept, but not processed", run,
			end.Frames, longest)
	case end.Frames > longest && end.Check:
		return wire.Errorf(http.StatusConflict,
			"the longest stream of run %d has %d frames, not %d, as far as %s has heard. "+
				"If %[3]d is right, force the end: frames that never arrive are then recorded as lost", run, longest,
			end.Frames, m.Self.Location)
	}
	return nil
}

// ReopenRun withdraws a run's end.
func (m *Manager) ReopenRun(w http.ResponseWriter, r *http.Request, t request.Target) error {
	if _, err := m.progress.Summary(t.Run); err != nil {
		return err
	}
	record := m.watch.BegunRecord(t.Run)
	next := record.WithoutEnd()
	// An end that was given up may still be on its way. So a reopening takes a step even in an open run, but a repeat
	// of it takes none.
	if p, _ := request.PremiseOf(r); !record.Ended && p != request.Unconditional &&
		(p.Asks || p.HoldsAt(record.EndVersion())) {
		next = record.WithEnd(0).WithoutEnd()
	}
	return m.changeEnd(w, r, t.Run, record, next)
}
