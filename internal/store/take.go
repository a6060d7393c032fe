package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/storage"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/store/retention"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A transfer that breaks is kept as a partial, so that the next try, from
// whichever node, goes on where it stopped. Beyond these bounds it starts over.
const (
	maxPartials = 64
	partialLife = 5 * time.Minute
)

// maxTooLarge bounds store.tooLarge. It is more than keepers ask one store for at a time.
const maxTooLarge = 4096

type partial struct {
	writer *disk.ArrayWriter
	source frame.Copy
	mark   frame.Mark // that it is to get
	broke  time.Time
	placed func() // ends the promise of room, which the writer takes over
	// diskErr is this store's own failure, after which the copy cannot be resumed.
	diskErr error
}

// size is how many of the copy's bytes have been written.
func (p *partial) size() int64 {
	if p.writer == nil {
		return 0
	}
	return p.writer.Size()
}

// take makes sure that the store has a copy. Requests for one key take turns, so
// the bytes are fetched once however many ask.
func (s *store) take(ctx context.Context, asker wire.Peer, req protocol.TakeRequest) (protocol.Taken, error) {
	from := s.Config.Node(req.From)
	if from == nil || from.Role != cluster.Store && from.Role != cluster.Buffer {
		return protocol.Taken{}, wire.Errorf(http.StatusBadRequest, "%q is no buffer or store", req.From)
	}
	if err := cmp.Or(s.storage.Admit(req.Incarnation), s.admitParity(req.Key)); err != nil {
		return protocol.Taken{}, err
	}
	defer s.gate.watch(req.Rank, req.Filling)()
	defer s.readScheduler.beginWork(req.Rank.Class())()
	t, err := s.awaitTurn(ctx, req)
	if err != nil {
		return protocol.Taken{}, err
	}
	defer s.endTurn(req.Key, t)
	defer context.AfterFunc(ctx, func() { s.countAsker(t, req.Rank, -1) })()

	boot := s.storage.Boot()
	kept, err := s.storage.Find(req.Key, req.Sum)
	if err == nil && asker.Role == cluster.Buffer && kept.Sum != t.fetched { // which may then free its own copy
		err = s.proveKept(kept)
	}
	if errors.Is(err, disk.ErrNotFound) {
		kept, err = s.fetch(ctx, t, from, req)
		if s.metrics.fetched(1, err); err == nil {
			t.fetched = kept.Sum
		}
	}
	found := kept
	kept.Mark, kept.Closed = retention.Raised(kept.Mark, req.Mark), max(kept.Closed, req.Closed)
	if err == nil && kept != found {
		err = s.storage.Disk.Mark(kept)
	}
	if err == nil && req.Key.Series().Parity() { // so that keepers hear of it before the buffer lets its frames go
		err = s.storage.ListParity(kept)
	}
	if err == nil && req.Closed > found.Closed && s.storage.Run(req.Key.Run).Deletion.Removes(found) {
		err = wire.Errorf(http.StatusServiceUnavailable, "the purge of its run may have taken the copy that was here: ask again")
	}
	taken := protocol.Taken{Copy: kept, Boot: boot, Welcome: s.receiver.welcomes(req.Rank.Class())}
	return taken, storage.Explain(req.Key, err)
}

// proveKept reads a copy from its device. It gives disk.ErrNotFound if that has set the copy aside.
func (s *store) proveKept(c frame.Copy) error {
	reader, err := s.storage.Disk.Reread(c.Key, c.Sum)
	if err == nil {
		_, err = reader.WriteTo(io.Discard)
		err = errors.Join(err, reader.Close())
	}
	if errors.Is(err, disk.ErrCorrupt) {
		_, absent := s.storage.Find(c.Key, c.Sum)
		return cmp.Or(absent, err)
	}
	return err
}

// A turn is the right to fetch a key.
type turn struct {
	done  chan struct{}
	began time.Time
	from  string    // the node that the bytes are fetched from
	first link.Rank // that of the request which fetches
	// fetched names the bytes that this turn, or one that it waited for, has just verified and written.
	fetched frame.Sum
	// The rest is guarded by store.mu.
	askers   [link.Ranks]int // how many are waiting for the copy, by the rank that they asked for
	hurry    func()          // ends its wait at the gate, if it has come to that
	incoming *incoming       // nil unless the copy is queued or being fetched
}

