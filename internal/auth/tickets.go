package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"time"
)

// Tickets grant short-lived access to one subject, such as one frame's path.
// Only the process that issued a ticket can check it, so there is no key to
// share and no clock to agree on. A restart voids them all.
type Tickets struct {
	key   [32]byte
	start time.Time
}

const expiryLen = 8

// NewTickets draws a new key.
func NewTickets() *Tickets {
	t := &Tickets{start: time.Now()}
	_, _ = rand.Read(t.key[:]) // documented never to fail
	return t
}

// Issue makes a ticket that is safe to put in a URL.
func (t *Tickets) Issue(subject string, ttl time.Duration) string {
	expiry := binary.BigEndian.AppendUint64(nil, uint64(time.Since(t.start)+ttl))
	return base64.RawURLEncoding.EncodeToString(append(expiry, t.mac(expiry, subject)...))
}

// Check returns nil if the ticket was issued here for the subject, and has not expired.
func (t *Tickets) Check(subject, ticket string) error {
	raw, err := base64.RawURLEncoding.Strict().DecodeString(ticket)
	if err != nil || len(raw) < expiryLen || !hmac.Equal(raw[expiryLen:], t.mac(raw[:expiryLen], subject)) {
		return errors.New("the ticket was not issued here for this address")
	}
	if time.Since(t.start) >= time.Duration(binary.BigEndian.Uint64(raw)) {
		return errors.New("the ticket has expired")
	}
	return nil
}

func (t *Tickets) mac(expiry []byte, subject string) []byte {
	mac := hmac.New(sha256.New, t.key[:])
	mac.Write(expiry)
	mac.Write([]byte(subject))
	return mac.Sum(nil)
}
