package membership

import (
	"errors"
	"fmt"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

// checkArchives refuses to drop or move an archive that has evicted frames, unless it is given up.
func (m *Manager) checkArchives(next *cluster.Config, givenUp []string) error {
	var problems []error
	for _, site := range m.Config.Sites {
		stays := m.Config.Now().Retention.Archives[site].Place() == next.Retention.Archives[site].Place()
		if !stays && !slices.Contains(givenUp, site+"-archive") && m.hasEvicted(site) {
			problems = append(problems, fmt.Errorf("the file removes %s's archive or changes its address, and frames "+
				"have been evicted to it. If that is meant, add `--give-up %[1]s-archive`", site))
		}
	}
	return errors.Join(problems...)
}

// hasEvicted goes by the ledger's mirror too, so that it can be the premise of a new map.
func (m *Manager) hasEvicted(site string) bool {
	evicts := func(record inventory.RunRecord) bool {
		for _, archived := range record.Retention.Archived[site] {
			if !archived.Dropped().Union(archived.Returning.Minus(archived.Lacks)).Empty() && !record.Purged() {
				return true
			}
		}
		return false
	}
	if slices.ContainsFunc(m.db.StoredRuns(), func(r results.StoredRun) bool { return evicts(r.RunRecord) }) {
		return true
	}
	m.watch.Lock()
	defer m.watch.Unlock()
	return slices.ContainsFunc(m.watch.View.Runs(), func(id uint64) bool {
		record, _ := m.watch.View.Run(id)
		return evicts(record)
	})
}
