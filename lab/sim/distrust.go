package sim

import (
	"cmp"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func (r *runHistory) suspect() string { return cmp.Or(r.lastWorker, "nobody") }

// distrustsStand checks the marks on the results of a pass that has no redo. A result that was listed before its worker
// was distrusted is incomplete, whatever has happened to the run or the ledger since. No other worker's result is.
func (w *world) distrustsStand(k *process, r *runHistory, listed map[frame.Key]client.Result) *Violation {
	for _, key := range slices.SortedFunc(maps.Keys(listed), frame.Key.Compare) {
		result := listed[key]
		var may, must bool
		for _, c := range r.calls {
			if c.worker == result.Worker {
				may, must = may || c.mayHaveWorked(), must || c.succeeded() && slices.Contains(c.seen, key)
			}
		}
		if result.Incomplete && !may || !result.Incomplete && must {
			return w.inCalm(4, "%s marks the result of %s against what was distrusted: %+v", k.Name, key, result)
		}
	}
	return nil
}
