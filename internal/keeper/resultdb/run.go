package resultdb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

const (
	// writeTimeout is a little over an election. A write that went to a dead
	// leader gets no answer, and sending one twice does no harm.
	writeTimeout      = 2 * time.Second
	compactionTimeout = 15 * time.Second // a pack may have a congested link to cross
	compactionGap     = 250 * time.Millisecond
	renewGap          = time.Second
	shipGap           = time.Second
	rememberGap       = time.Second
)

// Run follows the ledger and writes to it until ctx ends, whatever fails meanwhile.
func (db *DB) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){
		db.follow, db.keepSession, db.admit, db.send, db.runCompactions, db.ship,
		db.backUp, db.backUpInFull, db.enlist,
	} {
		loops.Go(func() { loop(ctx) })
	}
	remembered := make(chan struct{})
	go func() {
		defer close(remembered)
		db.remember(ctx)
	}()
	loops.Wait()
	db.mu.Lock()
	db.lost = errStopped
	db.core.AbandonAll(errStopped)
	db.mu.Unlock()
	close(db.stopped)
	select {
	case <-remembered:
	case <-time.After(rememberGap): // a disk that hangs must not keep the keeper from stopping
	}
	_ = db.hangUp() // nothing is left that a failure to close could harm
	return nil
}

// follow loads the mirror afresh after every break. That is cheap, and is the
// only way to know that the ledger is still the one that was being followed.
func (db *DB) follow(ctx context.Context) {
	for ctx.Err() == nil {
		err := db.ledger.Follow(ctx, follower{db, ctx})
		refused := errors.Is(err, results.ErrBackwards) || errors.Is(err, results.ErrUnreadable)
		db.mu.Lock()
		previous := db.lost
		if previous == nil {
			db.lostAt = time.Now()
		}
		if refused || !errors.Is(previous, results.ErrBackwards) { // silence does not clear the ledger's name
			db.lost = err
		}
		db.mu.Unlock()
		if rolledBack, ok := errors.AsType[results.RolledBack](err); ok {
			_, _, _ = db.write(ctx, rolledBack.Close(), writeTimeout) // if it fails, the next load finds the same
		}
		pause := results.RetryGap
		if refused {
			pause = timing.LedgerSession
			db.log.Error("refusing the ledger; see docs/operations.md", "error", err)
		} else if previous == nil && ctx.Err() == nil {
			db.log.Warn("lost sight of the ledger", "error", err)
		}
		clock.Sleep(ctx, pause)
	}
}

type follower struct {
	*DB
	ctx context.Context
}

func (f follower) Load(revision int64, records []results.Record) error {
	ofLedger, empty := results.IncarnationIn(records), results.IsEmpty(records)
	if empty {
		var err error
		if ofLedger, err = f.finishFounding(f.ctx); err != nil {
			return err
		}
	}
	incarnation, err := f.archive.Incarnation(ofLedger)
	if err != nil {
		return err
	}
	vouch := f.ledger.Unchecked(f.ctx)
	shown, silent := f.archive.Shown(f.ctx)
	if empty {
		// In the cluster's first ledger, one store cannot hide results: an output is on two before it is committed.
		if ofLedger == incarnation && len(silent) == 1 {
			silent = nil
		}
		if err := f.mayBootstrap(shown, silent); err != nil {
			return err
		}
	}
	// This keeper may have been away while writes were made and lost, and those that saw them may be away now.
	check, rolledBack := results.CheckShown(records, shown)
	if intact, _, err := f.write(f.ctx, check, writeTimeout); !intact {
		return cmp.Or(err, error(rolledBack))
	}
	if vouch != nil {
		if !empty && len(silent) >= f.archive.Quorum() {
			return fmt.Errorf("most of its members have restarted, and may have old disks. Only the backups in the "+
				"stores can show that, and results wait for these stores: %s", strings.Join(silent, ", "))
		}
		if err := vouch(f.ctx); err != nil {
			return err
		}
	}
	return f.update(func() ([]frame.Series, error) {
		f.core.Incarnation = incarnation
		changed, err := f.core.Load(revision, records)
		if err == nil {
			f.core.BackupsFound(shown)
			f.lost, f.written = nil, 0
			f.metrics.loads.Inc()
			clock.Wake(f.hurry)
			f.log.Info("following the ledger", "revision", revision, "keys", len(records))
		}
		return changed, err
	})
}

