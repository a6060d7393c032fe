package store

import (
	"cmp"
	"context"
	"errors"
	"net/http"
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

// serveOrders carries out a buffer's orders, until its connection ends.
func (s *store) serveOrders(ctx context.Context, buffer wire.Peer, receipts *protocol.Receipts) {
	var tasks sync.WaitGroup
	ctx, stop := context.WithCancel(ctx)
	defer tasks.Wait()
	defer stop()
	open := newOpenOrders()
	// The buffer would give up on a store that owes it a receipt and is silent.
	tasks.Go(func() { open.beat(ctx, func() { receipts.Send(s.receiver.receipt(buffer)) }) })
	for {
		order, err := receipts.Receive()
		switch {
		case err != nil:
			return
		case order.Take == nil && order.Needless:
			open.cancel(order.Number, errNeedless)
		case order.Take == nil:
			open.cancel(order.Number, nil)
		case order.Take.Check() != nil || open.count() >= maxOpenOrders:
			receipts.Send(protocol.Receipt{Number: order.Number, Status: http.StatusBadRequest})
		default:
			ctx := open.begin(ctx, order.Number)
			tasks.Go(func() {
				defer open.end(order.Number)
				receipts.Send(s.carryOut(ctx, buffer, order))
			})
		}
	}
}

func (s *store) carryOut(ctx context.Context, buffer wire.Peer, order protocol.Order) protocol.Receipt {
	sched.GrowStack()
	if order.Take.From == buffer.Name {
		s.receiver.setScarce(buffer, order.Take.Scarce)
	}
	s.orders.Add(1)
	taken, err := s.take(ctx, buffer, *order.Take)
	status := http.StatusOK
	if err != nil {
		status = cmp.Or(wire.Status(err), http.StatusInternalServerError)
	}
	receipt := s.receiver.receipt(buffer)
	receipt.Number, receipt.Status, receipt.Boot = order.Number, status, taken.Boot
	return receipt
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
	q := &r.queue
	return protocol.Receipt{Busy: q.Busy(), Full: q.Full(), Outpaced: q.Outpaced(r.Config.Node(buffer.Name))}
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