// rank is the best that anyone still wants the copy at. A request that was sent just before a cut arrives after it, and is given
// up at once. Its old copy may have begun by then and is finished, but must not go before live ones.
func (t *turn) rank() link.Rank {
	for rank, askers := range t.askers {
		if askers > 0 {
			return link.Rank(rank)
		}
	}
	return max(t.first, link.Late)
}

// countAsker notes that someone has begun (1) or ended (-1) waiting for a turn's copy.
func (s *store) countAsker(t *turn, rank link.Rank, change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.askers[rank] += change; t.incoming != nil {
		s.receiver.rerank(t.incoming, t.rank())
	}
	if change > 0 && rank.Class() == link.FrameClass && t.hurry != nil {
		t.hurry()
	}
}

var errNearer = errors.New("a store of this site has it now")

// awaitTurn waits until no other request is busy with the key, and meanwhile lends that one its rank.
// But a copy that a neighbour can give does not wait for the link: it goes on from where that has got to.
func (s *store) awaitTurn(ctx context.Context, req protocol.TakeRequest) (*turn, error) {
	var fetched frame.Sum
	for ctx.Err() == nil {
		s.mu.Lock()
		t, busy := s.taking[req.Key]
		if !busy {
			t = &turn{done: make(chan struct{}), began: time.Now(), from: req.From, first: req.Rank, fetched: fetched}
			s.taking[req.Key] = t
		}
		if in := t.incoming; in != nil && in.nearby == nil && s.isNeighbour(req.From) {
			s.receiver.stop(in, errNearer)
		}
		s.mu.Unlock()
		s.countAsker(t, req.Rank, 1)
		if !busy {
			return t, nil
		}
		if clock.Await(ctx, t.done) {
			fetched = t.fetched
		}
		s.countAsker(t, req.Rank, -1)
	}
	return nil, ctx.Err()
}

func (s *store) isNeighbour(name string) bool {
	n := s.Config.Node(name) // nil if it has just been removed
	return n != nil && n.Location == s.Self.Location
}

func (s *store) endTurn(key frame.Key, t *turn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.taking, key)
	close(t.done)
}

// fetch reads, verifies and syncs a copy.
func (s *store) fetch(ctx context.Context, t *turn, from *cluster.Node, req protocol.TakeRequest) (frame.Copy, error) {
	slow := s.storage.Disk.Lag() > disk.SlowAt
	if s.Self.Now().Draining || slow && !req.Insist {
		return frame.Copy{}, wire.Errorf(http.StatusServiceUnavailable, "%s is draining, or its disks are slow", s.Self.Name)
	}
	if err := s.storage.Disk.Problem(); err != nil { // before any of the link is spent
		return frame.Copy{}, err
	}
	p := s.resume(req.Key, req.Sum)
	p.mark = req.Mark
	var err error
	if p.writer == nil { // or it has its room already
		if p.placed, err = s.admit(req); err != nil {
			return frame.Copy{}, err
		}
		defer p.placed()
	}
	switch {
	case from.Location == s.Self.Location:
		err = s.fetchNearby(ctx, t, from, req, p)
	default:
		err = s.fetchOverLink(ctx, t, from, req, p)
	}
	if err != nil {
		s.park(req.Key, p, !needless(ctx))
		if p.diskErr != nil {
			return frame.Copy{}, p.diskErr
		}
		return frame.Copy{}, wire.Errorf(http.StatusBadGateway, "%s from %s: %v", req.Key, from.Name, err)
	}
	defer p.writer.Abort()
	p.source.Mark = req.Mark
	if from.Role == cluster.Buffer {
		if p.source, err = s.last(p.source); err != nil {
			return frame.Copy{}, err
		}
	}
	received := time.Now()
	kept, err := commit(p.writer, p.source)
	if err == nil {
		s.arrivals.note(kept, t, received)
	}
	return kept, err
}

// admit promises room to a copy, before any of the link is spent on it.
func (s *store) admit(req protocol.TakeRequest) (release func(), _ error) {
	known, _ := s.tooLarge.Get(req.Key)
	size := max(req.Size, known)
	release, err := s.promise(req.Key, req.Rank.Class(), size)
	if err != nil || req.Mark != frame.Pending {
		return release, err
	}
	s.room.mu.Lock()
	err = s.checkShare(req.Mark, req.Key, size)
	s.room.mu.Unlock()
	if err != nil {
		release()
	}
	return release, err
}

