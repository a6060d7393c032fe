package tlsrecord

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/transport/wire/batch"
)

// recordsPerKey is 275 GB of full records. Section 5.5 of RFC 8446 allows AES-GCM 2^24.5.
const recordsPerKey = 1 << 24

var errWritingEnded = errors.New("tls: the connection is closed for writing")

// singles has room for one record each. They serve short writes, and all others while no batch is to be had.
var singles = sync.Pool{New: func() any { return new([maxContent + overhead]byte) }}

// scratch gives memory for the records of so many bytes, or as many of them as fit. It must be given to release.
func scratch(size int) []byte {
	if size > maxContent {
		if lent := batch.Borrow(); lent != nil {
			return lent[:]
		}
	}
	return singles.Get().(*[maxContent + overhead]byte)[:]
}

func release(room []byte) {
	if len(room) == len(batch.Buffer{}) {
		batch.GiveBack((*batch.Buffer)(room))
	} else {
		singles.Put((*[maxContent + overhead]byte)(room))
	}
}

// Write only reads p.
func (c *Conn) Write(p []byte) (written int, _ error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	for written < len(p) && c.writeErr == nil {
		if c.updateOwed.Swap(false) || c.out.records >= recordsPerKey {
			c.send(typeHandshake, []byte{messageKeyUpdate, 0, 0, 1, 0})
			c.out = c.out.next()
		} else {
			written += c.send(typeData, p[written:])
		}
	}
	return written, c.writeErr
}

// send writes as much of p as one system call carries, and returns how much that was.
func (c *Conn) send(kind byte, p []byte) (sent int) {
	room := scratch(len(p))
	defer release(room)
	p = p[:min(len(p), len(room)/(maxContent+overhead)*maxContent)]
	size := 0
	for ; sent < len(p); sent += maxContent {
		size += c.out.seal(room[size:], p[sent:min(sent+maxContent, len(p))], kind)
	}
	if _, c.writeErr = c.Conn.Write(room[:size]); c.writeErr != nil {
		return 0
	}
	return len(p)
}

// endWriting sends an alert as the last record. After a failed write it sends none, since part of a record is missing.
func (c *Conn) endWriting(alert tls.AlertError) error {
	if c.writeErr != nil {
		return nil
	}
	const warning, fatal = 1, 2
	level := byte(fatal)
	if alert == alertCloseNotify {
		level = warning
	}
	_ = c.SetWriteDeadline(time.Now().Add(alertTimeout)) // if this fails, so does the write
	c.send(typeAlert, []byte{level, byte(alert)})
	err := c.writeErr
	if c.writeErr = errWritingEnded; alert != alertCloseNotify {
		c.writeErr = &net.OpError{Op: "local error", Err: alert}
	}
	return err
}

// A Lender is a reader whose bytes are in memory, as a bytes.Buffer's are. Next returns up to n of them, and none only
// at their end. They must stay unchanged until the next call.
type Lender interface{ Next(n int) []byte }

// ReadFrom is how net/http sends a request's body. If that is a Lender, it is sealed from where it lies.
func (c *Conn) ReadFrom(r io.Reader) (sent int64, err error) {
	var through []byte // io.CopyBuffer makes a small one if need be
	if limited, ok := r.(*io.LimitedReader); ok {
		if lender, ok := limited.R.(Lender); ok {
			return c.writeLent(lender, &limited.N)
		}
		if limited.N >= batch.Large {
			room := scratch(batch.Size)
			defer release(room)
			through = room[:len(room)/maxContent*maxContent]
		}
	}
	return io.CopyBuffer(struct{ io.Writer }{c}, r, through)
}

func (c *Conn) writeLent(lender Lender, left *int64) (sent int64, err error) {
	for *left > 0 && err == nil {
		p := lender.Next(int(min(*left, batch.Size)))
		if len(p) == 0 {
			break
		}
		var n int
		n, err = c.Write(p)
		*left, sent = *left-int64(len(p)), sent+int64(n)
	}
	return sent, err
}
