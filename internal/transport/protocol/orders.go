package protocol

import (
	"context"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A buffer gives a store its Takes over one wire.Duplex. The store answers each when it is done, in any order, and
// gives up the rest when the connection ends. The messages are framed as pieces' are.
const ordersPath = "/bulk/orders"

// After a write of several messages, more are likely to follow, and gather for gatherTime.
const gatherTime = 2 * time.Millisecond

// An Order is a Take, under a number that is not 0. With no Take, it calls off the order of that number.
type Order struct {
	_      struct{} `cbor:",toarray"`
	Number uint64
	Take   *TakeRequest
	// Needless has a copy that is called off stop even if it has begun.
	Needless bool
}

// A Receipt ends an Order, also one that was called off. With the number 0, it only says that the store is at work.
type Receipt struct {
	_      struct{} `cbor:",toarray"`
	Number uint64
	// Status is an HTTP status. With 200 the copy is durable, and that word holds while the store's Boot does.
	Status int
	Boot   uint64
	// Busy says that the store's disks or its own network have little time to spare.
	Busy bool
	// Full says that they have next to none, so that it is the store which keeps copies waiting.
	Full bool
	// Outpaced says that this buffer's copies come much more slowly than the other site's, or that none of those do.
	Outpaced bool
	// Behind says that copies wait for its disks after they have arrived, and that quicker sources have not been seen.
	Behind bool
}

// An Exchange is one end of such a connection. Each write carries all the messages that are waiting.
type Exchange[Out, In any] struct {
	conn   *wire.Duplex
	toSend chan struct{}

	mu      sync.Mutex
	unsent  []byte
	waiting int // the messages in that
}

// NewOrders makes a buffer's end. It takes orders at once, and sends them when it has been opened.
func NewOrders() *Exchange[Order, Receipt] {
	return &Exchange[Order, Receipt]{toSend: make(chan struct{}, 1)}
}

// Open connects to a store, until ctx ends.
func (e *Exchange[Out, In]) Open(ctx context.Context, c *wire.Client, store *cluster.Node) (err error) {
	if e.conn, err = c.Duplex(ctx, store, ordersPath); err == nil {
		go e.write(ctx)
	}
	return err
}

// ServeOrders gives serve the store's end of each buffer's connection. The context ends when serve returns.
func ServeOrders(life context.Context, s *wire.Server, serve func(context.Context, wire.Peer, *Receipts)) {
	s.Duplex(ordersPath, []cluster.Role{cluster.Buffer}, func(d *wire.Duplex) {
		ctx, stop := context.WithCancel(life)
		defer stop()
		e := &Receipts{conn: d, toSend: make(chan struct{}, 1)}
		go e.write(ctx)
		serve(ctx, d.Caller, e)
	})
}

// Receipts is a store's end.
type Receipts = Exchange[Receipt, Order]

// Send queues some messages. It never waits.
func (e *Exchange[Out, In]) Send(messages ...Out) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, m := range messages {
		e.unsent = appendMessage(e.unsent, m)
	}
	e.waiting += len(messages)
	clock.Wake(e.toSend)
}

// maxReceived bounds the messages that Receive gives at once.
const maxReceived = 1024

// Receive waits for the other end's next message, and gives it with those that have come with it.
func (e *Exchange[Out, In]) Receive() (messages []In, _ error) {
	for len(messages) == 0 || e.conn.Buffered() > 0 && len(messages) < maxReceived {
		messages = append(messages, *new(In))
		if err := readMessage(e.conn, &messages[len(messages)-1]); err != nil {
			return nil, err
		}
	}
	return messages, nil
}

func (e *Exchange[Out, In]) write(ctx context.Context) {
	for clock.Await(ctx, e.toSend) {
		e.mu.Lock()
		unsent, several := e.unsent, e.waiting > 1
		e.unsent, e.waiting = nil, 0
		e.mu.Unlock()
		if _, err := e.conn.Write(unsent); err != nil {
			return // Receive fails too
		}
		if several {
			time.Sleep(gatherTime)
		}
	}
}
