package keeper

import (
	"context"
	"errors"
	"net/http"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// endRun records a run's length, or corrects it.
func (k *keeper) endRun(w http.ResponseWriter, r *http.Request, t target) error {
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

	err := k.checkEnd(t.Run, end)
	if err != nil && end.Check {
		// The end may have overtaken the last frames, or the news of them.
		err = await(r.Context(), func() error { return k.checkEnd(t.Run, end) })
	}
	if err != nil {
		return err
	}
	record := k.begunRecord(t.Run)
	return k.changeEnd(w, r, t.Run, record, record.WithEnd(end.Frames))
}

// changeEnd records a run's next end, or that it has none, unless the request is out of date.
func (k *keeper) changeEnd(w http.ResponseWriter, r *http.Request, run uint64, record, next inventory.RunRecord) error {
	p, err := premiseOf(r)
	switch changes := next.EndVersion() != record.EndVersion(); {
	case err != nil:
		return err
	case r.Context().Err() != nil: // this is all that guards a request with no version
		return wire.Errorf(http.StatusServiceUnavailable, "the client has hung up")
	case changes && !p.holdsAt(record.EndVersion()):
		return p.refuse(w, record.EndVersion())
	case record.Ended && !next.Ended:
		k.Log.Warn("reopening a run", "run", run, "frames", record.Frames, "client", r.RemoteAddr)
	case record.Ended && changes:
		k.Log.Warn("correcting the length of a run", "run", run, "from", record.Frames, "to", next.Frames, "client", r.RemoteAddr)
	}
	return k.changeRun(w, r, run, next)
}

// checkEnd compares an end with what the site has seen. One that is too short is certainly wrong.
// One that is too long may be right, since the last frames may be lost, late or out of this
// site's hearing, so it is refused only to a client that has asked for the check.
func (k *keeper) checkEnd(run uint64, end client.RunEnd) error {
	k.mu.Lock()
	record, version := k.view.Run(run)
	longest := k.view.Longest(run)
	k.mu.Unlock()
	switch {
	case end.Force || record.Ended && record.Frames == end.Frames:
		return nil
	case record.Ended && !end.Check:
		return wire.Errorf(http.StatusConflict, "run %d has already ended, with %d frames a stream", run, record.Frames)
	case version == 0 && end.Check:
		return k.unheardOf(run)
	case end.Frames < longest:
		return wire.Errorf(http.StatusConflict, "run %d cannot end with %d frames a stream, since its longest stream has %d. "+
			"If the later frames were sent by mistake, force the end: they are then kept, but not processed", run, end.Frames, longest)
	case end.Frames > longest && end.Check:
		return wire.Errorf(http.StatusConflict, "the longest stream of run %d has %d frames, not %d, as far as %s has heard. "+
			"If %[3]d is right, force the end: frames that never arrive are then recorded as lost", run, longest, end.Frames, k.Self.Location)
	}
	return nil
}

// reopenRun withdraws a run's end.
func (k *keeper) reopenRun(w http.ResponseWriter, r *http.Request, t target) error {
	if _, err := k.summary(t.Run); err != nil {
		return err
	}
	record := k.begunRecord(t.Run)
	next := record.WithoutEnd()
	// An end that was given up may still be on its way. So a reopening takes a step even in an open run, but a repeat of it takes none.
	if p, _ := premiseOf(r); !record.Ended && p != unconditional && (p.asks || p.holdsAt(record.EndVersion())) {
		next = record.WithEnd(0).WithoutEnd()
	}
	return k.changeEnd(w, r, t.Run, record, next)
}

var errNoRun = errors.New("has not heard of run")

// checkHeardOf fails as summary does, without the work of making one.
func (k *keeper) checkHeardOf(run uint64) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.hearResults()
	if _, version := k.view.Run(run); version == 0 {
		return k.unheardOf(run)
	}
	return nil
}

func (k *keeper) unheardOf(run uint64) error {
	return wire.Errorf(http.StatusNotFound, "%s %w %d", k.Self.Location, errNoRun, run)
}

// confirmUnheard passes an answer on. If it is unheardOf, it stands only if two locations and the site's other keepers do not know the run either.
func (k *keeper) confirmUnheard(ctx context.Context, run uint64, answer error) error {
	if !errors.Is(answer, errNoRun) {
		return answer
	}
	if k.readRun(ctx, run) >= 2 && k.catchUpWithPeers(ctx, run) == nil {
		if _, err := k.summary(run); err != nil {
			return answer
		}
	}
	return wire.Errorf(http.StatusServiceUnavailable, "this keeper had not heard of run %d, but it is behind or cut off: ask again, or ask another", run)
}
