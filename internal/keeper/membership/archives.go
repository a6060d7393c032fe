package membership

import (
	"errors"
	"fmt"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/cluster"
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

func (m *Manager) hasEvicted(site string) bool {
	m.watch.Lock()
	defer m.watch.Unlock()
	for _, id := range m.watch.View.Runs() {
		record, _ := m.watch.View.Run(id)
		for _, archived := range record.Retention.Archived[site] {
			if !archived.Dropped().Empty() && !record.Purged() {
				return true
			}
		}
	}
	return false
}
