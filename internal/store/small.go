package store

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"time"

	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// readSmall gives a keeper an output to bring to the other site.
func (s *store) readSmall(ctx context.Context, _ wire.Peer, wanted frame.Copy) (small protocol.Small, _ error) {
	if err := wanted.Key.Check(); err != nil {
		return small, wire.Errorf(http.StatusBadRequest, "%w", err)
	}
	source, err := s.read(ctx, link.RankOfOutputs(s.Config.Now(), wanted.Key.Series()), wanted.Key, wanted.Sum)
	if err != nil {
		return small, err
	}
	defer source.Close()
	if small.Copy = source.Copy(); small.Copy.Size > protocol.MaxSmall {
		return small, wire.Errorf(http.StatusRequestEntityTooLarge, "%s is not small", wanted.Key)
	}
	small.Bytes = make([]byte, small.Copy.Size)
	_, err = io.ReadFull(source, small.Bytes)
	return small, err
}

// takeBrought writes the rest of a copy from the bytes that came with its request. Its commit checks them.
func (s *store) takeBrought(req protocol.TakeRequest, p *partial) error {
	brought := req.Brought
	s.receiver.bypassed(req.Rank, brought.Copy.Size)
	s.gate.moved(req.Rank.Class(), brought.Copy.Size)
	if s.create(p, brought.Copy) == nil {
		_, p.diskErr = p.writer.ReadFrom(bytes.NewReader(brought.Bytes[min(p.size(), brought.Copy.Size):]))
	}
	return p.diskErr
}

// bypassed counts bytes that have crossed the link without waiting in the queue.
func (r *receiver) bypassed(rank link.Rank, bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.count(rank, bytes)
	r.shares.moved(time.Now(), rank.Class(), bytes, frame.MiB) // it owes for all that were on their way
}

// welcomes reports whether a copy of a class would be at the head of the queue, and so might as well bypass it.
func (r *receiver) welcomes(class link.Class) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	ahead := r.queue.Len()
	for _, waiting := range r.waiting[class:] {
		ahead -= len(waiting)
	}
	return ahead <= 0 || r.shares.left(time.Now(), class) > 0
}
