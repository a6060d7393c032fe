package keeper

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/halcyon-daq/butterfly/internal/auth"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/task"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// A definition outlasts every restart, so nothing is recorded that a keeper cannot afford to read again. Package task weighs it.
// If an earlier build has recorded such a pass, it is set aside: it gets no tasks, says `stalled`, and can be cancelled, or deleted with its run.

// maxKeys bounds the Keys of a run's record. It is above what groups and files can take, unless JSON has to escape their patterns.
const maxKeys = 128 << 10

var errLongKeys = fmt.Errorf("%w: the keys of a prompt pass may take %d bytes", task.ErrTooCostly, maxKeys)

// refusal is the answer to a definition with a mistake in it.
func refusal(mistake error) error {
	if errors.Is(mistake, task.ErrTooCostly) {
		return wire.Errorf(http.StatusRequestEntityTooLarge, "%w", mistake)
	}
	return wire.Errorf(http.StatusBadRequest, "%w", mistake)
}

// streamCount is the number of streams by which a run's passes are weighed.
func (k *keeper) streamCount(run inventory.RunRecord) int {
	if len(run.Streams) == 0 {
		return len(k.Config.Streams())
	}
	return len(run.Streams)
}

// setAside says why the keeper does no work on a pass, or is nil.
func (k *keeper) setAside(plan task.Plan, run inventory.RunRecord) error {
	if plan.Name == frame.Prompt && len(run.Keys) > maxKeys {
		return errLongKeys
	}
	return plan.Unaffordable(k.streamCount(run))
}

// checkBudget refuses a costly pass if those of its run, or of all runs, would cost too much together.
// An admin's redo is let through like a keeper's, since it mends results.
func (k *keeper) checkBudget(identity string, p results.Pass) error {
	if p.Redoes != "" && identity == auth.TokenPrefix+auth.AdminToken {
		return nil
	}
	own := k.excess(p.Run, p)
	if own == 0 {
		return nil
	}
	inRun, inAll := own, own
	for _, run := range k.resultDB.Runs() {
		cost := k.excess(run, k.resultDB.Passes(run)...)
		if inAll += cost; run == p.Run {
			inRun += cost
		}
	}
	const cure = "name fewer ranges or streams, or give shorter parameters or groups: a pass that costs at most %d needs no such room"
	switch {
	case inRun > task.RunCost:
		return refusal(fmt.Errorf("%w: it costs %d, and the costly passes of run %d would cost %d of %d; "+cure, task.ErrTooCostly, own, p.Run, inRun, task.RunCost, task.OrdinaryCost))
	case inAll > task.ClusterCost:
		return refusal(fmt.Errorf("%w: it costs %d, and the costly passes of all runs would cost %d of %d; "+cure, task.ErrTooCostly, own, inAll, task.ClusterCost, task.OrdinaryCost))
	}
	return nil
}

// excess adds up the costs of those of a run's passes that are more than ordinary. The prompt pass is never refused, and does not count.
func (k *keeper) excess(run uint64, passes ...results.Pass) (sum int) {
	streams := k.streamCount(k.runRecord(run))
	for _, p := range passes {
		if cost := k.planOf(p).Cost(streams); cost > task.OrdinaryCost && p.Name != frame.Prompt {
			sum += min(cost, task.MaxCost) // a keeper spends nothing on one that it has set aside
		}
	}
	return sum
}
