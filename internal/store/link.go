package store

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// A keeper that does not give credit within creditWait is not waited for again until it has. That outlasts a lost packet,
// since whoever is asked next hands out a second window, and twice as many frames are then half across.
const creditWait = 750 * time.Millisecond

// A step goes through the whole queue, and each copy brings several changes. So beyond fewCopies, changes share a step,
// which waits some fifty times as long as it takes. See journal/small-frames.md.
const fewCopies, restForACopy = 32, 10 * time.Microsecond

// A receiver is this store's end of its site's link. It asks for the pieces that its link.Queue decides on.
//
// Its credit comes from the first of the site's keepers that answers. With none, the store
// gives itself credit: the order then holds on each machine, and copies keep coming.
type receiver struct {
	*node.Node
	life           context.Context
	wake           chan struct{} // there is something to report
	live, backfill atomic.Int64  // the bytes that have arrived

	// backlogs is disk.Array.Backlogs. It is nil only in tests.
	backlogs func(tell func(dir string, bytes int64, rate float64))

	// credit calls a keeper.
	credit func(*cluster.Node, link.Report) (link.Grant, error)

	gate    *gate // nil only in tests
	own     link.Allocator
	asking  sync.Map  // the keepers that have yet to answer
	late    sync.Map  // those whose last call brought no credit within creditWait
	granted time.Time // when one last gave any

	mu          sync.Mutex
	queue       link.Queue[*incoming]
	stepping    bool // a step is about to come
	connections map[*link.Connection[*incoming]]*connection
	waiting     [link.Classes][]*incoming // for promotion, the oldest first
	shares      shares                    // of the bytes that the store takes
}

// An incoming copy is one that is crossing the link. Its pieces arrive in any order, and are written in theirs, since the
// checksum of the whole needs that. Connections only hand them over: they also carry copies for other disks, and must not wait for this one.
type incoming struct {
	key     frame.Key
	size    int64         // it may be a guess
	span    *span         // if set, the copy is all of that, and has the key of its first member
	changed chan struct{} // there is a piece to write, or it is over

	// The rest is guarded by receiver.mu.
	rank     link.Rank // the one that its askers want
	promoted bool
	transfer *link.Transfer[*incoming]
	nearby   *link.Nearby[*incoming] // in its place, if the copy comes from this site. It then has no pieces
	source   frame.Copy              // only its Sum is set until a piece has arrived, and that may be zero
	pieces   map[int64]disk.Piece    // those not yet written, by offset
	// The bytes below next have been taken for writing, and those below inOrder have all arrived.
	next, inOrder int64
	over          bool  // it has left the queue
	err           error // why it is over, unless it is whole
}

func newReceiver(life context.Context, n *node.Node, disks *disk.Array, gate *gate) *receiver {
	return &receiver{
		gate: gate,
		Node: n, life: life, backlogs: disks.Backlogs, wake: make(chan struct{}, 1), connections: map[*link.Connection[*incoming]]*connection{},
		queue: link.Queue[*incoming]{FurtherDisks: max(len(n.Self.Disks)-1, 0)},
		credit: func(keeper *cluster.Node, report link.Report) (link.Grant, error) {
			return protocol.Credit.Call(life, n.Client, keeper, report)
		},
	}
}

// change changes the queue, and asks for the pieces that it then allows.
func (r *receiver) change(apply func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	apply()
	switch copies := r.queue.Len(); {
	case r.stepping:
	case copies <= fewCopies:
		r.step()
	default:
		r.stepping = true
		time.AfterFunc(min(time.Duration(copies)*restForACopy, link.ReportEvery), func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.stepping = false
			r.step()
		})
	}
}

// step asks for what the queue allows. The caller holds mu.
func (r *receiver) step() {
	r.stepNearby()
	for _, p := range r.queue.Next(time.Now()) {
		in := p.Transfer.Owner
		r.connection(p.On).ask(protocol.Piece{
			Key: in.key, Sum: in.source.Sum, Offset: p.Offset, Length: p.Length, Rank: in.rank,
		}, in.span)
	}
}

