package store

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/base/sched"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// maxOpenOrders is several times what a buffer has on order at a whole site.
const maxOpenOrders = 8192

// errNeedless is the one cause of a request's end that also ends a copy which has begun.
var errNeedless = errors.New("its buffer no longer needs it")

func needless(ctx context.Context) bool { return errors.Is(context.Cause(ctx), errNeedless) }

// openOrders are those of one connection that have no receipt yet.
type openOrders struct {
	begun chan struct{} // there are some

	mu      sync.Mutex
	callOff map[uint64]context.CancelCauseFunc
}

func newOpenOrders() *openOrders {
	return &openOrders{begun: make(chan struct{}, 1), callOff: map[uint64]context.CancelCauseFunc{}}
}

// An openOrder is one that has no receipt yet. Its context ends when it is called off.
type openOrder struct {
	protocol.Order
	ctx context.Context
}

// An orderDesk is the store's end of one buffer's connection.
type orderDesk struct {
	*store
	buffer   wire.Peer
	receipts *protocol.Receipts
	open     *openOrders
	tasks    sync.WaitGroup
}

// serveOrders carries out a buffer's orders, until its connection ends.
func (s *store) serveOrders(ctx context.Context, buffer wire.Peer, receipts *protocol.Receipts) {
	d := &orderDesk{store: s, buffer: buffer, receipts: receipts, open: newOpenOrders()}
	ctx, stop := context.WithCancel(ctx)
	defer d.tasks.Wait()
	defer stop()
	// The buffer would give up on a store that owes it a receipt and is silent.
	d.tasks.Go(func() { d.open.beat(ctx, func() { receipts.Send(s.receiver.receipt(buffer)) }) })
	for {
		orders, err := receipts.Receive()
		if err != nil {
			return
		}
		for _, sp := range s.formSpans(d.accept(ctx, orders)) {
			if len(sp.members) == 1 {
				d.takeAlone(sp.members...)
			} else {
				d.tasks.Go(func() { s.takeSpan(sp, d) })
			}
		}
	}
}

// accept takes in some messages, and returns the new orders among them.
func (d *orderDesk) accept(ctx context.Context, orders []protocol.Order) (opened []openOrder) {
	var own *protocol.TakeRequest // the last that is to be fetched from the buffer itself
	for _, order := range orders {
		switch {
		case order.Take == nil && order.Needless:
			d.open.cancel(order.Number, errNeedless)
		case order.Take == nil:
			d.open.cancel(order.Number, nil)
		case order.Take.Check() != nil || d.open.count() >= maxOpenOrders:
			d.receipts.Send(protocol.Receipt{Number: order.Number, Status: http.StatusBadRequest})
		default:
			opened = append(opened, openOrder{order, d.open.begin(ctx, order.Number)})
			if order.Take.From == d.buffer.Name {
				own = order.Take
			}
		}
	}
	if own != nil {
		d.receiver.setScarce(d.buffer, own.Scarce)
	}
	d.orders.Add(int64(len(opened)))
	return opened
}

// takeAlone has each of some orders carried out by itself.
func (d *orderDesk) takeAlone(orders ...*member) {
	for _, o := range orders {
		d.tasks.Go(func() {
			sched.GrowStack()
			taken, err := d.take(o.ctx, d.buffer, *o.Take)
			status := http.StatusOK
			if err != nil {
				status = cmp.Or(wire.Status(err), http.StatusInternalServerError)
			}
			d.answer(status, taken.Boot, o)
		})
	}
}

// answer ends some orders, which have fared alike.
func (d *orderDesk) answer(status int, boot uint64, orders ...*member) {
	if len(orders) == 0 {
		return
	}
	receipts := slices.Repeat([]protocol.Receipt{d.receiver.receipt(d.buffer)}, len(orders))
	for i, o := range orders {
		receipts[i].Number, receipts[i].Status, receipts[i].Boot = o.Number, status, boot
		d.open.end(o.Number)
	}
	d.receipts.Send(receipts...)
}

// setScarce takes in a buffer's word on its uplink.
func (r *receiver) setScarce(buffer wire.Peer, scarce bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n := r.Config.Node(buffer.Name); n != nil { // or it has just left the map
		r.queue.SetScarce(n, scarce)
	}
}

// receipt says only how loaded the store is.
func (r *receiver) receipt(buffer wire.Peer) protocol.Receipt {
	r.mu.Lock()
	defer r.mu.Unlock()
	q, from := &r.queue, r.Config.Node(buffer.Name)
	return protocol.Receipt{Busy: q.Busy(), Full: q.Full(), Outpaced: q.Outpaced(from), Behind: q.Behind(from)}
}

// beat calls send once a second, while there are open orders.
func (o *openOrders) beat(ctx context.Context, send func()) {
	for clock.Await(ctx, o.begun) {
		for clock.Sleep(ctx, timing.Ping) && o.count() > 0 {
			send()
		}
	}
}

func (o *openOrders) count() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.callOff)
}

func (o *openOrders) begin(ctx context.Context, number uint64) context.Context {
	o.mu.Lock()
	defer o.mu.Unlock()
	ctx, o.callOff[number] = context.WithCancelCause(ctx)
	clock.Wake(o.begun)
	return ctx
}

func (o *openOrders) cancel(number uint64, cause error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if callOff := o.callOff[number]; callOff != nil {
		callOff(cause)
	}
}

func (o *openOrders) end(number uint64) {
	o.cancel(number, nil)
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.callOff, number)
}
