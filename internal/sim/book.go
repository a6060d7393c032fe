package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/lab/resultstest"
)

const (
	writeTimeout = 2 * time.Second
	choreGap     = 500 * time.Millisecond
)

var errNoLedger = errors.New("the ledger does not answer")

// The ledger is one etcd that never forgets, and can be reached from a majority
// of locations. Its members and their guard have a model of their own, in package guard.
type ledger struct {
	resultstest.Ledger
	archive  resultstest.Archive
	outages  int
	sessions []*session
}

type session struct {
	id      int64
	renewed time.Duration
	lapsed  bool
}

func (w *world) reachesLedger(m *machine) bool {
	return w.ledger.outages == 0 && m.isolated == 0 && (w.cut[m.location][readout] == 0 || w.cut[0][1] == 0)
}

func (w *world) expireSessions() {
	w.ledger.sessions = slices.DeleteFunc(w.ledger.sessions, func(s *session) bool {
		if s.lapsed = w.ledger.outages == 0 && w.t-s.renewed > results.SessionTTL; s.lapsed {
			w.ledger.Expire(s.id)
		}
		return s.lapsed
	})
}

// A book is results.Book's shell around the production clerk.
type book struct {
	*results.Clerk
	keeper   *keeper
	library  *results.Library
	loaded   bool
	revision int64
	session  *session
	waiting  []waiter
	busy     int // chores under way
}

type waiter struct {
	*results.Ticket
	deadline time.Duration
	then     func(answered bool)
}

func startBook(k *keeper) *book {
	w := k.world
	b := &book{
		Clerk:  results.NewClerk(k.Name, fmt.Sprint("b", k.boot, "-"), nil, w.Packing),
		keeper: k, library: results.NewLibrary(&w.ledger, &w.ledger.archive),
	}
	k.every(max(results.WriteGap, w.News/4), b.tick)
	k.every(choreGap, b.doChores)
	return b
}

// working is Book.Problem() == nil.
func (b *book) working() bool {
	return b.session != nil && b.keeper.world.t-b.session.renewed <= results.SessionTTL
}

func (b *book) tick() {
	w := b.keeper.world
	if w.reachesLedger(b.keeper.machine) {
		if b.session == nil || b.session.lapsed {
			b.session = &session{id: w.ledger.Grant()}
			w.ledger.sessions = append(w.ledger.sessions, b.session)
			b.SetSession(b.session.id)
		}
		b.session.renewed = w.t
		b.follow()
	}
	if !b.working() {
		b.AbandonAll(errNoLedger)
	} else if write := b.Next(w.now); write != nil {
		b.write(write.Txn, func(made bool) { b.Finished(w.now, write, made) })
	}
	b.waiting = slices.DeleteFunc(b.waiting, func(t waiter) bool {
		over := t.Answered() || w.t > t.deadline
		if over {
			t.then(t.Answered() && t.Err == nil)
		}
		return over
	})
}

func (b *book) await(t *results.Ticket, limit time.Duration, then func(answered bool)) {
	b.waiting = append(b.waiting, waiter{t, b.keeper.world.t + limit, then})
}

func (b *book) follow() {
	k, ledger := b.keeper, &b.keeper.world.ledger
	var changed []frame.Series
	var err error
	if !b.loaded {
		changed, err = b.Load(ledger.Snapshot())
	} else if b.revision < ledger.Revision() && (k.world.lossy == 0 || k.world.rng.IntN(4) == 0) {
		changed, err = b.Apply(ledger.Changes(b.revision, ledger.Revision()))
	} else {
		return
	}
	b.must(err)
	b.loaded, b.revision = true, ledger.Revision()
	k.desk.checkResults(changed)
	for _, name := range changed {
		if name.Stream != "" {
			done, failed := b.Done(name)
			k.view.Expect(name, done.Minus(failed))
		}
		k.desk.changed(name)
	}
	k.spread()
}

// write takes a round trip between locations. A transaction that is given up may still be made.
func (b *book) write(t results.Txn, done func(made bool)) {
	k, w := b.keeper, b.keeper.world
	w.after(2*w.delay(k.location, readout), func() {
		reached := w.reachesLedger(k.machine)
		if reached && (w.lossy == 0 || w.rng.IntN(10) > 0) {
			made := w.ledger.Write(t)
			k.after(w.delay(k.location, readout), func() { done(made) })
			return
		}
		k.after(writeTimeout, func() { done(false) })
		if reached {
			w.after(w.about(2*writeTimeout), func() { w.ledger.Write(t) })
		}
	})
}

// doChores begins the prompt pass, and packs and ships results.
func (b *book) doChores() {
	w := b.keeper.world
	if b.busy > 0 || !b.loaded || !b.working() {
		return
	}
	chores, err := b.Chores(w.now)
	b.must(err)
	if len(b.Seen()) > 0 {
		begin, _, err := b.Begin(results.Pass{Run: run, Name: frame.Prompt, Program: frame.Prompt})
		if b.must(err); begin != nil {
			chores = append(chores, begin)
		}
	}
	for _, s := range b.Shipments() {
		if w.cut[0][1] == 0 && b.deliver(s) {
			chores = append(chores, s.Trim)
		}
	}
	for _, t := range chores {
		b.busy++
		b.write(*t, func(bool) { b.busy-- })
	}
}

func (b *book) deliver(s results.Shipment) bool {
	ledger := &b.keeper.world.ledger
	for _, key := range slices.SortedFunc(maps.Keys(s.Objects), frame.Key.Compare) {
		data, err := ledger.Read(context.Background(), s.Objects[key])
		if b.must(err); data == nil {
			return false
		}
		b.must(ledger.archive.Put(context.Background(), key, data))
	}
	return true
}

// lookup is the result of a frame that is Done.
func (b *book) lookup(key frame.Key) results.Result {
	r, shelf, _ := b.Find(key)
	if r == nil {
		var err error
		if r, err = b.library.Lookup(context.Background(), shelf, key); err != nil {
			b.must(err)
			return results.Result{}
		}
	}
	return *r
}

func (b *book) must(err error) {
	if err != nil {
		b.keeper.world.broken(4, "%s: %v", b.keeper.Name, err)
	}
}
