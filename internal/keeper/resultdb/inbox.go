package resultdb

import (
	"context"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// inboxSize is how many requests are admitted at once. Further callers wait.
const inboxSize = 4096

// A request is a commit or a claim on its way to the Core. Callers do not take
// the lock themselves: on a busy machine thousands would queue for it, each
// needing its turn on a core, with the mirror and the session behind them.
type request struct {
	take     func() *results.Proposal
	admitted chan struct{}

	// Guarded by the DB's lock.
	proposal  *results.Proposal
	withdrawn bool
}

// ask has a proposal made, and waits for its answer.
func (db *DB) ask(ctx context.Context, take func() *results.Proposal) (won []frame.Key, err error) {
	r := &request{take: take, admitted: make(chan struct{})}
	select {
	case db.inbox <- r:
	case <-db.stopped:
		return nil, errStopped
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	select {
	case <-r.admitted:
	case <-db.stopped:
		return nil, errStopped
	case <-ctx.Done():
		return db.withdraw(r, ctx.Err())
	}
	select {
	case <-r.proposal.Done():
		return r.proposal.Won, r.proposal.Err
	case <-ctx.Done():
		return db.withdraw(r, ctx.Err())
	}
}

// withdraw gives up on a request, unless it has just been answered.
func (db *DB) withdraw(r *request, why error) (won []frame.Key, err error) {
	db.mu.Lock()
	defer db.mu.Unlock()
	r.withdrawn = true
	if r.proposal == nil {
		return nil, why
	}
	db.core.Abandon(r.proposal, why)
	if !r.proposal.Answered() {
		return nil, why
	}
	return r.proposal.Won, r.proposal.Err
}

// admit hands waiting requests to the Core, many under one lock, until ctx ends.
func (db *DB) admit(ctx context.Context) {
	for {
		var requests []*request
		select {
		case r := <-db.inbox:
			requests = append(requests, r)
		case <-ctx.Done():
			return
		}
		db.mu.Lock()
		for range len(db.inbox) {
			requests = append(requests, <-db.inbox)
		}
		for _, r := range requests {
			if !r.withdrawn {
				r.proposal = r.take()
			}
		}
		if err := db.problem(); err != nil {
			db.core.AbandonAll(err)
		}
		db.mu.Unlock()
		clock.Wake(db.wake)
		for _, r := range requests {
			close(r.admitted)
		}
	}
}
