package results

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/frame"
)

const (
	// writeTimeout is a little over an election. A write that went to a dead
	// leader gets no answer, and sending one twice does no harm.
	writeTimeout = 2 * time.Second
	choreTimeout = 15 * time.Second // a pack may have a congested link to cross
	choreGap     = 250 * time.Millisecond
	renewGap     = time.Second
	shipGap      = time.Second
	rememberGap  = time.Second
)

// Run follows the ledger and writes to it until ctx ends, whatever fails meanwhile.
func (b *Book) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){b.follow, b.keepSession, b.admit, b.send, b.doChores, b.ship} {
		loops.Go(func() { loop(ctx) })
	}
	remembered := make(chan struct{})
	go func() {
		defer close(remembered)
		b.remember(ctx)
	}()
	loops.Wait()
	b.mu.Lock()
	b.lost = errStopped
	b.clerk.AbandonAll(errStopped)
	b.mu.Unlock()
	close(b.stopped)
	select {
	case <-remembered:
	case <-time.After(rememberGap): // a disk that hangs must not keep the keeper from stopping
	}
	_ = b.hangUp() // nothing is left that a failure to close could harm
	return nil
}

// follow loads the mirror afresh after every break. That is cheap, and is the
// only way to know that the ledger is still the one that was being followed.
func (b *Book) follow(ctx context.Context) {
	for ctx.Err() == nil {
		err := b.ledger.Follow(ctx, follower{b})
		refused := errors.Is(err, ErrBackwards) || errors.Is(err, errUnreadable)
		b.mu.Lock()
		previous := b.lost
		if previous == nil {
			b.lostAt = time.Now()
		}
		if refused || !errors.Is(previous, ErrBackwards) { // silence does not clear the ledger's name
			b.lost = err
		}
		b.mu.Unlock()
		pause := retryGap
		if refused {
			pause = SessionTTL
			b.log.Error("refusing the ledger; see docs/operations.md", "error", err)
		} else if previous == nil && ctx.Err() == nil {
			b.log.Warn("lost sight of the ledger", "error", err)
		}
		clock.Sleep(ctx, pause)
	}
}

type follower struct{ *Book }

func (f follower) Load(revision int64, records []Record) error {
	if !slices.ContainsFunc(records, func(r Record) bool { return isIdentity(r) || r.Key == restoreKey }) {
		if err := f.mayFound(); err != nil {
			return err
		}
	}
	return f.update(func() ([]frame.Series, error) {
		changed, err := f.clerk.Load(revision, records)
		if err == nil {
			f.lost, f.written = nil, 0
			f.metrics.loads.Inc()
			f.log.Info("following the ledger", "revision", revision, "keys", len(records))
		}
		return changed, err
	})
}

// mayFound says why this keeper must not begin a new ledger in an empty one.
func (b *Book) mayFound() error {
	b.mu.RLock()
	err := b.clerk.seen.missingFrom(Marks{})
	b.mu.RUnlock()
	if err != nil {
		return err
	}
	used, err := b.archive.Used()
	if used {
		return fmt.Errorf("%w: it is empty, and the stores hold results; %s", ErrBackwards, howToRestore)
	}
	return err
}

func (f follower) Apply(records []Record) error {
	return f.update(func() ([]frame.Series, error) { return f.clerk.Apply(records) })
}

func (f follower) Behind() bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.clerk.revision < f.written
}

func (b *Book) update(change func() ([]frame.Series, error)) error {
	b.mu.Lock()
	changed, err := change()
	close(b.news)
	b.news = make(chan struct{})
	b.mu.Unlock()
	for _, s := range changed {
		b.changed(s)
	}
	return err
}

// await waits, for a while, until the mirror has reached a revision.
func (b *Book) await(ctx context.Context, revision int64) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	for ctx.Err() == nil {
		b.mu.RLock()
		reached, news := b.clerk.revision >= revision, b.news
		b.mu.RUnlock()
		if reached {
			return
		}
		select {
		case <-news:
		case <-ctx.Done():
		}
	}
}

// keepSession renews the session, or gets another. A keeper that cannot follow
// the ledger cannot commit, and lets its claims lapse.
func (b *Book) keepSession(ctx context.Context) {
	var session int64
	for pause := time.Duration(0); clock.Sleep(ctx, pause); {
		b.mu.RLock()
		err := b.blind()
		b.mu.RUnlock()
		if pause = retryGap; err != nil {
			continue
		}
		before, start := session, time.Now()
		session, err = b.renew(ctx, session)
		b.mu.Lock()
		if session != before {
			b.clerk.SetSession(session)
		}
		if err == nil {
			b.reachedAt, b.unrenewed, pause = time.Now(), errSilent, renewGap-time.Since(start)
		} else {
			b.unrenewed, pause = err, retryGap
		}
		b.mu.Unlock()
	}
	if session != 0 {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), renewGap)
		defer cancel()
		_ = b.ledger.Revoke(ctx, session) // hands the claims back sooner; they lapse anyway
	}
}

