package buffer

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/buffer/custody"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// An orderConn is one connection that carries orders to a store. It is guarded by buffer.mu.
type orderConn struct {
	*protocol.Exchange[protocol.Order, protocol.Receipt]
	open    map[uint64]openOrder // those without a receipt, by number
	ordered chan struct{}        // there are some
	hangUp  context.CancelFunc

	batch orderBatch
}

type openOrder struct {
	*custody.Order
	given time.Time
}

// A buffer is filling once one part in backlogShare of it, beyond its pins, is in use.
const backlogShare = 8

// send has a store take a copy. The caller holds mu.
func (b *buffer) send(ctx context.Context, now time.Time, o *custody.Order) {
	req := protocol.TakeRequest{
		Key: o.Copy.Key, Sum: o.Copy.Sum, Size: o.Copy.Size, Mark: o.Copy.Mark,
		Incarnation: b.storage.IncarnationOf(o.Copy.Key), From: b.Self.Name, Rank: o.Rank, Insist: o.Insist,
		Scarce: o.Scarce,
	}
	used, pinned := b.custody.Usage()
	req.Filling = used-pinned > int64(b.Self.Capacity)/backlogShare
	if o.From != nil {
		req.From = o.From.Name
	}
	if b.storage.Run(req.Key.Run).Deleted() {
		req.Closed = o.Copy.Closed
	}
	conn := b.connect(ctx, o.To)
	conn.open[o.Number] = openOrder{o, now}
	if len(conn.batch.orders) == 0 {
		b.gathering = append(b.gathering, conn)
	}
	conn.batch.add(protocol.Order{Number: o.Number, Take: &req})
}

// dispatch sends the batches that are due, and says how soon the next will be, up to a limit. The caller holds mu.
func (b *buffer) dispatch(now time.Time, limit time.Duration) time.Duration {
	b.gathering = slices.DeleteFunc(b.gathering, func(conn *orderConn) bool {
		wait := conn.batch.due.Sub(now)
		if wait > 0 && len(conn.batch.orders) > 0 {
			limit = min(limit, wait)
			return false
		}
		conn.flush(now)
		return true
	})
	return limit
}

func (conn *orderConn) flush(now time.Time) {
	if orders := conn.batch.take(now); len(orders) > 0 {
		conn.Send(orders...)
		clock.Wake(conn.ordered)
	}
}

// cancel calls orders off. The caller holds mu.
func (b *buffer) cancel(orders []*custody.Order) {
	for _, o := range orders {
		if conn := b.orders[o.To]; conn != nil {
			conn.flush(time.Now()) // the order may be among those
			conn.Send(protocol.Order{Number: o.Number, Needless: o.Needless()})
		}
	}
}

// connect finds the connection to a store, or opens it. The caller holds mu.
func (b *buffer) connect(ctx context.Context, store *cluster.Node) *orderConn {
	if conn := b.orders[store]; conn != nil {
		return conn
	}
	conn := &orderConn{
		Exchange: protocol.NewOrders(), open: map[uint64]openOrder{}, ordered: make(chan struct{}, 1),
	}
	ctx, conn.hangUp = context.WithCancel(ctx)
	b.orders[store] = conn
	b.tasks.Go(func() {
		defer conn.hangUp()
		if conn.Open(ctx, b.Client, store) == nil {
			b.readReceipts(ctx, store, conn)
		}
		b.tell(func(c *custody.Custody) {
			delete(b.orders, store)
			for _, number := range slices.Sorted(maps.Keys(conn.open)) {
				c.Broke(time.Now(), conn.open[number].Order)
			}
		})
	})
	return conn
}

// readReceipts returns when the connection has failed, or has long been idle.
func (b *buffer) readReceipts(ctx context.Context, store *cluster.Node, conn *orderConn) {
	for b.awaitOrders(ctx, conn) {
		receipts, err := conn.Receive()
		if err != nil {
			return
		}
		b.tell(func(*custody.Custody) {
			for _, receipt := range receipts {
				b.takeReceipt(store, conn, receipt)
			}
		})
	}
}

// takeReceipt tells custody of a receipt. The caller holds mu.
func (b *buffer) takeReceipt(store *cluster.Node, conn *orderConn, receipt protocol.Receipt) {
	c, now := b.custody, time.Now()
	c.StoreSays(
		now,
		store,
		custody.Load{Busy: receipt.Busy, Full: receipt.Full, Outpaced: receipt.Outpaced, Behind: receipt.Behind},
	)
	open := conn.open[receipt.Number]
	switch o := open.Order; {
	case o == nil:
	case receipt.Status == http.StatusOK:
		c.Taken(now, o, receipt.Boot)
		b.firstCopies.taken(o.Copy)
		b.outage.taken()
		conn.batch.trip = now.Sub(open.given)
	case receipt.Status == http.StatusBadGateway:
		c.Broke(now, o)
	default:
		c.Refused(now, o)
	}
	delete(conn.open, receipt.Number)
}

// awaitOrders waits until a receipt is due, since a store that owes none is silent. It reports whether one is.
func (b *buffer) awaitOrders(ctx context.Context, conn *orderConn) bool {
	for {
		b.mu.Lock()
		due := len(conn.open) > 0
		b.mu.Unlock()
		if due {
			return true
		}
		select {
		case <-conn.ordered:
		case <-time.After(wire.IdleTimeout):
			return false
		case <-ctx.Done():
			return false
		}
	}
}
