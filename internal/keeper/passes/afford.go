package passes

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// Refusal is the answer to a definition with a mistake in it.
func Refusal(mistake error) error {
	if errors.Is(mistake, task.ErrTooCostly) {
		return wire.Errorf(http.StatusRequestEntityTooLarge, "%w", mistake)
	}
	return wire.Errorf(http.StatusBadRequest, "%w", mistake)
}

// checkBudget refuses a costly pass if those of its run, or of all runs, would cost too much together, and one
// that ends too long a chain. An admin's redo is let through like a keeper's, since it mends results.
func (m *Manager) checkBudget(identity string, p results.Pass) error {
	if p.Redoes != "" && identity == auth.TokenPrefix+auth.AdminToken {
		return nil
	}
	if err := checkDepth(p, m.db.Passes(p.Run)); err != nil {
		return Refusal(err)
	}
	own := m.excess(p.Run, p)
	if own == 0 {
		return nil
	}
	inRun, inAll := own, own
	for _, run := range m.db.Runs() {
		cost := m.excess(run, m.db.Passes(run)...)
		if inAll += cost; run == p.Run {
			inRun += cost
		}
	}
	const cure = "name fewer ranges or streams, or give shorter parameters or groups: " +
		"a pass that costs at most %d needs no such room"
	switch {
	case inRun > task.RunCost:
		return Refusal(fmt.Errorf("%w: it costs %d, and the costly passes of run %d would cost %d of %d; "+cure,
			task.ErrTooCostly, own, p.Run, inRun, task.RunCost, task.OrdinaryCost))
	case inAll > task.ClusterCost:
		return Refusal(fmt.Errorf("%w: it costs %d, and the costly passes of all runs would cost %d of %d; "+cure,
			task.ErrTooCostly, own, inAll, task.ClusterCost, task.OrdinaryCost))
	}
	return nil
}

// excess adds up the costs of those of a run's passes that are more than ordinary. The prompt pass is never refused,
// and does not count.
func (m *Manager) excess(run uint64, passes ...results.Pass) (sum int) {
	streams := m.tasks.StreamCount(m.watch.RunRecord(run))
	for _, p := range passes {
		if cost := m.db.PlanOf(p).Cost(streams); cost > task.OrdinaryCost && p.Name != frame.Prompt {
			sum += min(cost, task.MaxCost) // a keeper spends nothing on one that it has set aside
		}
	}
	return sum
}
