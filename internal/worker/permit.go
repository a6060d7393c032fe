package worker

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/permit"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A heldPermit is a lease's permit for the stores. worker.mu guards it.
type heldPermit struct {
	token    permit.Token
	received time.Time
	// renewed is set while the attempt waits for a new permit. Heartbeats then ask for one.
	renewed chan struct{}
}

func (p *heldPermit) receive(token permit.Token) {
	if p.renewed != nil {
		close(p.renewed)
	}
	*p = heldPermit{token: token, received: time.Now()}
}

// permit returns a lease's permit, unless that is older than maxAge. Then it waits
// for a new one, until a keeper either gives it or drops the lease, which ends ctx.
func (w *worker) permit(ctx context.Context, l *lease, maxAge time.Duration) (permit.Token, error) {
	w.mu.Lock()
	if time.Since(l.permit.received) < maxAge {
		defer w.mu.Unlock()
		return l.permit.token, nil
	}
	if l.permit.renewed == nil {
		l.permit.renewed = make(chan struct{})
	}
	renewed := l.permit.renewed
	w.mu.Unlock()

	w.announce()
	if !clock.Await(ctx, renewed) {
		return "", ctx.Err()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return l.permit.token, nil
}

// awaitingPermits names those of the reported attempts that wait for a new permit.
func (w *worker) awaitingPermits(reports []work.Report) (attempts []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, r := range reports {
		if l := w.leases[r.Attempt]; l != nil && l.permit.renewed != nil {
			attempts = append(attempts, r.Attempt)
		}
	}
	return attempts
}

// A permitUse is one try at a transfer, which may ask several stores.
type permitUse struct {
	token permit.Token
	stale atomic.Bool // a store has asked for a newer permit
}

// note looks at a store's answer, and returns it.
func (u *permitUse) note(err error) error {
	if wire.Status(err) == http.StatusUnauthorized {
		u.stale.Store(true)
	}
	return err
}

// withPermit makes a transfer. If that fails for want of a newer permit, it tries once
// more: a store that has restarted does not know the permits of a keeper that has since died.
func (w *worker) withPermit(ctx context.Context, l *lease, transfer func(*permitUse) error) (err error) {
	for _, maxAge := range []time.Duration{permit.Life / 2, 0} {
		var use permitUse
		if use.token, err = w.permit(ctx, l, maxAge); err != nil {
			return err
		}
		if err = transfer(&use); err == nil || !use.stale.Load() {
			return err
		}
	}
	return err
}
