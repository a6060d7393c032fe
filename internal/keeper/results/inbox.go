package results

import (
	"context"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// inboxSize is how many requests are admitted at once. Further callers wait.
const inboxSize = 4096

// A request is a commit or a claim on its way to the Clerk. Callers do not take
// the lock themselves: on a busy machine thousands would queue for it, each
// needing its turn on a core, with the mirror and the session behind them.
type request struct {
	take     func() *Ticket
	admitted chan struct{}

	// Guarded by the Book's lock.
	ticket    *Ticket
	withdrawn bool
}

// ask has a ticket taken, and waits for its answer.
func (b *Book) ask(ctx context.Context, take func() *Ticket) (won []frame.Key, err error) {
	r := &request{take: take, admitted: make(chan struct{})}
	select {
	case b.inbox <- r:
	case <-b.stopped:
		return nil, errStopped
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	select {
	case <-r.admitted:
	case <-b.stopped:
		return nil, errStopped
	case <-ctx.Done():
		return b.withdraw(r, ctx.Err())
	}
	select {
	case <-r.ticket.answered:
		return r.ticket.Won, r.ticket.Err
	case <-ctx.Done():
		return b.withdraw(r, ctx.Err())
	}
}

// withdraw gives up on a request, unless it has just been answered.
func (b *Book) withdraw(r *request, why error) (won []frame.Key, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if r.withdrawn = true; r.ticket == nil {
		return nil, why
	}
	if b.clerk.Abandon(r.ticket, why); !r.ticket.Answered() {
		return nil, why
	}
	return r.ticket.Won, r.ticket.Err
}

func (b *Book) admit(ctx context.Context) {
	for {
		var requests []*request
		select {
		case r := <-b.inbox:
			requests = append(requests, r)
		case <-ctx.Done():
			return
		}
		b.mu.Lock()
		for range len(b.inbox) {
			requests = append(requests, <-b.inbox)
		}
		for _, r := range requests {
			if !r.withdrawn {
				r.ticket = r.take()
			}
		}
		if err := b.problem(); err != nil {
			b.clerk.AbandonAll(err)
		}
		b.mu.Unlock()
		b.nudge()
		for _, r := range requests {
			close(r.admitted)
		}
	}
}
