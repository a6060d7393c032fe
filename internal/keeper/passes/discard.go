package passes

import (
	"net/http"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/lineage"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// An admin gets the room of a later pass's outputs back by discarding them. The ledger records that, and cancels the
// pass in the same step. Each site then deletes whatever copies it sees, for as long as the run exists, so one that was
// away or comes back with an old disk does too.

// DiscardPass gives a pass's outputs up. Its results stay.
func (m *Manager) DiscardPass(w http.ResponseWriter, r *http.Request, t request.Target) error {
	// A pass that reads this one may have just begun at another keeper.
	if err := m.db.CatchUp(r.Context()); err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "cannot tell which passes run %d has: %v", t.Run, err)
	}
	if _, err := m.progress.Pass(r.Context(), t); err != nil {
		return err
	}
	passes := m.db.Passes(t.Run)
	first := lineage.FirstOf(t.Pass, passes)
	if first == frame.Prompt {
		return wire.Errorf(http.StatusConflict,
			"the outputs of the prompt pass and of its redos go only with their run")
	}
	for _, p := range passes {
		if p.Input == "" || lineage.FirstOf(p.Input, passes) != first {
			continue
		}
		if reader, err := m.progress.Pass(r.Context(), request.Target{Run: t.Run, Pass: p.Name}); err != nil {
			return err
		} else if !reader.Over() {
			return wire.Errorf(http.StatusConflict, "pass %s still needs these outputs: wait for it, or cancel it",
				p.Name)
		}
	}
	if err := m.commandControl(
		w,
		r,
		t,
		func(c *results.Control) { c.Cancelled, c.Discarded = true, true },
	); err != nil {
		return err
	}
	m.Log.Warn("a pass's outputs were discarded", "run", t.Run, "pass", t.Pass, "by", wire.Bearer(r), "client",
		r.RemoteAddr)
	return m.GetPass(w, r, t)
}
