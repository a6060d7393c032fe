package wire

import (
	"context"
	"maps"
	"math"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// limitBurst is how much of its limit an identity may use ahead of time.
const limitBurst = 10 * time.Second

// Limit counts a request against an identity's limit at this node, and slows it and its answer down to that.
// Public does this by itself; a handler calls it if it learns who is reading in another way.
// Grid tools give up on a 429, so only a flood gets one: a request with no place, or whose turn is far off.
// unsent is counted too, along with the answer: it is the bytes that the handler will read and not send.
func (s *Server) Limit(w http.ResponseWriter, identity string, unsent int) error {
	return s.limit(w, account{identity: identity}, unsent)
}

// Charge counts bytes that are read for an identity against its limit, and waits until that allows them.
func (s *Server) Charge(ctx context.Context, identity string, bytes int) error {
	if wait := s.limiter.send(time.Now(), account{identity: identity}, bytes); wait > 0 && !clock.Sleep(ctx, wait) {
		s.limiter.send(time.Now(), account{identity: identity}, -bytes)
	}
	return ctx.Err()
}

func (s *Server) limit(w http.ResponseWriter, a account, unsent int) error {
	limit := s.limiter.limitOf(a.identity)
	resp := w.(*response)
	need, most := placesFor(resp.request), basePlaces+limit.Requests
	quotas, budget := []quota{{a, need, most}, {account{kind: allReaders}, need, max(most, crowdedAt)}}, s.readers
	if a.identity == auth.TokenPrefix+auth.AdminToken { // readers neither wait for the admin, nor hold the admin up
		quotas, budget = quotas[:1], s.admin
	}
	if a.kind == monitoring {
		quotas, budget = quotas[:1], s.monitoring
	}
	if !s.places.take(resp, quotas...) {
		w.Header().Set("Retry-After", "1")
		return Errorf(http.StatusTooManyRequests, "%s has too many requests in progress at this node: ask again when some have ended", a.identity)
	}
	wait := s.limiter.request(time.Now(), a)
	if wait > budgetWait {
		seconds := int(math.Ceil(wait.Seconds()))
		w.Header().Set("Retry-After", strconv.Itoa(seconds))
		return Errorf(http.StatusTooManyRequests, "%s is over its limit at this node, which is %d requests and %d bytes a second: ask again in %d s",
			a.identity, limit.Requests, limit.Bytes, seconds)
	}
	if wait > 0 && !clock.Sleep(resp.request.Context(), wait) {
		return resp.request.Context().Err()
	}
	resp.claim = claim{budget: budget, name: a.identity}
	resp.meter = &meter{&s.limiter, a, int(limit.Bytes), unsent}
	return nil
}

// A meter slows one answer down to its account's limit.
type meter struct {
	limiter *limiter
	account account
	rate    int // bytes a second
	unsent  int // not yet counted
}

// take counts the next step of an answer that has some bytes to send, and says how long that must wait.
// A step costs two seconds of the limit at most, so that its reader sees progress.
func (m *meter) take(bytes int) (step int, wait time.Duration) {
	if m == nil {
		return bytes, 0
	}
	step, unsent := min(bytes, m.rate), min(m.unsent, m.rate)
	m.unsent -= unsent
	return step, m.limiter.send(time.Now(), m.account, step+unsent)
}

// refund takes back a step that was never sent.
func (m *meter) refund(step int) { m.limiter.send(time.Now(), m.account, -step) }

// An account is what one limit applies to. An identity's requests for metrics have one
// of their own, so that monitoring does not go blind when it shares a busy token.
type account struct {
	identity string
	kind     accountKind
}

type accountKind uint8

const (
	ordinary accountKind = iota
	monitoring
	longMessages // a worker's places beyond the first of each request
	allReaders
)

// A usage says by when an account's limit will have covered all that it has used.
type usage struct{ requests, bytes time.Time }

// A limiter is a leaky bucket of requests, and one of bytes, for each account.
type limiter struct {
	limitOf func(identity string) cluster.Limit

	mu     sync.Mutex
	usages map[account]usage
	swept  time.Time
}

// request counts a request, and says how long it must wait. One that would wait beyond budgetWait is not counted.
func (l *limiter) request(now time.Time, a account) (wait time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sweep(now)
	u := l.usages[a]
	if wait = later(u.requests, now).Sub(now) - limitBurst; wait > budgetWait {
		return wait
	}
	u.requests = later(u.requests, now).Add(time.Second / time.Duration(l.limitOf(a.identity).Requests))
	l.usages[a] = u
	return max(wait, 0)
}

// send counts bytes of an answer, and says how long they must wait.
func (l *limiter) send(now time.Time, a account, bytes int) (wait time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sweep(now)
	u := l.usages[a]
	seconds := float64(bytes) / float64(l.limitOf(a.identity).Bytes)
	u.bytes = later(u.bytes, now).Add(time.Duration(seconds * float64(time.Second)))
	l.usages[a] = u
	return max(u.bytes.Sub(now)-limitBurst, 0)
}

// sweep forgets the accounts that owe nothing.
func (l *limiter) sweep(now time.Time) {
	if l.usages == nil {
		l.usages = map[account]usage{}
	}
	if now.Sub(l.swept) > limitBurst {
		maps.DeleteFunc(l.usages, func(_ account, u usage) bool { return now.After(later(u.requests, u.bytes)) })
		l.swept = now
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
