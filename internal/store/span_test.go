package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// Of the frames that a faultyBuffer orders, it cannot give one, gives other bytes for one, and too few for one.
const orderedFrames, absent, garbled, short = 30, 3, 11, 20

type faultyBuffer struct {
	*node.Node
	inSpans atomic.Int32 // the requests that ended with their frame, as only those of a span do
}

func smallFrame(n uint32) (frame.Copy, []byte) {
	data := bytes.Repeat([]byte{byte(n), 1, 2}, 500+301*int(n))
	c := frame.Copy{Key: frame.Series{Run: 1, Stream: "s"}.At(n), Size: int64(len(data)), Closed: int64(n)}
	c.Attributes = `{"name":"a"}`
	c.Sum = c.Attributes.Mix(frame.SumOf(data))
	return c, data
}

type memoryPiece struct {
	*bytes.Reader
	io.Closer
	copy frame.Copy
}

func (p memoryPiece) Copy() frame.Copy { return p.copy }

func (b *faultyBuffer) open(_ wire.Peer, p protocol.Piece) (protocol.PieceSource, error) {
	c, data := smallFrame(p.Key.N)
	if p.Offset+p.Length == c.Size {
		b.inSpans.Add(1)
	}
	switch p.Key.N {
	case absent:
		return nil, errors.New("no such frame")
	case garbled:
		data[0]++
	case short:
		c.Size = 100
	}
	data = data[min(p.Offset, c.Size):min(p.Offset+p.Length, c.Size)]
	return memoryPiece{bytes.NewReader(data), http.NoBody, c}, nil
}

// order has a store take all the frames, and gives the status of each.
func (b *faultyBuffer) order(ctx context.Context, store *cluster.Node) (map[uint32]int, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	orders, statuses := protocol.NewOrders(), map[uint32]int{}
	for n := range uint32(orderedFrames) {
		c, _ := smallFrame(n)
		orders.Send(protocol.Order{Number: uint64(n) + 1, Take: &protocol.TakeRequest{
			Key: c.Key, Sum: c.Sum, Size: c.Size, From: b.Self.Name, Mark: frame.Primary, Rank: link.First,
			Insist: true,
		}})
	}
	err := orders.Open(ctx, b.Client, store)
	for err == nil && len(statuses) < orderedFrames {
		var receipts []protocol.Receipt
		receipts, err = orders.Receive()
		for _, r := range receipts {
			if r.Number != 0 {
				statuses[uint32(r.Number-1)] = r.Status
			}
		}
	}
	return statuses, err
}

func TestAFrameOfASpanFailsAlone(t *testing.T) {
	t.Parallel()
	bed := newBed(t)
	b := &faultyBuffer{Node: bed.open(cluster.Buffer)}
	protocol.ServePieces(b.Server, 32*frame.KiB, b.open)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { _ = b.Serve(t.Context(), func() error { return nil }) })

	bed.withStore(func(ctx context.Context, store *cluster.Node) error {
		statuses, err := b.order(ctx, store)
		for n, status := range statuses {
			switch faulty := n == absent || n == garbled || n == short; {
			case faulty && status == http.StatusOK:
				t.Errorf("frame %d was acknowledged", n)
			case !faulty && status != http.StatusOK: // the buffer may not be listening yet
				err = wire.Errorf(status, "frame %d was not taken", n)
			}
		}
		return err
	})
	if b.inSpans.Load() == 0 {
		t.Error("every frame was fetched alone")
	}
	bed.withStore(func(ctx context.Context, store *cluster.Node) error { // after a restart
		all := protocol.Selection{Series: frame.Series{Run: 1, Stream: "s"}, Frames: frame.Span(0, orderedFrames)}
		copies, err := protocol.List.Call(ctx, bed.keeper.Client, store, all)
		if err == nil && len(copies) != orderedFrames-3 {
			t.Errorf("the store has %d frames", len(copies))
		}
		for _, c := range copies {
			_, body, err := protocol.Get(ctx, bed.keeper.Client, store, c.Key, c.Sum, 0)
			if err != nil {
				return err
			}
			want, data := smallFrame(c.Key.N)
			want.Mark = frame.Primary
			if c != want || !bytes.Equal(assert.Must(io.ReadAll(body)), data) {
				t.Errorf("%s has changed: %+v", c.Key, c)
			}
			body.Close()
		}
		return err
	})
}
