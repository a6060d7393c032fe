package store

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sort"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// maxSpan bounds the bytes of a span, for all of which its first frame waits, and maxMembers its frames.
const maxSpan, maxMembers = 256 * frame.KiB, 256

// A span is small frames that a buffer has ordered together and on the same terms. The link's queue takes them for
// one copy, whose bytes are theirs end to end. They share a turn, a goroutine, a sync and a write of receipts.
//
// A span only does what is usual. A member with which anything is amiss leaves it, and is taken alone.
// See journal/spans.md.
type span struct {
	terms   protocol.TakeRequest // see termsOf
	members []*member
	size    int64
	bytes   []byte // made when the first piece is asked for; guarded by receiver.mu
}

// A member is an order in a span.
type member struct {
	openOrder
	offset int64      // in the span's bytes
	source frame.Copy // as its source has described it; guarded by receiver.mu until its bytes have all arrived
}

func (m *member) end() int64 { return m.offset + m.Take.Size }

// termsOf is what the members of a span have in common.
func termsOf(req protocol.TakeRequest) protocol.TakeRequest {
	req.Key, req.Sum, req.Size = frame.Key{Run: req.Key.Run}, frame.Sum{}, 0
	return req
}

// mayJoin reports whether an order is for a new, small frame from across the link.
func (s *store) mayJoin(req *protocol.TakeRequest) bool {
	small := req.Size > 0 && disk.IsSmall(req.Size) && req.Sum != frame.Sum{}
	return small && req.Key.Series().Raw() && req.Closed == 0 && !s.isNeighbour(req.From)
}

// formSpans divides the orders that have come together. A large frame is a span to itself.
func (s *store) formSpans(orders []openOrder) (spans []*span) {
	filling := map[protocol.TakeRequest]*span{}
	for _, o := range orders {
		if !s.mayJoin(o.Take) {
			spans = append(spans, &span{members: []*member{{openOrder: o}}})
			continue
		}
		terms := termsOf(*o.Take)
		sp := filling[terms]
		if sp == nil || sp.size+o.Take.Size > maxSpan || len(sp.members) == maxMembers {
			sp = &span{terms: terms}
			spans, filling[terms] = append(spans, sp), sp
		}
		sp.add(&member{openOrder: o})
	}
	return spans
}

func (sp *span) add(m *member) {
	m.offset, sp.size, sp.members = sp.size, sp.size+m.Take.Size, append(sp.members, m)
}

// takeSpan carries out a span's orders, or passes them on to be taken alone.
func (s *store) takeSpan(sp *span, orders *orderDesk) {
	from := s.Config.Node(sp.terms.From)
	if !s.takesSpans(sp.terms, from) {
		orders.takeAlone(sp.members...)
		return
	}
	boot := s.storage.Boot()
	t := &turn{done: make(chan struct{}), began: time.Now(), from: from.Name, first: sp.terms.Rank}
	orders.takeAlone(s.beginSpan(sp, t)...)
	defer s.endSpan(sp, t)
	if len(sp.members) == 0 {
		return
	}
	placed, err := s.promise(sp.members[0].Take.Key, t.first.Class(), sp.size)
	if err != nil {
		orders.takeAlone(sp.members...)
		return
	}
	defer s.gate.watch(t.first, sp.terms.Filling)()
	defer s.readScheduler.beginWork(t.first.Class())()

	arrived, err := s.fetchSpan(sp, t, from)
	placed()
	whole := sort.Search(len(sp.members), func(i int) bool { return sp.members[i].end() > arrived })
	if rest := sp.members[whole:]; errors.Is(err, context.Canceled) || errors.Is(err, errNearer) {
		orders.takeAlone(rest...)
	} else {
		s.metrics.fetched(len(rest), err)
		orders.answer(http.StatusBadGateway, 0, rest...)
	}
	received := time.Now()
	s.keepSpan(sp, sp.members[:whole], func(kept, others []*member) {
		s.metrics.fetched(len(kept), nil)
		for _, m := range kept {
			s.arrivals.note(m.source, t, received)
		}
		orders.answer(http.StatusOK, boot, kept...)
		orders.takeAlone(others...)
	})
}

// takesSpans reports whether take and fetch would have nothing against any frame on these terms.
func (s *store) takesSpans(terms protocol.TakeRequest, from *cluster.Node) bool {
	known := from != nil && (from.Role == cluster.Buffer || from.Role == cluster.Store)
	well := !s.Self.Now().Draining && s.storage.Disk.Lag() <= disk.SlowAt && s.storage.Disk.Problem() == nil
	return known && well && s.storage.Admit(terms.Incarnation) == nil
}

