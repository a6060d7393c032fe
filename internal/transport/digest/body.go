// Package digest checks a request's body against every checksum that its sender gives, in headers or trailers.
// One that cannot be checked is an error too: its sender would take a success for proof that the bytes are right.
package digest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// An Error says that a checksum is wrong, is malformed, or cannot be checked. It is the sender's fault.
type Error string

func (e Error) Error() string { return string(e) + "; nothing was kept" }

// A Body is a request's body. If its checksums do not hold, its last Read gives an Error in place of io.EOF.
type Body struct {
	request *http.Request
	body    io.Reader
	newOwn  func() frame.Hasher
	claims  []claim // of the headers

	mu      sync.Mutex // an http.Transport may still be reading when its caller calls Finish
	running map[string]runningSum
	err     error
}

type runningSum struct {
	io.Writer
	sum func() []byte
}

// Check begins to check a request's body. newOwn starts the checksum that Butterfly-Checksum stands for.
func Check(r *http.Request, body io.Reader, newOwn func() frame.Hasher) (*Body, error) {
	claims, err := claimsIn(r.Header)
	if err != nil {
		return nil, err
	}
	b := &Body{request: r, body: body, newOwn: newOwn, claims: claims, running: map[string]runningSum{}}
	for _, c := range claims {
		b.start(c.algorithm)
	}
	for _, field := range fields {
		if _, announced := r.Trailer[field.name]; announced {
			b.start(field.algorithm)
		}
	}
	return b, nil
}

// start begins to compute a checksum, or all that a sender may name if the algorithm is not yet known.
func (b *Body) start(algorithm string) {
	switch algorithm {
	case "":
		for name := range algorithms {
			b.start(name)
		}
	case own:
		h := b.newOwn()
		b.running[own] = runningSum{h, func() []byte { sum := h.Sum(); return sum[:] }}
	default:
		h := algorithms[algorithm]()
		b.running[algorithm] = runningSum{h, func() []byte { return h.Sum(nil) }}
	}
}

// Own has the body compute Butterfly's checksum whether or not its sender gave one, so that nobody else need.
// Call it before the first Read. It returns the checksum of all that has been read so far.
func (b *Body) Own() func() frame.Sum {
	if _, running := b.running[own]; !running {
		b.start(own)
	}
	return func() frame.Sum {
		b.mu.Lock()
		defer b.mu.Unlock()
		return frame.Sum(b.running[own].sum())
	}
}

func (b *Body) Read(p []byte) (n int, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.err != nil {
		return 0, b.err
	}
	n, b.err = b.body.Read(p)
	for _, h := range b.running {
		_, _ = h.Write(p[:n]) // never fails
	}
	if errors.Is(b.err, io.EOF) {
		if err := b.verdict(); err != nil {
			n, b.err = 0, err // so that a reader who only counts bytes does not think that it has them all
		}
	}
	return n, b.err
}

func (b *Body) verdict() error {
	trailing, err := claimsIn(b.request.Trailer)
	if err != nil {
		return err
	}
	for _, c := range append(trailing, b.claims...) {
		h, ok := b.running[c.algorithm]
		if !ok {
			return Error("a checksum in a trailer can be checked only if the header Trailer announces it")
		}
		if got := h.sum(); !bytes.Equal(got, c.value) {
			return Error(fmt.Sprintf("the bytes have %s %x, not %x", c.algorithm, got, c.value))
		}
	}
	return nil
}

// Finish reads what is left of the body, and returns nil if all of it arrived and its checksums hold.
func (b *Body) Finish() error {
	_, err := io.Copy(io.Discard, b)
	return err
}
