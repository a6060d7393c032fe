package gossip

import (
	"context"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// Seek repeats CatchUp while the node reaches none of those that it follows, until ctx ends. It is for a node that
// nobody calls, which could not otherwise learn that they have all moved.
func (s *Service) Seek(ctx context.Context, network wire.Network) {
	for clock.Sleep(ctx, hold) {
		if s.isAlone() {
			s.CatchUp(ctx, network)
		}
	}
}

func (s *Service) isAlone() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !slices.ContainsFunc(s.followed(), func(n *cluster.Node) bool { return !s.unreached[n] })
}
