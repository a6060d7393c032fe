package passes

import (
	"net/http"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/lineage"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

func (m *Manager) doubts(r *http.Request, t request.Target) ([]lineage.Doubt, error) {
	doubts, err := m.lineage.Inquire(t.Run).Doubts(r.Context(), t.Pass)
	if err != nil {
		return nil, wire.Errorf(http.StatusServiceUnavailable, "cannot tell whether the pass is in doubt: %v", err)
	}
	return doubts, nil
}

// acceptDoubt accepts the doubts that a pass has now, and no later one.
func (m *Manager) acceptDoubt(r *http.Request, pass client.Pass) (func(*results.Control), error) {
	doubts, err := m.doubts(r, request.Target{Run: pass.Run, Pass: pass.Name})
	if len(doubts) == 0 {
		return nil, err
	}
	return func(c *results.Control) {
		for _, d := range doubts {
			c.Accept(d.ID)
		}
	}, nil
}