// mayBootstrap judges a ledger that was empty when it was read. Backups prove a loss only if it still is, since another keeper may have begun it meanwhile.
func (f follower) mayBootstrap(shown []results.Marks, silent []string) error {
	if len(shown) > 0 {
		if empty, _, err := f.write(f.ctx, results.CheckEmpty(), writeTimeout); !empty {
			return cmp.Or(err, errors.New("another keeper has just begun the ledger"))
		}
	}
	return f.seen().MayBootstrap(shown, silent)
}

func (f follower) Apply(records []results.Record) error {
	return f.update(func() ([]frame.Series, error) { return f.core.Apply(records) })
}

func (f follower) Behind() bool {
	return read(f.DB, func(c *results.Core) bool { return c.Revision() < f.written })
}

// update changes the mirror, and tells those who wait for news of it.
func (db *DB) update(change func() ([]frame.Series, error)) error {
	db.mu.Lock()
	changed, err := change()
	close(db.news)
	db.news = make(chan struct{})
	db.mu.Unlock()
	for _, s := range changed {
		db.changed(s)
	}
	return err
}

// keepSession renews the session, or gets another. A keeper that cannot follow
// the ledger cannot commit, and lets its claims lapse.
func (db *DB) keepSession(ctx context.Context) {
	var session int64
	for pause := time.Duration(0); clock.Sleep(ctx, pause); {
		db.mu.RLock()
		err := db.mirrorProblem()
		db.mu.RUnlock()
		pause = results.RetryGap
		if err != nil {
			continue
		}
		before, start := session, time.Now()
		session, err = db.renew(ctx, session)
		db.mu.Lock()
		if session != before {
			db.core.SetSession(session)
		}
		if err == nil {
			db.reachedAt, db.unrenewed, pause = time.Now(), errSilent, renewGap-time.Since(start)
		} else {
			db.unrenewed, pause = err, results.RetryGap
		}
		db.mu.Unlock()
	}
	if session != 0 {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), renewGap)
		defer cancel()
		_ = db.ledger.Revoke(ctx, session) // hands the claims back sooner; they lapse anyway
	}
}

// renew renews a session, or gets a new one if there is none or it has lapsed.
func (db *DB) renew(ctx context.Context, session int64) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.LedgerSession-renewGap)
	defer cancel()
	if session != 0 {
		if err := db.ledger.Renew(ctx, session); !errors.Is(err, results.ErrLapsed) {
			return session, err
		}
		db.log.Warn("the ledger session lapsed, and this keeper's claims with it")
	}
	db.metrics.sessions.Inc()
	return db.ledger.Grant(ctx)
}

// send makes the Core's writes, without waiting for one before the next.
func (db *DB) send(ctx context.Context) {
	var writes sync.WaitGroup
	defer writes.Wait()
	for ctx.Err() == nil {
		var w *results.Write
		wait := compactionGap
		db.mu.Lock()
		if commits, claims := db.core.Waiting(); commits+claims > 0 || db.core.Beating() {
			wait = results.Tick
		}
		if err := db.problem(); err != nil {
			db.core.AbandonAll(err)
		} else {
			w = db.core.Next(time.Now())
		}
		db.mu.Unlock()
		if w == nil {
			clock.SleepUntil(ctx, db.wake, clock.UntilTick(wait))
			continue
		}
		writes.Go(func() {
			made, _, _ := db.write(ctx, w.Txn, writeTimeout)
			db.mu.Lock()
			defer db.mu.Unlock()
			db.core.Finished(w, made)
			clock.Wake(db.wake)
		})
		clock.Pace(ctx, time.Now(), w.GatherNext())
	}
}

func (db *DB) write(ctx context.Context, t results.Txn, timeout time.Duration) (made bool, revision int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	made, revision, err = db.ledger.Write(ctx, t)
	db.metrics.wrote(t, made, err)
	db.mu.Lock()
	defer db.mu.Unlock()
	if made {
		db.written, db.reachedAt = max(db.written, revision), time.Now()
	} else if err != nil {
		db.log.Debug("a write to the ledger may have failed", "error", err)
	}
	return made, revision, err
}