// beginSpan gives a turn the keys of a span. It takes out and returns the members that are called off, and those of
// whose keys the store has, or is getting, any bytes.
func (s *store) beginSpan(sp *span, t *turn) (others []*member) {
	all := sp.members
	sp.members, sp.size = nil, 0
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range all {
		key := m.Take.Key
		if m.ctx.Err() != nil || s.taking[key] != nil || s.partials[key] != nil || s.storage.Disk.VolumeOf(key) != nil {
			others = append(others, m)
			continue
		}
		s.taking[key] = t
		sp.add(m)
	}
	t.askers[t.first] = len(sp.members)
	return others
}

func (s *store) endSpan(sp *span, t *turn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range sp.members {
		delete(s.taking, m.Take.Key)
	}
	close(t.done)
}

// fetchSpan reads a span's bytes, and says how many have arrived. An order that is called off stops it, if it would
// stop a single copy.
func (s *store) fetchSpan(sp *span, t *turn, from *cluster.Node) (arrived int64, _ error) {
	ctx, stop := context.WithCancelCause(context.Background())
	defer stop(nil)
	for _, m := range sp.members {
		defer context.AfterFunc(m.ctx, func() {
			s.countAsker(t, t.first, -1)
			stop(context.Cause(m.ctx))
		})()
	}
	s.mu.Lock()
	in := s.receiver.begin(from, t.rank(), frame.Copy{Key: sp.members[0].Take.Key, Size: sp.size}, 0, sp)
	t.incoming = in
	s.mu.Unlock()
	err := s.receiver.receive(ctx, in, func(_ frame.Copy, piece disk.Piece) error {
		arrived += int64(len(piece.Bytes))
		s.gate.moved(t.first.Class(), int64(len(piece.Bytes)))
		return nil
	})
	return arrived, err
}

// keepSpan verifies some members whose bytes have arrived, and makes them durable.
// It tells which are kept, and which must be taken alone, perhaps in several calls at once.
func (s *store) keepSpan(sp *span, arrived []*member, tell func(kept, others []*member)) {
	var copies []disk.Small
	var sound, unsound []*member
	for _, m := range arrived {
		c, bytes := m.source, sp.bytes[m.offset:m.end():m.end()]
		if c.Sum != m.Take.Sum || c.Size != m.Take.Size || c.Key.SumOf(bytes) != c.Checksum() {
			unsound = append(unsound, m)
			continue
		}
		c.Mark = sp.terms.Mark
		copies, sound = append(copies, disk.Small{Copy: c, Bytes: bytes}), append(sound, m)
	}
	tell(nil, unsound)
	s.storage.Disk.PutSmall(copies, func(outcomes []disk.Outcome) {
		var kept, others []*member
		for _, o := range outcomes {
			if o.Err == nil && o.Kept.Mark == sp.terms.Mark {
				kept = append(kept, sound[o.Index])
			} else {
				others = append(others, sound[o.Index])
			}
		}
		tell(kept, others)
	})
}

// A spanPiece is a piece of a span, as the parts of its members that its source is asked for.
type spanPiece struct {
	whole   frame.Copy // describes the span to the link's queue
	bytes   []byte     // where the parts go
	members []*member
}

// cut gives a piece of the span, and its parts. The caller holds receiver.mu.
func (sp *span) cut(p protocol.Piece) (*spanPiece, []protocol.Piece) {
	if sp.bytes == nil {
		sp.bytes = make([]byte, sp.size)
	}
	end := min(p.Offset+p.Length, sp.size)
	members := sp.members[slices.IndexFunc(sp.members, func(m *member) bool { return m.end() > p.Offset }):]
	members = members[:sort.Search(len(members), func(i int) bool { return members[i].offset >= end })]
	parts := make([]protocol.Piece, len(members))
	for i, m := range members {
		from, to := max(p.Offset, m.offset), min(end, m.end())
		parts[i] = protocol.Piece{
			Key: m.Take.Key, Sum: m.Take.Sum, Offset: from - m.offset, Length: to - from, Rank: p.Rank,
		}
	}
	return &spanPiece{frame.Copy{Key: p.Key, Size: sp.size}, sp.bytes[p.Offset:end], members}, parts
}

// receiveParts reads the answers for a piece of a span. A part that is refused leaves a hole, which fails its member.
func (c *connection) receiveParts(pieces *protocol.Pieces, asked inquiry) error {
	sources, rest := make([]frame.Copy, len(asked.parts)), asked.span.bytes
	for i, part := range asked.parts {
		header, length, refusal := pieces.Answer(part)
		if refusal != nil && !errors.Is(refusal, protocol.ErrPieceRefused) {
			return refusal
		}
		if i == 0 {
			c.answered(header)
		}
		if err := pieces.ReadFull(rest[:length]); err != nil {
			return err
		}
		sources[i], rest = header.Copy, rest[part.Length:]
	}
	c.mu.Lock()
	for i, m := range asked.span.members {
		m.source = sources[i]
	}
	c.mu.Unlock()
	c.arrived(c.link, asked.span.whole, disk.Piece{Bytes: asked.span.bytes}, nil)
	return nil
}
