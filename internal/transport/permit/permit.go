// Package permit lets a store check what a worker may read and write, without asking a keeper.
//
// With each lease, a keeper gives the worker a permit: the lease's inputs and its
// output, under a MAC. The keeper draws the MAC's key when it starts, and sends it
// to its site's stores with every Watch, together with a reading of its clock. So
// a store judges a permit's age by the clock that dated it, no two clocks need
// agree, and nothing is kept on disk: a restarted store hears the key again.
package permit

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Life is how long a permit may be used to begin a transfer. A worker whose work
// takes longer asks its keeper for another, which it gets only while it holds the lease.
const Life = time.Minute

// A Permit is what one lease lets one worker do at the stores of its site.
type Permit struct {
	// Worker is the node that the lease was given to, and its batch job if it has one.
	Worker  string  `cbor:"1,keyasint"`
	Attempt string  `cbor:"2,keyasint"`
	Inputs  []Input `cbor:"3,keyasint"`
	// Output is the name of the lease's output, which may have up to MaxOutput bytes.
	Output    frame.Key `cbor:"4,keyasint"`
	MaxOutput int64     `cbor:"5,keyasint"`
	// ReadOnly is set for a canary, whose output is thrown away.
	ReadOnly bool `cbor:"6,keyasint,omitempty"`
	// OwnersPart is how much of all later passes' outputs belongs to the owner of this pass, from 0 to 1.
	OwnersPart float32 `cbor:"7,keyasint,omitempty"`
}

// An Input is some frames of one series.
type Input struct {
	_      struct{} `cbor:",toarray"`
	Series frame.Series
	Frames frame.Set
}

// Reads reports whether the key is one of the lease's inputs.
func (p Permit) Reads(key frame.Key) bool {
	return slices.ContainsFunc(p.Inputs, func(in Input) bool { return in.Series == key.Series() && in.Frames.Has(key.N) })
}

// Writes reports whether the key is the lease's output.
func (p Permit) Writes(key frame.Key) bool { return !p.ReadOnly && key == p.Output }

// A Token is a permit as it travels: a header, the permit in CBOR, and the MAC of both, in base64url.
// The header is the issuer's ID and the time of issue, in eight bytes each.
type Token string

const headerLen = 16

// A Key is what a store needs to check one keeper's permits.
type Key struct {
	_      struct{} `cbor:",toarray"`
	Issuer uint64
	Secret [32]byte
	// Uptime is the issuer's clock when it sent the key.
	Uptime time.Duration
}

func (k Key) mac(signed []byte) []byte {
	mac := hmac.New(sha256.New, k.Secret[:])
	mac.Write(signed)
	return mac.Sum(nil)
}

// An Issuer makes the permits of one keeper, until it stops.
type Issuer struct {
	key     Key
	started time.Time
}

// NewIssuer draws a new key.
func NewIssuer(now time.Time) *Issuer {
	i := &Issuer{started: now}
	rand.Read(i.key.Secret[:])
	id := sha256.Sum256(i.key.Secret[:])
	i.key.Issuer = binary.BigEndian.Uint64(id[:])
	return i
}

// Key is for the stores of the keeper's site, and nobody else.
func (i *Issuer) Key(now time.Time) Key {
	key := i.key
	key.Uptime = now.Sub(i.started)
	return key
}

// Issue dates and signs a permit.
func (i *Issuer) Issue(now time.Time, p Permit) Token {
	body := assert.Must(cbor.Marshal(p))
	signed := binary.BigEndian.AppendUint64(nil, i.key.Issuer)
	signed = binary.BigEndian.AppendUint64(signed, uint64(now.Sub(i.started)))
	signed = append(signed, body...)
	return Token(base64.RawURLEncoding.EncodeToString(append(signed, i.key.mac(signed)...)))
}

// The reasons for which a Checker refuses a token.
var (
	// ErrStale is cured by a new permit, if the worker still holds the lease.
	ErrStale = errors.New("the permit has lapsed, or is from a keeper that this store has not heard from")
	// ErrForged is never an honest worker's.
	ErrForged = errors.New("no keeper of this site gave this worker that permit")
)

// A Checker is one store's knowledge of its site's issuers. The zero value knows none.
type Checker struct {
	mu     sync.Mutex
	issuer map[uint64]heardKey
}

type heardKey struct {
	Key
	at time.Time
}

// Trust takes in the key that a keeper of the store's site has just sent.
func (c *Checker) Trust(now time.Time, key Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.issuer == nil {
		c.issuer = map[uint64]heardKey{}
	}
	maps.DeleteFunc(c.issuer, func(_ uint64, old heardKey) bool { return now.Sub(old.at) > Life })
	c.issuer[key.Issuer] = heardKey{key, now}
}

// Check opens a token that the named worker has shown.
func (c *Checker) Check(now time.Time, token Token, worker string) (Permit, error) {
	raw, err := base64.RawURLEncoding.DecodeString(string(token))
	if err != nil || len(raw) < headerLen+sha256.Size {
		return Permit{}, ErrForged
	}
	signed, mac := raw[:len(raw)-sha256.Size], raw[len(raw)-sha256.Size:]
	c.mu.Lock()
	key, known := c.issuer[binary.BigEndian.Uint64(signed)]
	c.mu.Unlock()
	if !known {
		return Permit{}, ErrStale
	}
	var p Permit
	if !hmac.Equal(mac, key.mac(signed)) || cbor.Unmarshal(signed[headerLen:], &p) != nil || p.Worker != worker {
		return Permit{}, ErrForged
	}
	issued := time.Duration(binary.BigEndian.Uint64(signed[8:]))
	if age := key.Uptime + now.Sub(key.at) - issued; age > Life {
		return Permit{}, ErrStale
	}
	return p, nil
}
