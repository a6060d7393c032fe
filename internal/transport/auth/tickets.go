package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"maps"
	"sync"
	"time"
)

// Tickets grant short-lived access to one subject, such as one frame's path.
// Only the process that issued a ticket can check it, so there is no key to
// share and no clock to agree on. A restart voids them all.
type Tickets struct {
	key   [32]byte
	start time.Time

	mu    sync.Mutex
	uses  map[[sha256.Size]byte]ticketUse // by MAC
	swept time.Time
}

const (
	// ticketLife is how long a ticket may lie unused. xrdcp and ROOT read all of a file's pieces with one ticket.
	ticketLife = time.Minute
	expiryLen  = 8
)

type ticketUse struct {
	requests int // in progress
	ended    time.Time
}

func (u ticketUse) lapsed() bool { return u.requests == 0 && time.Since(u.ended) >= ticketLife }

// NewTickets draws a new key.
func NewTickets() *Tickets {
	t := &Tickets{start: time.Now(), uses: map[[sha256.Size]byte]ticketUse{}}
	_, _ = rand.Read(t.key[:]) // documented never to fail
	return t
}

// Issue makes a ticket that is safe to put in a URL.
func (t *Tickets) Issue(subject string) string {
	expiry := binary.BigEndian.AppendUint64(nil, uint64(time.Since(t.start)+ticketLife))
	return base64.RawURLEncoding.EncodeToString(append(expiry, t.mac(expiry, subject)...))
}

// Use fails unless the ticket was issued here for the subject, and has not lapsed.
// The ticket then lasts until ticketLife after done is called.
func (t *Tickets) Use(subject, ticket string) (done func(), err error) {
	raw, err := base64.RawURLEncoding.Strict().DecodeString(ticket)
	if err != nil || len(raw) < expiryLen || !hmac.Equal(raw[expiryLen:], t.mac(raw[:expiryLen], subject)) {
		return nil, errors.New("the ticket was not issued here for this address")
	}
	id := [sha256.Size]byte(raw[expiryLen:])
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.start) >= time.Duration(binary.BigEndian.Uint64(raw)) && t.uses[id].lapsed() {
		return nil, errors.New("the ticket has expired")
	}
	if time.Since(t.swept) >= ticketLife {
		maps.DeleteFunc(t.uses, func(_ [sha256.Size]byte, u ticketUse) bool { return u.lapsed() })
		t.swept = time.Now()
	}
	t.uses[id] = ticketUse{requests: t.uses[id].requests + 1}
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.uses[id] = ticketUse{t.uses[id].requests - 1, time.Now()}
	}, nil
}

func (t *Tickets) mac(expiry []byte, subject string) []byte {
	mac := hmac.New(sha256.New, t.key[:])
	mac.Write(expiry)
	mac.Write([]byte(subject))
	return mac.Sum(nil)
}