// stepNearby is the cheap part of a step, for which a worker may be waiting.
func (r *receiver) stepNearby() {
	r.promote(time.Now())
	if r.queue.Disks = r.queue.Disks[:0]; r.backlogs != nil {
		r.backlogs(func(dir string, bytes int64, rate float64) {
			r.queue.Disks = append(r.queue.Disks, link.Disk{Name: dir, Backlog: bytes, Rate: rate})
		})
	}
	for _, n := range r.queue.NextNearby(time.Now()) {
		in := n.Owner
		r.delist(in)
		r.shares.moved(time.Now(), in.rank.Class(), in.size, in.size)
		in.over = true
		clock.Wake(in.changed)
	}
}

// begin queues a copy from an offset on. The caller must then receive it.
func (r *receiver) begin(from *cluster.Node, rank link.Rank, wanted frame.Copy, offset int64, of *span) *incoming {
	in := &incoming{
		key: wanted.Key, changed: make(chan struct{}, 1), source: frame.Copy{Sum: wanted.Sum},
		pieces: map[int64]disk.Piece{}, next: offset, inOrder: offset, rank: rank, size: wanted.Size, span: of,
	}
	r.change(func() {
		in.transfer = r.queue.Add(time.Now(), in, from, rank, wanted.Key, offset, wanted.Size)
		r.enlist(in)
	})
	clock.Wake(r.wake)
	return in
}

// beginNearby queues a copy from a store of this site. It may be read once its changed is woken, and the caller must endNearby.
func (r *receiver) beginNearby(rank link.Rank, key frame.Key, size int64) *incoming {
	in := &incoming{key: key, size: size, rank: rank, changed: make(chan struct{}, 1)}
	r.change(func() {
		in.nearby = r.queue.AddNearby(in, rank, key, size)
		r.enlist(in)
		r.stepNearby()
	})
	clock.Wake(r.wake)
	return in
}

func (r *receiver) endNearby(in *incoming) {
	r.change(func() {
		r.queue.RemoveNearby(in.nearby)
		r.delist(in)
		in.over = true
	})
}

// rerank gives a copy another rank.
func (r *receiver) rerank(in *incoming, rank link.Rank) {
	r.change(func() {
		if in.over {
			return
		}
		if rank != in.rank {
			r.delist(in)
			in.rank = rank
			r.enlist(in)
		}
		r.requeue(in)
	})
}

// stop makes a copy fail, unless it is over.
func (r *receiver) stop(in *incoming, err error) { r.change(func() { r.end(in, err) }) }

// placed says which disk a copy is written to.
func (r *receiver) placed(in *incoming, disk string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	in.transfer.Disk = disk
}

// receive gives a copy's pieces to write, in their order, until it is whole or has failed. write takes over each piece's memory.
// Once the link has been spent on a copy, it goes on even if ctx ends because its asker has left.
func (r *receiver) receive(ctx context.Context, in *incoming, write func(frame.Copy, disk.Piece) error) error {
	defer context.AfterFunc(r.life, func() { r.stop(in, r.life.Err()) })()
	defer context.AfterFunc(ctx, func() {
		r.change(func() {
			if !in.transfer.Begun() || needless(ctx) {
				r.end(in, ctx.Err())
			}
		})
	})()
	for {
		source, piece, err := r.nextPiece(in)
		if err != nil {
			return err
		}
		if err := write(source, piece); err != nil || in.next >= source.Size {
			r.stop(in, err)
			return err
		}
	}
}

// nextPiece waits for the piece that is to be written next, or for the copy to fail.
func (r *receiver) nextPiece(in *incoming) (source frame.Copy, piece disk.Piece, err error) {
	for here := false; ; <-in.changed {
		r.change(func() {
			source, err = in.source, in.err
			if piece, here = in.pieces[in.next]; here {
				delete(in.pieces, in.next)
				in.next += int64(len(piece.Bytes))
				r.queue.Early(-int64(len(piece.Bytes)))
				in.transfer.Queued(in.inOrder - in.next)
			}
		})
		if here || err != nil {
			return source, piece, err
		}
	}
}

// end asks for no more of a copy. The caller holds mu.
func (r *receiver) end(in *incoming, err error) {
	if in.over {
		return
	}
	in.over, in.err = true, err
	r.queue.Remove(in.transfer)
	r.delist(in)
	for _, piece := range in.pieces {
		r.queue.Early(-int64(len(piece.Bytes)))
		piece.Free()
	}
	clear(in.pieces)
	clock.Wake(in.changed)
	clock.Wake(r.wake) // its credit is wanted elsewhere
}

