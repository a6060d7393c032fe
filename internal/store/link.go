package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/link"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// A keeper that does not give credit within creditWait is left alone for passOverFor.
const creditWait, passOverFor = 250 * time.Millisecond, 2 * time.Second

// A receiver is this store's end of its site's link. It sends the requests that its link.Queue decides on.
//
// Its credit comes from the first of the site's keepers that answers. With none, the store
// gives itself credit: the order then holds on each machine, and copies keep coming.
type receiver struct {
	*node.Node
	life           context.Context
	wake           chan struct{} // there is something to report
	live, backfill atomic.Int64  // the bytes that have arrived

	own      link.Allocator
	keepers  []*cluster.Node
	passOver map[*cluster.Node]time.Time

	mu    sync.Mutex
	queue link.Queue[*incoming]
}

// An incoming copy is one that is crossing the link. Its pieces arrive in any order, and are read in theirs.
type incoming struct {
	key     frame.Key
	changed chan struct{}

	// The rest is guarded by receiver.mu.
	transfer *link.Transfer[*incoming]
	source   frame.Copy // only its Sum is set until a piece has arrived, and that may be zero
	arrived  map[int64][]byte
	err      error // what has ended it
}

func newReceiver(life context.Context, n *node.Node) *receiver {
	return &receiver{
		Node: n, life: life, wake: make(chan struct{}, 1),
		keepers: n.Config.Select(n.Self.Location, cluster.Keeper), passOver: map[*cluster.Node]time.Time{},
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// change changes the queue, and sends the requests that it then allows.
func (r *receiver) change(apply func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	apply()
	for {
		request := r.queue.Next(time.Now())
		if request == nil {
			return
		}
		pieces := make([]protocol.Piece, len(request.Pieces))
		for i, p := range request.Pieces {
			in := p.Transfer.Owner
			pieces[i] = protocol.Piece{Key: in.key, Sum: in.source.Sum, Offset: p.Offset, Length: p.Length}
		}
		go r.send(request, pieces)
	}
}

// begin queues a copy from an offset on. The caller must end it.
func (r *receiver) begin(from *cluster.Node, rank link.Rank, wanted frame.Copy, offset int64) *incoming {
	in := &incoming{key: wanted.Key, changed: make(chan struct{}, 1), source: frame.Copy{Sum: wanted.Sum}, arrived: map[int64][]byte{}}
	r.change(func() { in.transfer = r.queue.Add(time.Now(), in, from, rank, wanted.Key, offset, wanted.Size) })
	signal(r.wake)
	return in
}

// raise gives a copy a better rank.
func (r *receiver) raise(in *incoming, rank link.Rank) {
	r.change(func() { r.queue.Raise(in.transfer, rank) })
}

// end gives up what is left of a copy.
func (r *receiver) end(in *incoming) {
	r.change(func() {
		r.fail(in, context.Canceled)
		for _, data := range in.arrived {
			r.discard(data)
		}
		clear(in.arrived)
	})
}

// fail asks for no more of a copy. The caller holds mu.
func (r *receiver) fail(in *incoming, err error) {
	if in.err == nil {
		in.err = err
		r.queue.Remove(in.transfer)
		signal(in.changed)
	}
}

// read waits for a copy's piece at an offset, and lends it to use. Once the link
// has been spent on a copy, it goes on even if ctx ends because its asker has left.
func (r *receiver) read(ctx context.Context, in *incoming, offset int64, use func(frame.Copy, []byte) error) error {
	for left := ctx.Done(); ; {
		r.mu.Lock()
		if left == nil && !in.transfer.Begun() {
			r.fail(in, ctx.Err())
		}
		data, arrived := in.arrived[offset]
		delete(in.arrived, offset)
		source, err := in.source, in.err
		r.mu.Unlock()
		if arrived {
			defer r.change(func() { r.discard(data) })
			return use(source, data)
		}
		if err != nil {
			return err
		}
		select {
		case <-in.changed:
		case <-left:
			left = nil
		case <-r.life.Done():
			return r.life.Err()
		}
	}
}

// send makes one request, and hands out its pieces as they arrive.
func (r *receiver) send(request *link.Request[*incoming], asked []protocol.Piece) {
	done := 0
	answer, err := protocol.GetPieces(r.life, r.Client, request.From, asked)
	if err == nil {
		for err == nil && done < len(asked) {
			if err = r.receive(answer, request, done); err == nil {
				done++
			}
		}
		answer.Close()
	}
	r.change(func() {
		for _, p := range request.Pieces[done:] {
			if errors.Is(err, wire.ErrStalled) || !p.Retry() {
				r.fail(p.Transfer.Owner, err)
			}
		}
		r.queue.Ended(request)
	})
}

// receive reads one piece of an answer. An error ends the answer.
func (r *receiver) receive(answer *protocol.Pieces, request *link.Request[*incoming], i int) error {
	source, length, refusal := answer.Next()
	if refusal != nil && !errors.Is(refusal, protocol.ErrPieceRefused) {
		return refusal
	}
	if i == 0 {
		r.change(func() { r.queue.Answered(request, answer.Crossing) })
	}
	data := pieceMemory(length)
	if _, err := io.ReadFull(answer, data); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	piece := request.Pieces[i]
	in := piece.Transfer.Owner
	r.queue.Arrived(time.Now(), request, i, length)
	r.count(in.transfer.Rank(), length)
	switch {
	case refusal != nil:
		r.fail(in, refusal)
	case in.source.Sum != frame.Sum{} && in.source.Sum != source.Sum:
		r.fail(in, fmt.Errorf("its pieces are of two copies, with the checksums %s and %s", in.source.Sum, source.Sum))
	}
	if in.err != nil {
		r.discard(data)
		return nil
	}
	in.source, in.arrived[piece.Offset] = source, data
	in.transfer.Resize(source.Size)
	signal(in.changed)
	return nil
}

func (r *receiver) count(rank link.Rank, bytes int64) {
	if rank == link.Backfill || rank == link.Stranded {
		r.backfill.Add(bytes)
	} else {
		r.live.Add(bytes)
	}
}

// spareMemory has a pool for each power of two.
var spareMemory [bits.UintSize]sync.Pool

func sizeClass(length int) int { return bits.Len(uint(max(length, 1) - 1)) }

func pieceMemory(length int64) []byte {
	class := sizeClass(int(length))
	if spare, ok := spareMemory[class].Get().(*[]byte); ok {
		return (*spare)[:length]
	}
	return make([]byte, length, 1<<class)
}

// discard gives back a piece's memory. The caller holds mu.
func (r *receiver) discard(data []byte) {
	r.queue.Release(int64(len(data)))
	spareMemory[sizeClass(cap(data))].Put(&data)
}

// run reports to the allocator while there is anything to report.
func (r *receiver) run() {
	for r.life.Err() == nil {
		r.mu.Lock()
		idle, report := r.queue.Idle(), r.queue.Report(time.Now())
		r.mu.Unlock()
		if idle {
			select {
			case <-r.wake:
			case <-r.life.Done():
			}
			continue
		}
		grant := r.ask(report)
		r.change(func() { r.queue.Grant(time.Now(), grant) })
		clock.Sleep(r.life, link.ReportEvery)
	}
}

func (r *receiver) ask(report link.Report) link.Grant {
	for _, keeper := range r.keepers {
		if time.Now().Before(r.passOver[keeper]) {
			continue
		}
		call, cancel := context.WithTimeout(r.life, creditWait)
		grant, err := protocol.Credit.Call(call, r.Client, keeper, report)
		cancel()
		if err == nil {
			return grant
		}
		r.passOver[keeper] = time.Now().Add(passOverFor)
	}
	report.Window = 0 // that was the whole site's
	return r.own.Allocate(time.Now(), r.Self.Name, report)
}
