package passes

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/tasks"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// Nothing is stored about quotas. Each keeper works out what an owner uses from the ledger's passes and the stores'
// inventories, so a restart forgets nothing, and no count can drift.

// maxLargest bounds the passes that are listed of one owner.
const maxLargest = 1000

// GetOwners answers with what each owner uses, and may use.
func (m *Manager) GetOwners(w http.ResponseWriter, r *http.Request, _ request.Target) error {
	only, list := r.URL.Query().Get("name"), []client.Owner{}
	owners := m.progress.Owners(func(name string) bool { return only == "" || name == only })
	for _, name := range slices.Sorted(maps.Keys(owners)) {
		o, limit := owners[name], m.Config.Now().Limit(name)
		o.Name, o.Weight = name, limit.Weight
		o.MaxOwnPasses, o.MaxOutputBytes = limit.OwnPasses, int64(limit.OutputBytes)
		if only == "" {
			o.Largest = nil
		}
		slices.SortStableFunc(o.Largest, func(a, b client.OwnedPass) int {
			return cmp.Compare(b.OutputBytes, a.OutputBytes)
		})
		o.Largest = o.Largest[:min(len(o.Largest), maxLargest)]
		list = append(list, o)
	}
	return wire.WriteJSON(w, http.StatusOK, list)
}

// EnforceQuotas keeps the passes of owners who have reached their quota of bytes from going on.
// It also lets stores keep the owners who have none to a share of their room.
func (m *Manager) EnforceQuotas(ctx context.Context) {
	for queue := m.watch.NewQueue(); clock.Tick(ctx, watch.ChoreEvery); {
		if len(queue.Take()) == 0 {
			continue
		}
		m.tasks.SetAtQuota(m.atQuota(func(string) bool { return true }))
		parts := m.progress.OwnersParts()
		maps.DeleteFunc(parts, func(owner string, _ float32) bool {
			return owner == "" || owner == auth.TokenPrefix+auth.AdminToken ||
				m.Config.Now().Limit(owner).OutputBytes > 0
		})
		m.tasks.SetOwnersParts(parts)
	}
}

// atQuota picks those of some owners whose outputs have reached their quotas.
func (m *Manager) atQuota(among func(owner string) bool) map[string]bool {
	config, reached := m.Config.Now(), map[string]bool{}
	if !config.LimitsOutputs() {
		return nil
	}
	for name, o := range m.progress.Owners(among) {
		if quota := int64(config.Limit(name).OutputBytes); quota > 0 && o.OutputBytes >= quota {
			reached[name] = true
		}
	}
	return reached
}

// checkQuotas refuses its owner a new pass beyond either quota. An admin may still redo that owner's passes.
func (m *Manager) checkQuotas(identity string, p results.Pass) error {
	if p.Owner != identity {
		return nil
	}
	own := len(slices.DeleteFunc(m.db.Passes(p.Run), func(other results.Pass) bool { return other.Owner != identity }))
	if quota := m.Config.Now().Limit(identity).OwnPasses; quota > 0 && own >= quota {
		return wire.Errorf(http.StatusConflict, "%s owns %d passes in run %d, and so may begin no more: "+
			"ask an admin to raise `own_passes` under `limits` in the cluster file", identity, own, p.Run)
	}
	if m.atQuota(func(owner string) bool { return owner == identity })[identity] {
		return wire.Errorf(http.StatusConflict, "%s", tasks.QuotaReached(identity))
	}
	return nil
}
