package batch

import (
	"io"
	"math/bits"
)

// readAlready is more than TLS can have taken from the socket and not yet handed on, when it asks for more.
const readAlready = 32 << 10

// Reader is for so many bytes that the peer is sure to send, and that r reads from the connection without
// reading ahead. The kernel then wakes the process for each batch of them, and not for each packet.
func (c *Conn) Reader(r io.Reader, length int64) io.Reader {
	if c == nil || length < 2*readAlready {
		return r
	}
	return &reader{c, r, length}
}

type reader struct {
	conn *Conn
	from io.Reader
	left int64
}

func (r *reader) Read(p []byte) (int, error) {
	r.conn.due.Store(r.left)
	n, err := r.from.Read(p)
	r.conn.due.Store(0)
	r.left -= int64(n)
	return n, err
}

// worthWaking is how many bytes to wait for, if so many are due. It is a power of two, so that it seldom changes.
func worthWaking(due int64) int {
	if due < 2*readAlready {
		return 1
	}
	return 1 << (bits.Len64(uint64(min(due-readAlready, Size))) - 1)
}
