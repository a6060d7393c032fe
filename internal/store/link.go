package store

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/gate"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/protocol"
)

const (
	// reportEvery is how often a store with transfers reports to the gate: ten times
	// a horizon, since room in the window lies unused until the next report.
	reportEvery = gate.Horizon / 10
	// maxReported bounds the waiting transfers in a report.
	maxReported = 256
	// stuckAfter is how long a transfer may go without a byte and still count as
	// using the link. One whose source has died must not hold up the others.
	stuckAfter = 2 * gate.Horizon
	// passOverFor is how long a keeper that did not answer is left alone.
	passOverFor = 2 * time.Second
)

// A transfer is one copy on its way to this store.
type transfer struct {
	key      frame.Key
	admitted chan struct{}
	done     chan struct{}

	// Guarded by link.mu.
	class     gate.Class
	started   bool
	remaining int64
	progress  time.Time
}

func newTransfer(key frame.Key, class gate.Class, size int64) *transfer {
	return &transfer{key: key, class: class, remaining: size, admitted: make(chan struct{}), done: make(chan struct{})}
}

func (t *transfer) request() gate.Request {
	return gate.Request{Class: t.class, Key: t.key, Weight: gate.Weight(t.remaining)}
}

func (t *transfer) start() {
	if !t.started {
		t.started, t.progress = true, time.Now()
		close(t.admitted)
	}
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
}

func newLink(n *node.Node) *link {
	return &link{
		Node: n, wake: make(chan struct{}, 1), transfers: map[*transfer]struct{}{},
		keepers: n.Config.Select(n.Self.Location, cluster.Keeper), passOver: map[*cluster.Node]time.Time{},
	}
}

// enter waits until a transfer may start.
func (l *link) enter(ctx context.Context, t *transfer) error {
	l.mu.Lock()
	if t.class != gate.Local {
		l.transfers[t] = struct{}{}
	}
	if !t.class.Gated() {
		t.start()
	}
	l.mu.Unlock()
	select {
	case l.wake <- struct{}{}:
	default:
	}
	select {
	case <-t.admitted:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// raise gives a transfer a better class.
func (l *link) raise(t *transfer, class gate.Class) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if class != gate.Local && class < t.class {
		t.class = class
	}
	if !class.Gated() {
		t.start()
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
		admitted := l.ask(ctx, report)
		l.mu.Lock()
		for _, t := range waiting[:min(max(admitted, 0), len(waiting))] {
			t.start()
		}
		l.mu.Unlock()
		protocol.Sleep(ctx, reportEvery)
	}
}

func (l *link) report() (report gate.Report, waiting []*transfer, idle bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	report.Arrived, l.arrived = l.arrived, 0
	for t := range l.transfers {
		if !t.started {
			waiting = append(waiting, t)
		} else if time.Since(t.progress) < stuckAfter {
			report.Moving += gate.Weight(t.remaining)
		}
	}
	slices.SortFunc(waiting, func(a, b *transfer) int { return a.request().Compare(b.request()) })
	waiting = waiting[:min(len(waiting), maxReported)]
	for _, t := range waiting {
		report.Waiting = append(report.Waiting, t.request())
	}
	return report, waiting, report.Arrived == 0 && len(l.transfers) == 0
}

func (l *link) ask(ctx context.Context, report gate.Report) int {
	for _, keeper := range l.keepers {
		if time.Now().Before(l.passOver[keeper]) {
			continue
		}
		call, cancel := context.WithTimeout(ctx, gate.Horizon)
		admitted, err := protocol.Admit.Call(call, l.Client, keeper, report)
		if cancel(); err == nil {
			return admitted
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

func (l *link) meter(t *transfer, body io.Reader, remaining int64) *meter {
	l.mu.Lock()
	defer l.mu.Unlock()
	t.remaining = remaining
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
	return n, err
}