// arrived takes in a connection's oldest piece, or the reason why its source did not give it.
func (r *receiver) arrived(on *link.Connection[*incoming], source frame.Copy, piece disk.Piece, refusal error) {
	r.change(func() {
		asked := on.Oldest()
		in := asked.Transfer.Owner
		r.queue.Arrived(time.Now(), on, int64(len(piece.Bytes)), source.Size)
		r.count(in.rank, int64(len(piece.Bytes)))
		r.shares.moved(time.Now(), in.rank.Class(), int64(len(piece.Bytes)), source.Size)
		described := in.source.Key == in.key
		switch {
		case refusal != nil:
			r.end(in, refusal)
		case described && (in.source.Sum != source.Sum || in.source.Size != source.Size):
			r.end(in, fmt.Errorf("its pieces are of two copies, %s of %d bytes and %s of %d", in.source.Sum, in.source.Size, source.Sum, source.Size))
		}
		if in.over {
			piece.Free()
			return
		}
		in.source, in.pieces[asked.Offset] = source, piece
		r.queue.Early(int64(len(piece.Bytes)))
		for len(in.pieces[in.inOrder].Bytes) > 0 {
			in.inOrder += int64(len(in.pieces[in.inOrder].Bytes))
		}
		in.transfer.Queued(in.inOrder - in.next)
		if asked.Offset == in.next {
			clock.Wake(in.changed)
		}
	})
}

func (r *receiver) count(rank link.Rank, bytes int64) {
	if rank >= link.Backfill || rank == link.Stranded {
		r.backfill.Add(bytes)
	} else {
		r.live.Add(bytes)
	}
}

// run reports to the allocator while there is anything to report.
func (r *receiver) run() {
	var config *cluster.Config
	var quiet time.Duration
	for r.life.Err() == nil {
		if latest := r.Config.Now(); latest != config {
			config, quiet = latest, link.QuietReportEvery(len(latest.Select(r.Self.Location, cluster.Store)))
		}
		clock.Signalled(r.wake) // this report answers it
		r.mu.Lock()
		r.queue.Network = r.gate.nearby.read()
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
		if clock.Sleep(r.life, link.ReportEvery) && quiet > link.ReportEvery {
			clock.SleepUntil(r.life, r.wake, quiet-link.ReportEvery)
		}
	}
}

// ask gets credit from the first keeper that answers promptly, or else from the store itself.
func (r *receiver) ask(report link.Report) link.Grant {
	for _, keeper := range r.Config.Select(r.Self.Location, cluster.Keeper) {
		if _, busy := r.asking.LoadOrStore(keeper, true); busy {
			continue
		}
		answer := make(chan link.Grant, 1)
		_, late := r.late.Load(keeper)
		go r.askKeeper(keeper, report, answer)
		if late {
			continue // or with enough silent keepers there would always be one to wait for
		}
		select {
		case grant, ok := <-answer:
			if ok {
				r.granted = time.Now()
				return grant
			}
		case <-time.After(creditWait):
		}
	}
	// The keeper may only be slow. If every store then helped itself, those with old copies would take the link from those with new ones.
	if time.Since(r.granted) < timing.PeerSilence {
		canWait := func(w link.Want) bool { return !w.Place.Rank.Urgent() }
		report.Wants = slices.DeleteFunc(slices.Clone(report.Wants), canWait)
	}
	report.Last = link.Grant{} // that was the whole site's
	return r.own.Allocate(time.Now(), r.Self.Name, report)
}

func (r *receiver) askKeeper(keeper *cluster.Node, report link.Report, answer chan<- link.Grant) {
	defer r.asking.Delete(keeper)
	began := time.Now()
	grant, err := r.credit(keeper, report)
	if err == nil && time.Since(began) < creditWait {
		r.late.Delete(keeper)
	} else {
		r.late.Store(keeper, true)
	}
	if err == nil {
		answer <- grant
		return
	}
	close(answer)
	clock.Sleep(r.life, protocol.Redial)
}
