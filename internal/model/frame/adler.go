package frame

import (
	"encoding/binary"
	"hash"
)

const (
	adlerModulus = 65521
	adlerStep    = 32   // the bytes that one vector instruction takes
	adlerSpan    = 5536 // the most whole steps whose sums cannot overflow 32 bits
)

// NewAdler starts an adler32, the checksum that grid tools ask for. It gives
// what hash/adler32 gives, several times faster where there is AVX2.
func NewAdler() hash.Hash32 { return &adler{a: 1} }

type adler struct{ a, b uint32 }

func (h *adler) Write(p []byte) (int, error) {
	a, b := h.a, h.b
	for rest := p; len(rest) > 0; {
		span := rest[:min(len(rest), adlerSpan)]
		rest = rest[len(span):]
		if n := len(span) &^ (adlerStep - 1); adlerHasVector && n > 0 {
			sum, weighted := adlerVector(span[:n])
			a, b, span = a+sum, b+a*uint32(n)+weighted, span[n:]
		}
		for _, x := range span {
			a += uint32(x)
			b += a
		}
		a, b = a%adlerModulus, b%adlerModulus
	}
	h.a, h.b = a, b
	return len(p), nil
}

func (h *adler) Sum32() uint32        { return h.b<<16 | h.a }
func (h *adler) Sum(in []byte) []byte { return binary.BigEndian.AppendUint32(in, h.Sum32()) }
func (h *adler) Reset()               { *h = adler{a: 1} }
func (h *adler) Size() int            { return 4 }
func (h *adler) BlockSize() int       { return adlerStep }
