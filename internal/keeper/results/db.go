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

// A DB is one keeper's mirror of the ledger, and its way to write there: a
// Core with the I/O around it. It is safe for concurrent use, and answers reads
// also while it is cut off.
type DB struct {
	ledger     Ledger
	hangUp     func() error
	archive    Archive
	packLoader *PackLoader
	changed    func(frame.Series)
	log        *slog.Logger
	metrics    *metrics
	memory     memory
	wake       chan struct{} // there may be something to write
	inbox      chan *request
	stopped    chan struct{}

	mu        sync.RWMutex
	core      *Core
	news      chan struct{} // closed and replaced whenever the mirror changes
	written   int64         // the newest revision that this keeper is known to have made
	lost      error         // why the mirror is not following the ledger
	lostAt    time.Time
	unrenewed error     // why the session was last not renewed
	reachedAt time.Time // when a majority last renewed the session or made a write
}

// Open prepares a DB, which does nothing until it is Run. changed is called,
// with no lock held, when a series' results or claims change, and with an empty
// Stream when a pass begins, its Control changes, or it is forgotten.
func Open(n *node.Node, archive Archive, changed func(frame.Series)) (*DB, error) {
	client, err := ledger.Dial(n)
	if err != nil {
		return nil, err
	}
	db, err := NewDB(n, newEtcd(client, n.Config.Name), archive, changed, ProductionLimits)
	if err != nil {
		return nil, errors.Join(err, client.Close())
	}
	db.hangUp = client.Close
	return db, nil
}

// NewDB is Open with any Ledger.
func NewDB(n *node.Node, l Ledger, archive Archive, changed func(frame.Series), limits Limits) (*DB, error) {
	db := &DB{
		ledger: l, hangUp: func() error { return nil }, archive: archive, packLoader: NewPackLoader(l, archive), changed: changed,
		log: n.Log, memory: memory{dir: n.Self.Dir}, wake: make(chan struct{}, 1), news: make(chan struct{}),
		inbox: make(chan *request, inboxSize), stopped: make(chan struct{}),
		lost: errNotLoaded, unrenewed: errors.New("none has been granted yet"),
	}
	seen, err := db.memory.recall()
	if errors.Is(err, errVersion) {
		return nil, err
	}
	if err != nil {
		db.log.Warn("cannot recall how far the ledger had come, and will take it as it is", "error", err)
	}
	bootID := strings.ToLower(rand.Text()[:12]) // 60 bits
	db.core = NewCore(n.Self.Name, bootID, seen, limits)
	db.metrics = newMetrics(n.Metrics, db)
	return db, nil
}

// Loaded reports whether the DB may answer reads: it has all that was in the
// ledger when it started, and so all that this keeper has ever shown.
func (db *DB) Loaded() bool {
	db.mu.RLock()
	defer db.mu.RUnlock()
	return db.core.loaded
}

// Problem is nil while commits can be made. An election does not count.
func (db *DB) Problem() error {
	db.mu.RLock()
	defer db.mu.RUnlock()
	return db.problem()
}

func (db *DB) problem() error {
	if err := db.mirrorProblem(); err != nil {
		return err
	}
	if time.Since(db.reachedAt) > SessionTTL {
		return fmt.Errorf("no session in the ledger: %w", db.unrenewed)
	}
	return nil
}

// mirrorProblem says why the mirror cannot be expected to show a write.
func (db *DB) mirrorProblem() error {
	switch {
	case errors.Is(db.lost, ErrBackwards), errors.Is(db.lost, errUnreadable), errors.Is(db.lost, errStopped):
		return db.lost
	case db.lost != nil && time.Since(db.lostAt) > SessionTTL:
		return fmt.Errorf("cannot follow the ledger: %w", db.lost)
	}
	return nil
}

// Commit returns once the frame has a result, which Done and Lookup then show,
// and reports whether it is this one. After an error it may still become so;
// repeating the call finds out.
func (db *DB) Commit(ctx context.Context, r Result) (won bool, err error) {
	start := time.Now()
	if r.Committed == 0 {
		r.Committed = clock.Now().UnixMilli()
	}
	defer func() { db.metrics.committed(won, err, time.Since(start)) }()
	if _, err := db.ask(ctx, func() *Ticket { return db.core.Commit(r) }); err != nil {
		return false, err
	}
	winner, ok, err := db.Lookup(ctx, r.Key)
	if err == nil && !ok {
		err = ErrForgotten
	}
	return err == nil && winner.Same(r), err
}

// Claim asks for frames, and returns those that are now this keeper's: neither
// done nor another's. A claim ends with the frame's result, with Unclaim, or with
// the keeper's session. Claims only save effort; Commit needs none.
func (db *DB) Claim(ctx context.Context, keys []frame.Key) (won []frame.Key, err error) {
	if won, err = db.ask(ctx, func() *Ticket { return db.core.Claim(keys) }); err == nil {
		db.metrics.claimed(len(won), len(keys))
	}
	return won, err
}

func (db *DB) nudge() {
	select {
	case db.wake <- struct{}{}:
	default:
	}
}

// Unclaim gives frames back. They stop being this keeper's at once, and others
// hear of it with the next write.
func (db *DB) Unclaim(keys []frame.Key) {
	db.mu.Lock()
	db.core.Unclaim(keys)
	db.mu.Unlock()
	db.nudge()
}

// Announce shows other keepers a small value for as long as this one has a
// session. It is written only when it has changed, and at most once a second.
func (db *DB) Announce(value []byte) {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.core.Announce(value)
}

// Begin begins a pass, unless the run has one of that name, and returns the one that it has.
// fresh says whether this call began it, or may have, if the ledger's answer was lost.
func (db *DB) Begin(ctx context.Context, p Pass) (winner Pass, fresh bool, err error) {
	fresh, err = db.writeUntilDone(ctx, func() (t *Txn, err error) {
		t, winner, err = db.core.Begin(p)
		return t, err
	})
	return winner, fresh, err
}

// Forget deletes a run's passes and results for good: no pass can begin in it
// again, and commits fail. Its packs in the archive go with the run's other copies.
func (db *DB) Forget(ctx context.Context, run uint64) error {
	_, err := db.writeUntilDone(ctx, func() (*Txn, error) { return db.core.Forget(run) })
	return err
}

// writeUntilDone makes the transaction that plan asks for until the mirror shows that none is needed.
func (db *DB) writeUntilDone(ctx context.Context, plan func() (*Txn, error)) (mayHaveMade bool, _ error) {
	for {
		db.mu.Lock()
		t, err := plan()
		if t != nil {
			err = db.problem()
		}
		db.mu.Unlock()
		if t == nil || err != nil {
			return mayHaveMade, err
		}
		made, revision, err := db.write(ctx, *t, writeTimeout)
		if mayHaveMade = mayHaveMade || made || err != nil; err == nil {
			db.await(ctx, revision)
		} else if !clock.Sleep(ctx, retryGap) {
			return mayHaveMade, ctx.Err()
		}
	}
}