// writeAndSee makes a transaction, and waits until the mirror shows what came of it,
// so that it is not planned again.
func (db *DB) writeAndSee(ctx context.Context, t results.Txn, timeout time.Duration) (bool, int64, error) {
	made, revision, err := db.write(ctx, t, timeout)
	if err == nil {
		_ = db.until(ctx, func(c *results.Core) bool { return c.Revision() >= revision }) // the caller looks at the mirror anyway
	}
	return made, revision, err
}

func (db *DB) compact(ctx context.Context, t *results.Txn) bool {
	made, _, _ := db.writeAndSee(ctx, *t, compactionTimeout)
	return made
}

// runCompactions makes the Core's compactions until ctx ends. It does not pause while they succeed.
func (db *DB) runCompactions(ctx context.Context) {
	for pause := compactionGap; clock.Sleep(ctx, pause); {
		var compactions []*results.Txn
		var err error
		db.mu.Lock()
		if db.lost == nil {
			compactions, err = db.core.Compactions(time.Now())
		}
		db.mu.Unlock()
		pause = clock.UntilTick(compactionGap)
		if err != nil {
			db.log.Error("cannot pack results", "error", err)
			pause = time.Minute
		}
		var round sync.WaitGroup
		var progress atomic.Bool
		for _, t := range compactions {
			round.Go(func() { progress.CompareAndSwap(false, db.compact(ctx, t)) })
		}
		round.Wait()
		if progress.Load() {
			pause = 0
		}
	}
}

// ship moves packs to the archive. While a site is dark it tries in vain, and they stay in the ledger.
func (db *DB) ship(ctx context.Context) {
	failing := false
	for pause := shipGap; clock.Sleep(ctx, pause); {
		var shipments []results.Shipment
		db.mu.RLock()
		if db.lost == nil {
			shipments = db.core.Shipments()
		}
		db.mu.RUnlock()
		pause = clock.UntilTick(shipGap)
		for _, s := range shipments {
			err := db.deliver(ctx, s)
			if err == nil && db.compact(ctx, s.Trim) {
				pause = 0
			} else if err != nil && !failing && ctx.Err() == nil {
				db.log.Warn("packs stay in the ledger until both sites take them", "error", err)
			}
			failing = err != nil
		}
	}
}

// deliver copies a shipment's objects from the ledger to the archive.
func (db *DB) deliver(ctx context.Context, s results.Shipment) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var puts errgroup.Group
	for key, inLedger := range s.Objects {
		puts.Go(func() error { return db.copyObject(ctx, inLedger, key, db.archive.Put) })
	}
	return puts.Wait()
}

// copyObject reads a pack or an index from the ledger, and puts it in the archive.
func (db *DB) copyObject(ctx context.Context, inLedger string, key frame.Key, put func(context.Context, frame.Key, []byte) error) error {
	reading, cancel := context.WithTimeout(ctx, compactionTimeout) // the ledger's client would wait for a member for ever
	defer cancel()
	data, err := db.ledger.Read(reading, inLedger)
	if data == nil {
		return cmp.Or(err, fmt.Errorf("the ledger member that was asked does not have %s", inLedger))
	}
	return put(ctx, key, data)
}

// remember saves the Core's Marks every second, and once more when the DB has stopped.
// If that fails or hangs, the next start only has older Marks to check the ledger against.
func (db *DB) remember(ctx context.Context) {
	for running := true; running; {
		if running = clock.Tick(ctx, rememberGap); !running {
			<-db.stopped
		}
		seen := db.seen()
		if err := db.memory.save(seen); err != nil {
			db.metrics.unsaved.Inc()
			db.log.Debug("cannot note how far the ledger has come", "error", err)
		} else if db.BackupProblem() != nil {
			_ = db.update(func() ([]frame.Series, error) { db.core.Remembered(seen); return nil, nil })
		}
	}
}

func (db *DB) seen() results.Marks { return read(db, (*results.Core).Seen) }
