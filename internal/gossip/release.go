package gossip

import (
	"fmt"

	"github.com/halcyon-daq/butterfly/internal/cluster"
)

// The release f8cda1f has this build's protocol number, but the two cannot work together. Its manual says to upgrade
// during a run, one node at a time, waiting for /readyz. That must stop at the first node, or the buffers fill.

// noteRelease remembers whether a keeper's last message was that of a build which knows the cluster's map.
func (s *Service) noteRelease(keeper string, knowsMaps bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.outdated[keeper] = !knowsMaps
}

// CheckRelease fails if a keeper was of an earlier release when this node started, and has not been upgraded.
func (s *Service) CheckRelease() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, keeper := range s.others("", cluster.Keeper) {
		if s.outdated[keeper.Name] {
			return fmt.Errorf("%s runs an earlier release, which cannot work beside this one: "+
				"upgrade all nodes together, between runs, as CHANGELOG.md says", keeper.Name)
		}
	}
	return nil
}
