package store

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/disk"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/gate"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/storage"
	"github.com/halcyon-daq/butterfly/internal/store/retention"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// A transfer that breaks is kept as a partial, so that the next try, from
// whichever node, goes on where it stopped. Beyond these bounds it starts over.
const (
	maxPartials = 64
	partialLife = 5 * time.Minute
)

type partial struct {
	writer *disk.ArrayWriter
	source frame.Copy
	broke  time.Time
}

// take makes sure that the store has a copy. Requests for one key take turns, so
// the bytes are fetched once however many ask.
func (s *store) take(ctx context.Context, _ wire.Peer, req protocol.TakeRequest) (protocol.Taken, error) {
	from := s.Config.Node(req.From)
	if from == nil || from.Role != cluster.Store && from.Role != cluster.Buffer {
		return protocol.Taken{}, wire.Errorf(http.StatusBadRequest, "%q is no buffer or store", req.From)
	}
	if req.Incarnation.Conflicts(s.storage.Incarnation()) {
		return protocol.Taken{}, storage.ErrForeign
	}
	if req.Class != gate.Backfill && isUrgent(req.Key) {
		defer s.readScheduler.beginUrgent()()
	}
	if from.Location == s.Self.Location {
		req.Class = gate.Local
	}
	t, err := s.turn(ctx, req)
	if err != nil {
		return protocol.Taken{}, err
	}
	defer s.endTurn(t)

	boot := s.storage.Boot()
	kept, err := s.storage.Find(req.Key, req.Sum)
	if errors.Is(err, disk.ErrNotFound) {
		kept, err = s.fetch(ctx, t, from, req)
		s.metrics.fetched(err)
	}
	if mark := retention.Raised(kept.Mark, req.Mark); err == nil && mark != kept.Mark {
		kept.Mark = mark
		err = s.storage.Disk.Mark(kept)
	}
	return protocol.Taken{Copy: kept, Boot: boot}, storage.Explain(req.Key, err)
}

// turn waits until no other request is busy with the key, and meanwhile lends that one its class.
func (s *store) turn(ctx context.Context, req protocol.TakeRequest) (*transfer, error) {
	for {
		s.mu.Lock()
		other := s.taking[req.Key]
		if other == nil {
			t := newTransfer(req.Key, req.Class, req.Size)
			s.taking[req.Key] = t
			s.mu.Unlock()
			return t, nil
		}
		s.mu.Unlock()
		s.link.raise(other, req.Class)
		select {
		case <-other.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (s *store) endTurn(t *transfer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.taking, t.key)
	close(t.done)
}

// fetch reads, verifies and syncs a copy.
func (s *store) fetch(ctx context.Context, t *transfer, from *cluster.Node, req protocol.TakeRequest) (frame.Copy, error) {
	if s.Self.Draining || !req.Insist && s.storage.Disk.Lag() > disk.SlowAt {
		return frame.Copy{}, wire.Errorf(http.StatusServiceUnavailable, "%s is draining, or its disks are slow", s.Self.Name)
	}
	if err := s.storage.Disk.Problem(); err != nil { // before any of the link is spent
		return frame.Copy{}, err
	}
	if req.Mark == frame.Pending {
		if err := s.roomForOutput(req.Size); err != nil {
			return frame.Copy{}, err
		}
	}
	p := s.resume(req.Key, req.Sum)
	for p.writer == nil || p.writer.Size() < p.source.Size {
		if resumable, err := s.fetchPart(ctx, t, from, p); err != nil {
			s.park(req.Key, p, resumable)
			return frame.Copy{}, err
		}
	}
	defer p.writer.Abort()
	p.source.Mark = req.Mark
	return commit(p.writer, p.source)
}

// fetchPart waits for the gate, and adds as much to a copy as it admits. After
// an error the copy is resumable, unless the fault was this store's own.
func (s *store) fetchPart(ctx context.Context, t *transfer, from *cluster.Node, p *partial) (resumable bool, err error) {
	defer s.link.leave(t)
	var part protocol.Part
	if part.Length, err = s.link.enter(ctx, t); err != nil {
		return true, err
	}
	if p.writer != nil {
		part.Offset = p.writer.Size()
	}
	// From here on the link is being spent, so the part is finished even if the asker has left.
	source, body, err := protocol.Get(s.life, s.Client, from, t.key, p.source.Sum, part)
	if err != nil {
		return true, wire.Errorf(http.StatusBadGateway, "%s from %s: %v", t.key, from.Name, err)
	}
	defer body.Close()
	incoming := s.link.meter(t, from, body, source.Size-part.Offset)
	if p.writer == nil {
		if p.writer, err = s.storage.Create(t.key, source.Size); err != nil {
			return false, err
		}
	}
	p.source = source
	_, err = p.writer.ReadFrom(incoming)
	return incoming.broke, err
}

// resume takes up a partial copy of the wanted bytes, or begins an empty one.
func (s *store) resume(key frame.Key, sum frame.Sum) *partial {
	s.mu.Lock()
	p := s.partials[key]
	delete(s.partials, key)
	s.mu.Unlock()
	if p != nil && (sum == p.source.Sum || sum == frame.Sum{} && key.Pass == "") {
		return p
	}
	if p != nil {
		p.writer.Abort()
	}
	return &partial{source: frame.Copy{Sum: sum}}
}

// park keeps a partial copy if it is resumable and there is room, and otherwise discards it.
func (s *store) park(key frame.Key, p *partial, resumable bool) {
	if p.writer == nil {
		return
	}
	s.mu.Lock()
	if resumable = resumable && len(s.partials) < maxPartials; resumable {
		p.broke, s.partials[key] = time.Now(), p
	}
	s.mu.Unlock()
	if !resumable {
		p.writer.Abort()
	}
}

func (s *store) expirePartials() {
	var expired []*partial
	s.mu.Lock()
	for key, p := range s.partials {
		if time.Since(p.broke) > partialLife {
			expired = append(expired, p)
			delete(s.partials, key)
		}
	}
	s.mu.Unlock()
	for _, p := range expired {
		p.writer.Abort()
	}
}