func (b *Book) renew(ctx context.Context, session int64) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, SessionTTL-renewGap)
	defer cancel()
	if session != 0 {
		if err := b.ledger.Renew(ctx, session); !errors.Is(err, ErrLapsed) {
			return session, err
		}
		b.log.Warn("the ledger session lapsed, and this keeper's claims with it")
	}
	b.metrics.sessions.Inc()
	return b.ledger.Grant(ctx)
}

// send makes the Clerk's writes, without waiting for one before the next.
func (b *Book) send(ctx context.Context) {
	var writes sync.WaitGroup
	defer writes.Wait()
	for ctx.Err() == nil {
		var w *Write
		wait := choreGap
		b.mu.Lock()
		if len(b.clerk.committing)+len(b.clerk.claiming) > 0 {
			wait = WriteGap
		}
		if err := b.problem(); err != nil {
			b.clerk.AbandonAll(err)
		} else {
			w = b.clerk.Next(time.Now())
		}
		b.mu.Unlock()
		if w == nil {
			select {
			case <-b.wake:
			case <-time.After(wait):
			case <-ctx.Done():
			}
			continue
		}
		writes.Go(func() {
			made, _, _ := b.write(ctx, w.Txn, writeTimeout)
			b.mu.Lock()
			defer b.mu.Unlock()
			b.clerk.Finished(time.Now(), w, made)
		})
		clock.Sleep(ctx, WriteGap)
	}
}

func (b *Book) write(ctx context.Context, t Txn, timeout time.Duration) (made bool, revision int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	made, revision, err = b.ledger.Write(ctx, t)
	b.metrics.wrote(t, made, err)
	b.mu.Lock()
	defer b.mu.Unlock()
	if made {
		b.written, b.reachedAt = max(b.written, revision), time.Now()
	} else if err != nil {
		b.log.Debug("a write to the ledger may have failed", "error", err)
	}
	return made, revision, err
}

// chore makes a transaction, and waits until the mirror shows what came of it,
// so that it is not planned again.
func (b *Book) chore(ctx context.Context, t *Txn) (made bool) {
	made, revision, err := b.write(ctx, *t, choreTimeout)
	if err == nil {
		b.await(ctx, revision)
	}
	return made
}

func (b *Book) doChores(ctx context.Context) {
	for pause := choreGap; clock.Sleep(ctx, pause); {
		var chores []*Txn
		var err error
		b.mu.Lock()
		if b.lost == nil {
			chores, err = b.clerk.Chores(time.Now())
		}
		b.mu.Unlock()
		if pause = choreGap; err != nil {
			b.log.Error("cannot pack results", "error", err)
			pause = time.Minute
		}
		var round sync.WaitGroup
		var progress atomic.Bool
		for _, t := range chores {
			round.Go(func() { progress.CompareAndSwap(false, b.chore(ctx, t)) })
		}
		if round.Wait(); progress.Load() {
			pause = 0
		}
	}
}

// ship moves packs to the archive. While a site is dark it tries in vain, and they stay in the ledger.
func (b *Book) ship(ctx context.Context) {
	failing := false
	for pause := shipGap; clock.Sleep(ctx, pause); {
		var shipments []Shipment
		b.mu.RLock()
		if b.lost == nil {
			shipments = b.clerk.Shipments()
		}
		b.mu.RUnlock()
		pause = shipGap
		for _, s := range shipments {
			err := b.deliver(ctx, s)
			if err == nil && b.chore(ctx, s.Trim) {
				pause = 0
			} else if err != nil && !failing && ctx.Err() == nil {
				b.log.Warn("packs stay in the ledger until both sites take them", "error", err)
			}
			failing = err != nil
		}
	}
}

func (b *Book) deliver(ctx context.Context, s Shipment) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var puts errgroup.Group
	for key, inLedger := range s.Objects {
		puts.Go(func() error {
			data, err := b.ledger.Read(ctx, inLedger)
			if err != nil {
				return err
			}
			if data == nil {
				return fmt.Errorf("the ledger member that was asked does not have %s", inLedger)
			}
			return b.archive.Put(ctx, key, data)
		})
	}
	return puts.Wait()
}

func (b *Book) remember(ctx context.Context) {
	for clock.Sleep(ctx, rememberGap) {
		b.save()
	}
	<-b.stopped
	b.save()
}

// save may fail, or hang, without harm to anything but the next start's vigilance.
func (b *Book) save() {
	b.mu.RLock()
	seen := b.clerk.Seen()
	b.mu.RUnlock()
	if err := b.memory.save(seen); err != nil {
		b.metrics.unsaved.Inc()
		b.log.Debug("cannot note how far the ledger has come", "error", err)
	}
}
