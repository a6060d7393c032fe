package store

import (
	"context"
	"errors"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A connection does the I/O of one link.Connection. One goroutine sends its
// requests and another reads the answers, so that neither waits for the other.
type connection struct {
	*receiver
	link *link.Connection[*incoming]
	// unsent and unanswered are guarded by receiver.mu. toSend and toRead say that they have grown.
	unsent         []protocol.Piece
	unanswered     []inquiry
	toSend, toRead chan struct{}
}

// An inquiry is one of the link's pieces. Its source is asked for that as it is, unless it is of a span.
type inquiry struct {
	parts []protocol.Piece
	span  *spanPiece
}

// connection finds the one for a link.Connection, or opens it. The caller holds mu.
func (r *receiver) connection(on *link.Connection[*incoming]) *connection {
	if r.connections[on] == nil {
		r.connections[on] = &connection{receiver: r, link: on, toSend: make(chan struct{}, 1), toRead: make(chan struct{}, 1)}
		go r.connections[on].serve()
	}
	return r.connections[on]
}

// ask has a piece requested. The caller holds mu.
func (c *connection) ask(p protocol.Piece, of *span) {
	q := inquiry{parts: []protocol.Piece{p}}
	if of != nil {
		q.span, q.parts = of.cut(p)
	}
	c.unsent, c.unanswered = append(c.unsent, q.parts...), append(c.unanswered, q)
	clock.Wake(c.toSend)
	clock.Wake(c.toRead)
}

// serve is the connection's life.
func (c *connection) serve() {
	ctx, stop := context.WithCancel(c.life)
	defer stop()
	pieces, err := protocol.OpenPieces(ctx, c.Client, c.link.From)
	if err == nil {
		c.change(func() { c.link.Opened(time.Now()) })
		go c.send(ctx, pieces)
		err = c.receive(ctx, pieces)
	}
	c.change(func() {
		delete(c.connections, c.link)
		silent := errors.Is(err, wire.ErrStalled) || errors.Is(err, context.DeadlineExceeded)
		for _, t := range c.queue.Closed(c.link, silent) {
			c.end(t.Owner, err)
		}
	})
}

func (c *connection) send(ctx context.Context, pieces *protocol.Pieces) {
	for clock.Await(ctx, c.toSend) {
		c.mu.Lock()
		unsent := c.unsent
		c.unsent = nil
		c.mu.Unlock()
		if pieces.Ask(unsent) != nil {
			return // the wait for the answers fails too
		}
	}
}

var errIdle = errors.New("the connection has been idle for too long")

// receive reads the answers, until one fails.
func (c *connection) receive(ctx context.Context, pieces *protocol.Pieces) error {
	for {
		c.mu.Lock()
		unanswered := c.unanswered
		c.unanswered = nil
		c.mu.Unlock()
		for _, asked := range unanswered {
			if err := c.receivePiece(pieces, asked); err != nil {
				return err
			}
		}
		select {
		case <-c.toRead:
		case <-time.After(wire.IdleTimeout):
			return errIdle
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// receivePiece reads one answer, straight into the memory from which it will be written.
func (c *connection) receivePiece(pieces *protocol.Pieces, asked inquiry) error {
	if asked.span != nil {
		return c.receiveParts(pieces, asked)
	}
	header, length, refusal := pieces.Answer(asked.parts[0])
	if refusal != nil && !errors.Is(refusal, protocol.ErrPieceRefused) {
		return refusal
	}
	c.answered(header)
	piece := disk.NewPiece(length)
	if err := pieces.ReadFull(piece.Bytes); err != nil {
		piece.Free()
		return err
	}
	c.arrived(c.link, header.Copy, piece, refusal)
	return nil
}

// answered times the connection, once the answer for its oldest piece has begun.
func (c *connection) answered(header protocol.PieceHeader) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue.Answered(time.Now(), c.link, header.Took)
	c.queue.Timed(time.Now(), c.link, header.RoundTrip)
}
