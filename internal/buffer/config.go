package buffer

import (
	"context"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/buffer/custody"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// takeUp has the buffer follow a new map of the cluster.
func (b *buffer) takeUp(ctx context.Context, config *cluster.Config) {
	if b.config.Swap(config) == config {
		return
	}
	streams := config.TakenBy(b.Self)
	if before := b.streams.Swap(&streams); before != nil && !slices.Equal(*before, streams) {
		go b.recallFrom(ctx, "", time.Time{}) // which names other buffers have taken
	}
	b.tell(func(c *custody.Custody) { c.SetConfig(config, b.Self) })
	placement := config.Placement().Prepare() // not under the lock, which uploads need
	b.tell(func(c *custody.Custody) {
		c.SetPlacement(placement)
		b.followContacts(ctx)
	})
}
