package resultdb

import (
	"context"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// inboxSize is how many requests are admitted at once. Further callers wait.
const inboxSize = 4096

// A request is a claim or some commits on their way to the Core. Callers do not take
// the lock themselves: on a busy machine thousands would queue for it, each
// needing its turn on a core, with the mirror and the session behind them.
type request struct {
	take     func(i int) *results.Proposal
	count    int
	admitted chan struct{}

	// Guarded by the DB's lock.
	proposals []*results.Proposal
	withdrawn bool
}

// An answer is that to one proposal.
type answer struct {
	won []frame.Key
	err error
}

// ask has so many proposals made, and waits for their answers.
func (db *DB) ask(ctx context.Context, count int, take func(i int) *results.Proposal) []answer {
	r := &request{take: take, count: count, admitted: make(chan struct{})}
	err := db.submit(ctx, r)
	if err != nil {
		db.withdraw(r, err)
	}
	answers := make([]answer, count)
	for i := range answers {
		if answers[i].err = err; i < len(r.proposals) && clock.Signalled(r.proposals[i].Done()) {
			answers[i] = answer{r.proposals[i].Won, r.proposals[i].Err}
		}
	}
	return answers
}

// submit returns nil once all of a request's proposals are answered.
func (db *DB) submit(ctx context.Context, r *request) error {
	select {
	case db.inbox <- r:
	case <-db.stopped:
		return errStopped
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case <-r.admitted:
	case <-db.stopped:
		return errStopped
	case <-ctx.Done():
		return ctx.Err()
	}
	for _, p := range r.proposals {
		if !clock.Await(ctx, p.Done()) {
			return ctx.Err()
		}
	}
	return nil
}

// withdraw gives up on those of a request's proposals that have not been answered.
func (db *DB) withdraw(r *request, why error) {
	db.mu.Lock()
	defer db.mu.Unlock()
	r.withdrawn = true
	for _, p := range r.proposals {
		db.core.Abandon(p, why)
	}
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
			for i := 0; i < r.count && !r.withdrawn; i++ {
				r.proposals = append(r.proposals, r.take(i))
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
