package wire

import (
	"maps"
	"math"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/auth"
	"github.com/halcyon-daq/butterfly/internal/cluster"
)

// limitBurst is how much of its limit an identity may use ahead of time.
const limitBurst = 10 * time.Second

// Limit answers 429 if an identity is over its limit at this node. Otherwise it
// counts the request, and the bytes of its answer as they are sent. Public does this
// by itself; a handler calls it if it learns who is reading in another way.
// unsent is counted too, at once: it is the bytes that the handler will read and not send.
func (s *Server) Limit(w http.ResponseWriter, identity string, unsent int) error {
	a := account{identity: identity}
	if err := s.limit(w, a); err != nil {
		return err
	}
	s.limiter.send(time.Now(), a, unsent)
	return nil
}

func (s *Server) limit(w http.ResponseWriter, a account) error {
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
	if wait := s.limiter.request(time.Now(), a); wait > 0 {
		seconds := int(math.Ceil(wait.Seconds()))
		w.Header().Set("Retry-After", strconv.Itoa(seconds))
		return Errorf(http.StatusTooManyRequests, "%s is over its limit at this node, which is %d requests and %d bytes a second: ask again in %d s",
			a.identity, limit.Requests, limit.Bytes, seconds)
	}
	resp.claim = claim{budget: budget, name: a.identity}
	resp.sent = func(bytes int) { s.limiter.send(time.Now(), a, bytes) }
	return nil
}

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

// A limiter is a leaky bucket of requests, and one of bytes, for each account. An answer's
// size is not known beforehand, so it is never cut short: the next request waits for it.
type limiter struct {
	limitOf func(identity string) cluster.Limit

	mu     sync.Mutex
	usages map[account]usage
	swept  time.Time
}

// request counts a request, or else says how long it must wait.
func (l *limiter) request(now time.Time, a account) (wait time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sweep(now)
	u := l.usages[a]
	if allowed := now.Add(limitBurst); u.requests.After(allowed) || u.bytes.After(allowed) {
		return later(u.requests, u.bytes).Sub(allowed)
	}
	u.requests = later(u.requests, now).Add(time.Second / time.Duration(l.limitOf(a.identity).Requests))
	l.usages[a] = u
	return 0
}

// send counts bytes of an answer.
func (l *limiter) send(now time.Time, a account, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	u := l.usages[a]
	seconds := float64(bytes) / float64(l.limitOf(a.identity).Bytes)
	u.bytes = later(u.bytes, now).Add(time.Duration(seconds * float64(time.Second)))
	l.usages[a] = u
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
