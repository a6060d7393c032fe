package membership

import (
	"errors"
	"fmt"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// checkArchives refuses to drop or move an archive that has evicted frames, unless it is given up.
func (m *Manager) checkArchives(next *cluster.Config, givenUp []string) error {
	var problems []error
	for _, site := range m.Config.Sites {
		if !m.archiveStays(site, next) && !slices.Contains(givenUp, site+"-archive") && m.hasEvicted(site) {
			problems = append(problems, fmt.Errorf("the file removes %s's archive or changes its address, and frames "+
				"have been evicted to it. If that is meant, add `--give-up %[1]s-archive`", site))
		}
	}
	return errors.Join(problems...)
}

// archiveStays reports whether a file has a site's archive where it is. A keeper that has trusted no map cannot tell
// whether its own file or the map is right about that, so either will do.
func (m *Manager) archiveStays(site string, next *cluster.Config) bool {
	place := func(file *cluster.Config) uint32 { return file.Retention.Archives[site].Place() }
	_, memory := m.Maps.Memory()
	if _, mapped := m.Maps.Unwarranted(); memory.Trusted == nil && mapped != nil && place(mapped) != 0 {
		return place(next) == place(mapped) || place(next) != 0 && place(next) == place(m.Config.Now())
	}
	return place(next) == place(m.Config.Now())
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
	return slices.ContainsFunc(m.watch.Runs(), func(id uint64) bool { return evicts(m.watch.RunRecord(id)) })
}
