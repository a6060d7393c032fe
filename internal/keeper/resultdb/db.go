// Package resultdb is a keeper's database of results. Package results makes the decisions, and
// a DB does the I/O for them.
//
// A few loops (run.go) follow the ledger into the results.Core's mirror, keep the keeper's session
// alive, make the writes that the Core asks for, and move packs to the stores. A commit or a claim waits
// until the mirror shows its outcome (inbox.go). Reads are answered from the mirror, so they go on while
// the ledger is out of reach (read.go). A small file remembers how far the ledger had come (memory.go).
// Each change goes to the stores before it is shown (backup.go), so that a lost ledger can be restored (restore.go).
package resultdb

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/ledger"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/node"
)

var errStopped = errors.New("the keeper is stopping")

// A DB is one keeper's mirror of the ledger, and its way to write there: a
// Core with the I/O around it. It is safe for concurrent use, and answers reads
// also while it is cut off.
type DB struct {
	ledger     results.Ledger
	hangUp     func() error
	archive    results.Archive
	packLoader *results.PackLoader
	changed    func(frame.Series)
	log        *slog.Logger
	metrics    *metrics
	memory     memory
	wake       chan struct{} // there may be something to write
	hurry      chan struct{} // somebody waits for the next backup
	inbox      chan *request
	stopped    chan struct{}

	mu        sync.RWMutex
	core      *results.Core
	news      chan struct{} // closed and replaced whenever the mirror changes
	written   int64         // the newest revision that this keeper is known to have made
	lost      error         // why the mirror is not following the ledger
	lostAt    time.Time
	unrenewed error     // why the session was last not renewed
	reachedAt time.Time // when a majority last renewed the session or made a write

	backupProblem     error // why the last backup that readers waited for failed
	fullBackupProblem error // why the last of the periodic full backups did

	fullTurn sync.Mutex // held while a full backup is stored, so that an older one cannot land on a newer one

	deadline atomic.Int64 // the cluster's, in milliseconds

	fullDue  atomic.Bool // a store was emptied, and no full backup has been begun since
	packsDue atomic.Bool // a store was emptied, and the packs that the backups name may not all have been replaced
}

// Open prepares a DB, which does nothing until it is Run. changed is called,
// with no lock held, when a series' results or claims change, and with an empty
// Stream when a pass begins, its Control changes, or it is forgotten. For a run's record, the Pass is empty too.
func Open(n *node.Node, archive results.Archive, changed func(frame.Series)) (*DB, error) {
	client, err := ledger.Dial(n)
	if err != nil {
		return nil, err
	}
	db, err := New(n, members{newEtcd(client, n.Config.Name), n}, archive, changed, results.ProductionLimits)
	if err != nil {
		return nil, errors.Join(err, client.Close())
	}
	db.hangUp = client.Close
	return db, nil
}

// New is Open with any Ledger.
func New(n *node.Node, l results.Ledger, archive results.Archive, changed func(frame.Series), limits results.Limits) (*DB, error) {
	db := &DB{
		ledger: l, hangUp: func() error { return nil }, archive: archive, packLoader: results.NewPackLoader(l, archive), changed: changed,
		memory: memory{dir: n.Self.Dir},
		log:    n.Log, wake: make(chan struct{}, 1), hurry: make(chan struct{}, 1), news: make(chan struct{}),
		inbox: make(chan *request, inboxSize), stopped: make(chan struct{}),
		lost: results.ErrNotLoaded, unrenewed: errors.New("none has been granted yet"),
	}
	seen, err := db.memory.recall()
	if errors.Is(err, results.ErrVersion) {
		return nil, err
	}
	if err != nil {
		db.log.Warn("cannot recall how far the ledger had come, and will take it as it is", "error", err)
	}
	db.core = results.NewCore(n.Self.Name, nonce(), seen, limits)
	db.MapChanged(n.Config.Now(), n.Self.Location)
	db.metrics = newMetrics(n.Metrics, db)
	return db, nil
}

// nonce is 60 random bits, fit to be part of a key.
func nonce() string { return strings.ToLower(rand.Text()[:12]) }

// Loaded reports whether the DB may answer reads: it has all that was in the
// ledger when it started, and so all that this keeper has ever shown.
func (db *DB) Loaded() bool { return read(db, (*results.Core).Loaded) }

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
	if time.Since(db.reachedAt) > timing.LedgerSession {
		return fmt.Errorf("no session in the ledger: %w", db.unrenewed)
	}
	return nil
}

// mirrorProblem says why the mirror cannot be expected to show a write.
func (db *DB) mirrorProblem() error {
	switch {
	case errors.Is(db.lost, results.ErrBackwards), errors.Is(db.lost, results.ErrUnreadable), errors.Is(db.lost, errStopped):
		return db.lost
	case db.lost != nil && time.Since(db.lostAt) > timing.LedgerSession:
		return fmt.Errorf("cannot follow the ledger: %w", db.lost)
	}
	return nil
}

