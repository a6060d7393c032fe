package results

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/ledger"
	"github.com/halcyon-daq/butterfly/internal/node"
)

var errStopped = errors.New("the keeper is stopping")

// A Book is one keeper's mirror of the ledger, and its way to write there: a
// Clerk with the I/O around it. It is safe for concurrent use, and answers reads
// also while it is cut off.
type Book struct {
	ledger  Ledger
	hangUp  func() error
	archive Archive
	library *Library
	changed func(frame.Series)
	log     *slog.Logger
	metrics *metrics
	memory  memory
	wake    chan struct{} // there may be something to write
	inbox   chan *request
	stopped chan struct{}

	mu        sync.RWMutex
	clerk     *Clerk
	news      chan struct{} // closed and replaced whenever the mirror changes
	written   int64         // the newest revision that this keeper is known to have made
	lost      error         // why the mirror is not following the ledger
	lostAt    time.Time
	unrenewed error     // why the session was last not renewed
	reachedAt time.Time // when a majority last renewed the session or made a write
}

// Open prepares a Book, which does nothing until it is Run. changed is called,
// with no lock held, when a series' results or claims change, and with an empty
// Stream when a pass begins, its Control changes, or it is forgotten.
func Open(n *node.Node, archive Archive, changed func(frame.Series)) (*Book, error) {
	client, err := ledger.Dial(n)
	if err != nil {
		return nil, err
	}
	b, err := NewBook(n, newEtcd(client, n.Config.Name), archive, changed, ProductionLimits)
	if err != nil {
		return nil, errors.Join(err, client.Close())
	}
	b.hangUp = client.Close
	return b, nil
}

// NewBook is Open with any Ledger.
func NewBook(n *node.Node, l Ledger, archive Archive, changed func(frame.Series), limits Limits) (*Book, error) {
	b := &Book{
		ledger: l, hangUp: func() error { return nil }, archive: archive, library: NewLibrary(l, archive), changed: changed,
		log: n.Log, memory: memory{dir: n.Self.Dir}, wake: make(chan struct{}, 1), news: make(chan struct{}),
		inbox: make(chan *request, inboxSize), stopped: make(chan struct{}),
		lost: errNotLoaded, unrenewed: errors.New("none has been granted yet"),
	}
	seen, err := b.memory.recall()
	if errors.Is(err, errVersion) {
		return nil, err
	}
	if err != nil {
		b.log.Warn("cannot recall how far the ledger had come, and will take it as it is", "error", err)
	}
	incarnation := strings.ToLower(rand.Text()[:12]) // 60 bits
	b.clerk = NewClerk(n.Self.Name, incarnation, seen, limits)
	b.metrics = newMetrics(n.Metrics, b)
	return b, nil
}

// Loaded reports whether the Book may answer reads: it has all that was in the
// ledger when it started, and so all that this keeper has ever shown.
func (b *Book) Loaded() bool {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.clerk.loaded
}

// Problem is nil while commits can be made. An election does not count.
func (b *Book) Problem() error {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.problem()
}

func (b *Book) problem() error {
	if err := b.blind(); err != nil {
		return err
	}
	if time.Since(b.reachedAt) > SessionTTL {
		return fmt.Errorf("no session in the ledger: %w", b.unrenewed)
	}
	return nil
}

// blind says why the mirror cannot be expected to show a write.
func (b *Book) blind() error {
	switch {
	case errors.Is(b.lost, ErrBackwards), errors.Is(b.lost, errUnreadable), errors.Is(b.lost, errStopped):
		return b.lost
	case b.lost != nil && time.Since(b.lostAt) > SessionTTL:
		return fmt.Errorf("cannot follow the ledger: %w", b.lost)
	}
	return nil
}

// Commit returns once the frame has a result, which Done and Lookup then show,
// and reports whether it is this one. After an error it may still become so;
// repeating the call finds out.
func (b *Book) Commit(ctx context.Context, r Result) (won bool, err error) {
	start := time.Now()
	if r.Committed == 0 {
		r.Committed = clock.Now().UnixMilli()
	}
	defer func() { b.metrics.committed(won, err, time.Since(start)) }()
	if _, err := b.ask(ctx, func() *Ticket { return b.clerk.Commit(r) }); err != nil {
		return false, err
	}
	winner, ok, err := b.Lookup(ctx, r.Key)
	if err == nil && !ok {
		err = ErrForgotten
	}
	return err == nil && winner.Same(r), err
}

// Claim asks for frames, and returns those that are now this keeper's: neither
// done nor another's. A claim ends with the frame's result, with Unclaim, or with
// the keeper's session. Claims only save effort; Commit needs none.
func (b *Book) Claim(ctx context.Context, keys []frame.Key) (won []frame.Key, err error) {
	if won, err = b.ask(ctx, func() *Ticket { return b.clerk.Claim(keys) }); err == nil {
		b.metrics.claimed(len(won), len(keys))
	}
	return won, err
}

func (b *Book) nudge() {
	select {
	case b.wake <- struct{}{}:
	default:
	}
}

// Unclaim gives frames back. They stop being this keeper's at once, and others
// hear of it with the next write.
func (b *Book) Unclaim(keys []frame.Key) {
	b.mu.Lock()
	b.clerk.Unclaim(keys)
	b.mu.Unlock()
	b.nudge()
}

// Announce shows other keepers a small value for as long as this one has a
// session. It is written only when it has changed, and at most once a second.
func (b *Book) Announce(value []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.clerk.Announce(value)
}

// Begin begins a pass, unless the run has one of that name, and returns the one that it has.
// fresh says whether this call began it, or may have, if the ledger's answer was lost.
func (b *Book) Begin(ctx context.Context, p Pass) (winner Pass, fresh bool, err error) {
	fresh, err = b.insist(ctx, func() (t *Txn, err error) {
		t, winner, err = b.clerk.Begin(p)
		return t, err
	})
	return winner, fresh, err
}

// Forget deletes a run's passes and results for good: no pass can begin in it
// again, and commits fail. Its packs in the archive go with the run's other copies.
func (b *Book) Forget(ctx context.Context, run uint64) error {
	_, err := b.insist(ctx, func() (*Txn, error) { return b.clerk.Forget(run) })
	return err
}

// insist makes the transaction that plan asks for until the mirror shows that none is needed.
func (b *Book) insist(ctx context.Context, plan func() (*Txn, error)) (mayHaveMade bool, _ error) {
	for {
		b.mu.Lock()
		t, err := plan()
		if t != nil {
			err = b.problem()
		}
		b.mu.Unlock()
		if t == nil || err != nil {
			return mayHaveMade, err
		}
		made, revision, err := b.write(ctx, *t, writeTimeout)
		if mayHaveMade = mayHaveMade || made || err != nil; err == nil {
			b.await(ctx, revision)
		} else if !clock.Sleep(ctx, retryGap) {
			return mayHaveMade, ctx.Err()
		}
	}
}
