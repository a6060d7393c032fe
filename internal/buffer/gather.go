package buffer

import (
	"time"

	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// A store pays once for the small frames that are ordered together. So such orders leave at most batchesInATrip times
// in the time that one takes to be carried out, which adds an eighth to that on average. See journal/spans.md.
const batchesInATrip, longestGathering = 4, 25 * time.Millisecond

// An orderBatch is the orders that have gathered for one store. A lone frame does not wait, nor does a large one.
type orderBatch struct {
	orders []protocol.Order
	due    time.Time
	trip   time.Duration // how long the store's last order took
}

func (b *orderBatch) add(o protocol.Order) {
	if b.orders = append(b.orders, o); !disk.IsSmall(o.Take.Size) {
		b.due = time.Time{}
	}
}

// take empties the batch, and begins the next.
func (b *orderBatch) take(now time.Time) (orders []protocol.Order) {
	if orders, b.orders = b.orders, nil; len(orders) > 0 {
		b.due = now.Add(min(b.trip/batchesInATrip, longestGathering))
	}
	return orders
}
