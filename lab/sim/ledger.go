package sim

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/lab/resultstest"
	"github.com/halcyon-daq/butterfly/lab/sim/lockstep"
)

// ledgerSilence is how long a keeper follows a ledger that it cannot reach, as with etcd.
const ledgerSilence = 3 * time.Second

var errNoLedger = errors.New("the ledger does not answer")

// The ledger is one etcd that forgets all or nothing, and can be reached from a majority
// of locations. Its members and their guard have a model of their own, in package guard.
type ledger struct {
	resultstest.Ledger
	shelved  resultstest.Ledger // the disks that are not in the members
	outages  int
	losses   int  // how often it has been emptied, or given other disks
	lost     bool // and not yet restored
	old      bool // the members have the disks from before a restore
	lostAt   time.Duration
	sessions map[int64]time.Duration // when each was last renewed
	news     chan struct{}           // closed and replaced at each change

	checked      bool    // a keeper has vouched for it since its members last started
	lostSessions []int64 // those on the shelved disks

	lostWithDisks bool // of stores, so that backups may have been destroyed too
}

func (l *ledger) announce() {
	close(l.news)
	l.news = make(chan struct{})
}

func (w *world) expireSessions() {
	for id, renewed := range w.ledger.sessions {
		if w.ledger.outages == 0 && w.now()-renewed > timing.LedgerSession {
			w.ledger.expire(id)
		}
	}
}

func (l *ledger) expire(session int64) {
	delete(l.sessions, session)
	l.Expire(session)
	l.announce()
}

// loseLedger empties the ledger.
func (w *world) loseLedger() {
	w.ledger.shelved = *w.ledger.Clone()
	w.ledger.Empty()
	w.ledger.checked, w.ledger.lostSessions = false, slices.Sorted(maps.Keys(w.ledger.sessions))
	clear(w.ledger.sessions)
	w.ledger.losses, w.ledger.lost, w.ledger.lostAt = w.ledger.losses+1, true, w.now()
	w.ledger.announce()
}

// swapDisks gives the members the disks from the shelf. No session outlives that.
func (l *ledger) swapDisks() {
	for _, session := range slices.Sorted(maps.Keys(l.sessions)) {
		l.expire(session)
	}
	l.Ledger, l.shelved, l.losses, l.old = l.shelved, l.Ledger, l.losses+1, !l.old
	l.checked = false
	l.announce()
}

// A ledgerClient is one keeper's results.Ledger.
type ledgerClient struct {
	*machine
	*ledger
}

func (p *process) openResultDB(n *node.Node, archive results.Archive, changed func(frame.Series)) (*resultdb.DB, error) {
	db, err := resultdb.New(n, ledgerClient{p.machine, &p.world.ledger}, archive, changed, p.world.Packing)
	p.db = db
	return db, err
}

func (c ledgerClient) reaches() bool {
	return c.outages == 0 && c.reachesMajority()
}

// delay is one way to a majority, which always lies in another location.
func (c ledgerClient) delay() time.Duration {
	if c.world.lossy > 0 && chance(0.25) {
		return wanDelay + about(400*time.Millisecond)
	}
	return wanDelay
}

// ask has the ledger do something, once it can be reached. While messages are lost, a
// request may go unanswered and still take effect, long after its caller has given up.
func (c ledgerClient) ask(ctx context.Context, do func()) error {
	for !c.reaches() {
		if !clock.Sleep(ctx, resendGap) {
			return errNoLedger
		}
	}
	if c.world.lossy > 0 && chance(0.1) {
		lockstep.After(about(4*time.Second), do)
		clock.Sleep(ctx, time.Minute)
		return errNoLedger
	}
	answered := make(chan struct{})
	lockstep.After(c.delay(), func() {
		do()
		lockstep.After(c.delay(), func() { close(answered) })
	})
	select {
	case <-answered:
		return nil
	case <-ctx.Done():
		return errNoLedger
	}
}

func (c ledgerClient) Write(ctx context.Context, t results.Txn) (bool, int64, error) {
	var made bool
	var revision int64
	err := c.ask(ctx, func() {
		made, revision = c.Ledger.Write(t), c.Revision()
		c.announce()
	})
	return made && err == nil, revision, err
}

func (c ledgerClient) Latest(ctx context.Context) (int64, error) {
	var revision int64
	err := c.ask(ctx, func() { revision = c.Revision() })
	return revision, err
}

func (c ledgerClient) Unchecked(context.Context) func(context.Context) error {
	if c.checked {
		return nil
	}
	lives := c.losses
	return func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, ledgerSilence)
		defer cancel()
		return c.ask(ctx, func() { c.checked = c.checked || c.losses == lives })
	}
}

func (c ledgerClient) Grant(ctx context.Context) (int64, error) {
	var session int64
	if err := c.ask(ctx, func() {
		session = c.Ledger.Grant()
		c.sessions[session] = c.world.now()
	}); err != nil {
		return 0, err
	}
	return session, nil
}

func (c ledgerClient) Renew(ctx context.Context, session int64) error {
	var live bool
	err := c.ask(ctx, func() {
		if _, live = c.sessions[session]; live {
			c.sessions[session] = c.world.now()
		}
	})
	if err == nil && !live {
		return results.ErrLapsed
	}
	return err
}

func (c ledgerClient) Revoke(ctx context.Context, session int64) error {
	return c.ask(ctx, func() { c.expire(session) })
}

func (c ledgerClient) Follow(ctx context.Context, f results.Follower) error {
	var revision int64
	var records []results.Record
	var losses int
	loading, cancel := context.WithTimeout(ctx, ledgerSilence)
	defer cancel()
	if err := c.ask(loading, func() {
		revision, records = c.Snapshot()
		losses = c.losses
	}); err != nil {
		return err
	}
	err := f.Load(revision, records)
	for heard := time.Now(); err == nil && ctx.Err() == nil; {
		switch latest := c.Revision(); {
		case c.losses > losses, !c.reaches() && time.Since(heard) > ledgerSilence:
			return errNoLedger
		case !c.reaches():
			clock.Sleep(ctx, resendGap)
		case latest > revision:
			clock.Sleep(ctx, c.delay())
			if c.losses > losses {
				return errNoLedger
			}
			err = f.Apply(c.Changes(revision, latest))
			revision, heard = latest, time.Now()
		default:
			heard = time.Now()
			select {
			case <-c.news:
			case <-time.After(time.Second):
			}
		}
	}
	return errors.Join(err, ctx.Err())
}