// Commit returns once the frame has a result, which Done and Lookup then show,
// and reports whether it is this one. After an error it may still become so;
// repeating the call finds out.
func (db *DB) Commit(ctx context.Context, r results.Result) (won bool, err error) {
	wins, errs := db.CommitAll(ctx, []results.Result{r})
	return wins[0], errs[0]
}

// CommitAll is Commit for several results, each of which wins, loses or fails alone. It dates those that have no date.
func (db *DB) CommitAll(ctx context.Context, all []results.Result) (won []bool, errs []error) {
	now := clock.Now().UnixMilli()
	for i := range all {
		if r := &all[i]; r.Committed == 0 {
			r.Committed = now
			r.Late = r.Key.Pass == frame.Prompt && r.Closed != 0 && now-r.Closed > db.deadline.Load()
		}
	}
	won, errs = make([]bool, len(all)), make([]error, len(all))
	for i, a := range db.ask(ctx, len(all), func(i int) *results.Proposal { return db.core.Commit(all[i]) }) {
		if errs[i] = a.err; a.err != nil {
			continue
		}
		winner, ok, err := db.find(ctx, all[i].Key)
		if err == nil && !ok {
			err = results.ErrForgotten
		}
		won[i], errs[i] = err == nil && winner.Same(all[i]), err
	}
	return won, errs
}

// Claim asks for frames, and returns those that are now this keeper's: neither
// done nor another's. A claim ends with the frame's result, with Unclaim, or with
// the keeper's session. Claims only save effort; Commit needs none.
func (db *DB) Claim(ctx context.Context, keys []frame.Key) (won []frame.Key, err error) {
	a := db.ask(ctx, 1, func(int) *results.Proposal { return db.core.Claim(keys) })[0]
	return a.won, a.err
}

// Unclaim gives frames back. They stop being this keeper's at once, and others
// hear of it with the next write.
func (db *DB) Unclaim(keys []frame.Key) {
	db.mu.Lock()
	db.core.Unclaim(keys)
	db.mu.Unlock()
	clock.Wake(db.wake)
}

// Begin begins a pass, unless the run has one of that name, and returns the one that it has.
// fresh says whether this call began it, or may have, if the ledger's answer was lost.
func (db *DB) Begin(ctx context.Context, p results.Pass, followers ...results.Pass) (winner results.Pass, fresh bool, err error) {
	fresh, err = db.change(ctx, func() (t *results.Txn, err error) {
		t, winner, err = db.core.Begin(p, followers...)
		return t, err
	})
	return winner, fresh, err
}

// BeginUnlessHalted is Begin for a redo that nobody has asked for. The ledger takes it only while the pass for whose
// sake it begins is neither paused nor cancelled.
func (db *DB) BeginUnlessHalted(
	ctx context.Context, redo results.Pass, of string,
) (winner results.Pass, fresh bool, err error) {
	fresh, err = db.change(ctx, func() (t *results.Txn, err error) {
		if t, winner, err = db.core.Begin(redo); t == nil {
			return nil, err
		}
		return db.core.UnlessHalted(t, redo.Run, of)
	})
	return winner, fresh, err
}

// ChangeControl changes a pass's Control, and returns once the ledger and this DB show it.
// It writes even if the mirror needs no change, because the mirror may be behind.
// change may be called several times, and must not call the DB.
// If passes are given, the change is made only while the run has no others.
func (db *DB) ChangeControl(
	ctx context.Context, run uint64, pass string, change func(*results.Control), among ...results.Pass,
) error {
	_, err := db.change(ctx, func() (*results.Txn, error) {
		next := db.core.Control(run, pass)
		change(&next)
		t, err := db.core.SetControl(run, pass, next)
		if err != nil || len(among) == 0 {
			return t, err
		}
		return db.core.WhilePassesAre(t, run, len(among))
	})
	return err
}

// SetGuardian has the ledger say what this keeper's cluster file demands of a deletion.
func (db *DB) SetGuardian(ctx context.Context, g results.Guardian) error {
	_, err := db.change(ctx, func() (*results.Txn, error) { return db.core.SetGuardian(g), nil })
	return err
}

// change plans a transaction from the mirror, again and again until the ledger takes
// it or none is needed. It returns once the mirror has the outcome, and that is in a backup.
func (db *DB) change(ctx context.Context, plan func() (*results.Txn, error)) (mayHaveMade bool, _ error) {
	for {
		db.mu.Lock()
		t, err := plan()
		if t != nil {
			err = db.problem()
		}
		identity, revision, done := db.core.Identity(), db.core.Revision(), t == nil
		db.mu.Unlock()
		if err != nil {
			return mayHaveMade, err
		}
		if !done {
			done, revision, err = db.writeAndSee(ctx, *t, writeTimeout)
			mayHaveMade = mayHaveMade || done || err != nil
		}
		if done {
			return mayHaveMade, db.awaitBackup(ctx, identity, func(c *results.Core) bool {
				return identity != "" && c.Identity() != identity || c.Revision() >= revision && c.BackedUp(revision)
			})
		}
		if !clock.Sleep(ctx, results.Tick) {
			return mayHaveMade, ctx.Err()
		}
	}
}