// last puts bytes that come from their buffer after any others that the store has under their name, whatever the buffer's clock said.
func (s *store) last(c frame.Copy) (frame.Copy, error) {
	others, err := s.storage.Disk.Stat(c.Key)
	for _, other := range others {
		if !s.storage.Run(c.Key.Run).Deletion.Names(other) {
			c = c.After(other)
		}
	}
	return c, err
}

// fetchNearby reads the rest of a copy from a store of this site, in one request, once the disks have no better copy to write.
func (s *store) fetchNearby(ctx context.Context, t *turn, from *cluster.Node, req protocol.TakeRequest, p *partial) error {
	s.mu.Lock()
	in := s.receiver.beginNearby(t.rank(), req.Key, req.Size)
	t.incoming = in
	s.mu.Unlock()
	defer s.receiver.endNearby(in)
	if !clock.Await(ctx, in.changed) {
		return ctx.Err()
	}
	flow, err := s.awaitIntake(ctx, t, req.Size)
	if err != nil {
		return err
	}
	defer flow.end()
	wanted, stop := context.WithCancel(s.life)
	defer stop()
	defer context.AfterFunc(ctx, func() {
		if needless(ctx) {
			stop()
		}
	})()
	source, body, err := protocol.GetAtRank(wanted, s.Client, from, s.rankOf(t), req.Key, p.source.Sum, p.size())
	if err != nil {
		return err
	}
	defer body.Close()
	if err := s.create(p, source); err != nil {
		return err
	}
	watched := &watchedReader{Reader: io.LimitReader(gatedReader{body, flow}, source.Size-p.size())}
	if _, err = p.writer.ReadFrom(watched); !watched.broke {
		p.diskErr = err
	}
	return err
}

func (s *store) rankOf(t *turn) link.Rank {
	s.mu.Lock()
	defer s.mu.Unlock()
	return t.rank()
}

// awaitIntake waits until a neighbour's copy may begin. That is at once when a buffer asks for it too.
func (s *store) awaitIntake(ctx context.Context, t *turn, size int64) (*flow, error) {
	waiting, hurry := context.WithCancel(ctx)
	defer hurry()
	s.mu.Lock()
	t.hurry = hurry
	s.mu.Unlock()
	if flow, err := s.gate.beginIntake(waiting, s.rankOf(t), size); err == nil || ctx.Err() != nil {
		return flow, err
	}
	return s.gate.begin(s.life, s.rankOf(t)), nil
}

// fetchOverLink reads the rest of a copy from another location, in pieces.
func (s *store) fetchOverLink(ctx context.Context, t *turn, from *cluster.Node, req protocol.TakeRequest, p *partial) error {
	s.mu.Lock()
	wanted := frame.Copy{Key: req.Key, Sum: p.source.Sum, Size: cmp.Or(p.source.Size, req.Size)}
	in := s.receiver.begin(from, t.rank(), wanted, p.size(), nil)
	t.incoming = in
	s.mu.Unlock()
	return s.receiver.receive(ctx, in, func(source frame.Copy, piece disk.Piece) error {
		if err := s.create(p, source); err != nil {
			piece.Free()
			return err
		}
		s.receiver.placed(in, p.writer.Dir())
		s.gate.moved(req.Rank.Class(), int64(len(piece.Bytes)))
		p.diskErr = p.writer.Append(piece)
		return p.diskErr
	})
}

// create gives a partial copy its writer, once its source has described it.
func (s *store) create(p *partial, source frame.Copy) error {
	if p.writer == nil {
		p.source = source
		reserve := s.Config.Now().Reserve(source.Key.Series())
		p.writer, p.diskErr = s.allocateAs(p.mark, source.Key, reserve, source.Size)
		if p.placed(); p.diskErr != nil { // the size that was asked for may have been a guess
			s.tooLarge.Add(source.Key, source.Size)
		}
	}
	return p.diskErr
}

// A watchedReader tells a sender's failure from the disk's.
type watchedReader struct {
	io.Reader
	broke bool
}

func (r *watchedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.broke = err != nil && !errors.Is(err, io.EOF)
	return n, err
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

// park keeps a partial copy if it is wanted and resumable and there is room, and otherwise discards it.
func (s *store) park(key frame.Key, p *partial, wanted bool) {
	if p.writer == nil {
		return
	}
	s.mu.Lock()
	resumable := wanted && p.diskErr == nil && len(s.partials) < maxPartials
	if resumable {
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
