package passes

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// GetObjection answers the dashboard with what Client.Whole would say against a pass, or with an empty text.
func (m *Manager) GetObjection(w http.ResponseWriter, r *http.Request, t request.Target) error {
	pass, err := m.describe(r, t)
	if err != nil {
		return err
	}
	if err = cmp.Or(pass.Check(), pass.CheckSuspect()); err == nil && pass.MayAwaitRedo() {
		err = m.checkResults(r.Context(), t)
	}
	switch err = cmp.Or(err, pass.CheckDoubt()); {
	case err == nil:
		return wire.WriteJSON(w, http.StatusOK, "")
	case errors.Is(err, client.ErrIncomplete):
		return wire.WriteJSON(w, http.StatusOK, err.Error())
	}
	return wire.Errorf(http.StatusServiceUnavailable, "%v", err)
}

// checkResults stops at the first result that awaits a redo.
func (m *Manager) checkResults(ctx context.Context, t request.Target) error {
	inquiry := m.lineage.Inquire(t.Run)
	return m.db.List(ctx, t.Run, t.Pass, "", false, func(r results.Result, _ string) error {
		if len(inquiry.Judged) > task.MaxInputs {
			inquiry.Forget()
		}
		result, err := inquiry.Public(ctx, r)
		return cmp.Or(err, result.Check(t.Pass))
	})
}
