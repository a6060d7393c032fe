package store

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/gate"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/protocol"
)

const (
	// maxReported bounds the waiting transfers in a report.
	maxReported = 256
	// stuckAfter is how long a transfer may go without a byte and still count as
	// using the link. One whose source has died must not hold up the others.
	stuckAfter = 500 * time.Millisecond
	// maxStuck is how many are let off so. On a jammed link all look stuck, and
	// admitting more for each of them would keep it jammed.
	maxStuck = 32
	// A keeper that does not answer within gateWait is left alone for passOverFor.
	gateWait, passOverFor = 250 * time.Millisecond, 2 * time.Second
)

// A transfer is one copy on its way to this store.
type transfer struct {
	key  frame.Key
	done chan struct{}

	// Guarded by link.mu.
	class     gate.Class
	remaining int64 // of the whole copy
	// The rest describe the part that is waiting, or on its way.
	admitted chan struct{}
	started  bool
	piece    int64 // what is left of it, or 0 if it is all that remains of the copy
	progress time.Time
}

func newTransfer(key frame.Key, class gate.Class, size int64) *transfer {
	return &transfer{key: key, class: class, remaining: size, done: make(chan struct{})}
}

// A link is this store's share of its site's link.
//
// The gate is that of the site's first keeper that answers. With none, the store
// runs a gate of its own: the order then holds on each machine, and copies keep coming.
type link struct {
	*node.Node
	wake           chan struct{}
	live, backfill atomic.Int64

	own      gate.Gate
	keepers  []*cluster.Node
	passOver map[*cluster.Node]time.Time

	mu        sync.Mutex
	transfers map[*transfer]struct{}
	arrived   int64
	grant     gate.Grant // the latest
	// roundTrip is the least ever. A later one may include a queue, and a window
	// made from that would keep the queue there. If the path does lengthen, the gate stretches.
	roundTrip time.Duration
}

func newLink(n *node.Node) *link {
	return &link{
		Node: n, wake: make(chan struct{}, 1), transfers: map[*transfer]struct{}{},
		keepers: n.Config.Select(n.Self.Location, cluster.Keeper), passOver: map[*cluster.Node]time.Time{},
	}
}

// enter waits until a transfer may fetch a part, and returns its length: 0 for all that remains.
func (l *link) enter(ctx context.Context, t *transfer) (int64, error) {
	admitted := make(chan struct{})
	l.mu.Lock()
	t.admitted, t.started = admitted, false
	if t.class != gate.Local {
		l.transfers[t] = struct{}{}
	}
	if !t.class.Gated() {
		l.start(t)
	}
	l.mu.Unlock()
	select {
	case l.wake <- struct{}{}:
	default:
	}
	select {
	case <-admitted:
		return t.piece, nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// start admits a transfer that is waiting. The caller holds mu.
func (l *link) start(t *transfer) {
	if t.admitted != nil && !t.started {
		t.started, t.piece, t.progress = true, l.pieceOf(t), time.Now()
		close(t.admitted)
	}
}

func (l *link) pieceOf(t *transfer) int64 {
	if t.class.InPieces() {
		return l.grant.Piece
	}
	return 0
}

func (l *link) request(t *transfer) gate.Request {
	bytes, piece := t.remaining, t.piece
	if !t.started {
		piece = l.pieceOf(t)
	}
	if piece > 0 {
		bytes = min(bytes, piece)
	}
	return gate.Request{Class: t.class, Key: t.key, Weight: l.grant.Weight(bytes)}
}

// raise gives a transfer a better class.
func (l *link) raise(t *transfer, class gate.Class) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if class != gate.Local && class < t.class {
		t.class = class
	}
	if !class.Gated() {
		l.start(t)
	}
}

func (l *link) leave(t *transfer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.transfers, t)
}

func (l *link) run(ctx context.Context) {
	for ctx.Err() == nil {
		report, waiting, idle := l.report()
		if idle {
			select {
			case <-l.wake:
			case <-ctx.Done():
			}
			continue
		}
		grant := l.ask(ctx, report)
		l.mu.Lock()
		l.grant = grant
		for _, t := range waiting[:min(max(grant.Count, 0), len(waiting))] {
			l.start(t)
		}
		l.mu.Unlock()
		clock.Sleep(ctx, gate.ReportEvery)
	}
}

func (l *link) report() (report gate.Report, waiting []*transfer, idle bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	report.Arrived, report.RoundTrip, l.arrived = l.arrived, l.roundTrip, 0
	stuck := 0
	for t := range l.transfers {
		if t.class.InPieces() {
			report.Pieces++
		}
		switch {
		case !t.started:
			waiting = append(waiting, t)
		case time.Since(t.progress) >= stuckAfter && stuck < maxStuck:
			stuck++
		default:
			report.Moving += l.request(t).Weight
		}
	}
	slices.SortFunc(waiting, func(a, b *transfer) int { return l.request(a).Compare(l.request(b)) })
	waiting = waiting[:min(len(waiting), maxReported)]
	for _, t := range waiting {
		report.Waiting = append(report.Waiting, l.request(t))
	}
	return report, waiting, report.Arrived == 0 && len(l.transfers) == 0
}

func (l *link) ask(ctx context.Context, report gate.Report) gate.Grant {
	for _, keeper := range l.keepers {
		if time.Now().Before(l.passOver[keeper]) {
			continue
		}
		call, cancel := context.WithTimeout(ctx, gateWait)
		grant, err := protocol.Admit.Call(call, l.Client, keeper, report)
		if cancel(); err == nil {
			return grant
		}
		l.passOver[keeper] = time.Now().Add(passOverFor)
	}
	return l.own.Admit(time.Now(), l.Self.Name, report)
}

// A meter counts a transfer's bytes as they arrive.
type meter struct {
	link     *link
	transfer *transfer
	body     io.Reader
	broke    bool // the body failed
}

// meter is called when a part's answer begins, with how much of the copy is yet to arrive.
func (l *link) meter(t *transfer, from *cluster.Node, body io.Reader, remaining int64) *meter {
	took := min(l.Client.RoundTrip(from), stuckAfter)
	l.mu.Lock()
	defer l.mu.Unlock()
	t.remaining = remaining
	if t.class != gate.Local && (l.roundTrip == 0 || took < l.roundTrip) {
		l.roundTrip = took
	}
	return &meter{link: l, transfer: t, body: body}
}

func (m *meter) Read(p []byte) (int, error) {
	n, err := m.body.Read(p)
	m.broke = err != nil && !errors.Is(err, io.EOF)

	l, t := m.link, m.transfer
	l.mu.Lock()
	defer l.mu.Unlock()
	switch t.class {
	case gate.Local:
		return n, err
	case gate.Backfill, gate.Stranded:
		l.backfill.Add(int64(n))
	default:
		l.live.Add(int64(n))
	}
	l.arrived += int64(n)
	t.remaining, t.progress = t.remaining-int64(n), time.Now()
	if t.piece > 0 {
		t.piece = max(t.piece-int64(n), 1)
	}
	return n, err
}
