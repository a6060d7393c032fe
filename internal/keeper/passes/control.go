package passes

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// controlWithin bounds the wait for the ledger. A client that is refused can still try the other site.
const controlWithin = timing.LedgerSession

// An action is something that a person does to a pass. Given the pass as it
// stands, it returns the change to make, or nil if there is nothing to do.
type action func(r *http.Request, pass client.Pass) (func(*results.Control), error)

// Actions are the last words of the paths that control a pass.
func (m *Manager) Actions() map[string]action {
	return map[string]action{
		"pause":             pause,
		"cancel":            cancelPass,
		"accept-failures":   acceptFailures,
		"resume":            resume,
		"accept-parameters": acceptParameters,
		"accept-doubt":      m.acceptDoubt,
		"switch-build":      switchBuild,
	}
}

// pause also stops a pass that is complete, since a corrected end, a late frame or a lost output would set it going
// again.
func pause(_ *http.Request, pass client.Pass) (func(*results.Control), error) {
	if pass.State == client.Cancelled {
		return nil, nil
	}
	return func(c *results.Control) { c.Paused = true }, nil
}

// cancelPass only pauses a pass that is complete. That stops its results as surely, and the passes that read it go on.
func cancelPass(r *http.Request, pass client.Pass) (func(*results.Control), error) {
	if pass.Over() {
		return pause(r, pass)
	}
	return func(c *results.Control) { c.Cancelled = true }, nil
}

func acceptFailures(_ *http.Request, pass client.Pass) (func(*results.Control), error) {
	if pass.Over() && pass.Suspect == 0 {
		return nil, nil
	}
	return func(c *results.Control) { c.AcceptFailures = true }, nil
}

func resume(*http.Request, client.Pass) (func(*results.Control), error) {
	// The ledger refuses to take a cancellation back, whatever this keeper has heard so far.
	return func(c *results.Control) { c.Paused, c.Cancelled = false, false }, nil
}

func acceptParameters(_ *http.Request, pass client.Pass) (func(*results.Control), error) {
	if !pass.Conflict {
		return nil, nil // a conflict that nobody has seen yet must still stall the pass
	}
	return func(c *results.Control) { c.AcceptConflict = true }, nil
}

func switchBuild(r *http.Request, pass client.Pass) (func(*results.Control), error) {
	var wanted client.BuildSwitch
	if err := wire.ReadJSON(r, &wanted); err != nil {
		return nil, err
	}
	switch {
	case wanted.ProgramID == "":
		return nil, wire.Errorf(http.StatusBadRequest, `say which build: {"program_id": "ID"}`)
	case pass.Over() && wanted.ProgramID == pass.ProgramID:
		return nil, nil
	case pass.State == client.Cancelled, pass.Complete && pass.Suspect == 0:
		return nil, wire.Errorf(http.StatusConflict, "pass %s over run %d is %s: begin a new one", pass.Name, pass.Run,
			pass.State)
	case pass.Builds[wanted.ProgramID] == 0 && wanted.ProgramID != pass.ProgramID:
		return nil, wire.Errorf(http.StatusBadRequest, "no worker has build %.80q of program %q; they have %v",
			wanted.ProgramID, pass.Program, slices.Sorted(maps.Keys(pass.Builds)))
	}
	return func(c *results.Control) {
		if c.ProgramID != wanted.ProgramID {
			c.Switched, c.Overruled = true, c.Switched || c.AcceptFailures
			// It was the old build's failures that were accepted.
			c.ProgramID, c.AcceptFailures = wanted.ProgramID, false
		}
	}, nil
}

// ControlPass answers a request for an action with the pass as it then stands.
func (m *Manager) ControlPass(name string) request.Handler {
	return func(w http.ResponseWriter, r *http.Request, t request.Target) error {
		// The run may have begun only a moment ago.
		var pass client.Pass
		if err := watch.Await(
			r.Context(),
			func() (err error) { pass, err = m.progress.Pass(r.Context(), t); return err },
		); err != nil {
			return err
		}
		if err := m.mayChange(r, t, pass.Redoes); err != nil {
			return err
		}
		if pass.Over() || name == "accept-parameters" { // then it may do nothing, and so must not go by old news
			if err := m.watch.UpToDate(r.Context(), watch.Confirmed(watch.OnResults, t.Run)); err != nil {
				return wire.Errorf(http.StatusServiceUnavailable,
					"the pass was not changed, since this keeper may be behind: %v", err)
			}
			var err error
			if pass, err = m.progress.Pass(r.Context(), t); err != nil {
				return err
			}
		}
		change, err := m.Actions()[name](r, pass)
		if err != nil {
			return err
		}
		if change != nil {
			if err := m.commandControl(w, r, t, change); err != nil {
				return err
			}
			m.watch.AnnounceCommand(r.Context(), watch.ControlOf(t.Run, t.Pass))
			m.Log.Info("a pass was changed", "run", t.Run, "pass", t.Pass, "action", name, "client", r.RemoteAddr)
		}
		return m.answerChange(w, r, t)
	}
}

// commandControl is changeControl for a client's request. One that is out of date changes nothing.
func (m *Manager) commandControl(
	w http.ResponseWriter, r *http.Request, t request.Target, change func(*results.Control), among ...results.Pass,
) error {
	version := func() uint64 { return m.db.Control(t.Run, t.Pass).Commands }
	p, err := request.LedgerPremise(w, r, m.watch, watch.ControlOf(t.Run, t.Pass), m.db, version)
	if err != nil {
		return err
	}
	var overtaken, twin bool
	err = m.changeControl(r.Context(), t, func(c *results.Control) {
		next := *c
		change(&next)
		twin = p.HoldsAt(c.Commands) && p.MayBeLate(c.Commands) && mayUndo(*c, next)
		holds := p.HoldsAt(c.Commands) && !twin
		if overtaken = !holds && next != *c; holds {
			*c = next
			c.Commands++
		}
	}, among...)
	switch {
	case err != nil || !overtaken:
		return err
	case twin:
		return request.DemandVersion(w, version())
	}
	return p.Refuse(w, version())
}

// mayUndo reports whether a change could be one that was made before and then overruled. Cancelling is final.
func mayUndo(now, next results.Control) bool {
	return next.Paused != now.Paused && !next.Cancelled ||
		now.Overruled && (next.ProgramID != now.ProgramID || next.AcceptFailures != now.AcceptFailures)
}

func (m *Manager) changeControl(
	ctx context.Context, t request.Target, change func(*results.Control), among ...results.Pass,
) error {
	ctx, cancel := context.WithTimeout(ctx, controlWithin)
	defer cancel()
	switch err := m.db.ChangeControl(ctx, t.Run, t.Pass, change, among...); {
	case errors.Is(err, results.ErrCancelled):
		return wire.Errorf(http.StatusConflict, "pass %s over run %d was cancelled, which is final: begin a new one",
			t.Pass, t.Run)
	case err != nil:
		return wire.Errorf(http.StatusServiceUnavailable, "the ledger did not confirm the change: %v", err)
	}
	// The mirror has the change, but may not have told the cache of answers yet.
	m.watch.ResultsChanged(frame.Series{Run: t.Run, Pass: t.Pass})
	return nil
}
