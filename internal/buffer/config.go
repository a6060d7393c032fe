package buffer

import (
	"context"

	"github.com/halcyon-daq/butterfly/internal/buffer/custody"
	"github.com/halcyon-daq/butterfly/internal/cluster"
)

// takeUp has the buffer follow a new map of the cluster.
func (b *buffer) takeUp(ctx context.Context, config *cluster.Config) {
	if b.config.Swap(config) == config {
		return
	}
	b.streams.Store(new(config.Takers().StreamsOf(b.Self.Name)))
	b.tell(func(c *custody.Custody) {
		c.SetConfig(config, b.Self)
		b.followContacts(ctx)
	})
}
