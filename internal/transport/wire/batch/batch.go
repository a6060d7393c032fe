// Package batch lies between TLS and a socket, and moves many records in each
// system call. Left to itself crypto/tls makes one call for every 16 KiB, and
// each may wake the process at the other end.
//
// A connection borrows memory only while bytes are passing, so thousands of idle
// ones cost nothing.
package batch

import (
	"context"
	"net"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
)

const (
	// Size is the data in a batch, which is small enough to stay in a processor's cache.
	Size = 512 << 10

	// A read or write of Large bytes or more is worth a system call of its own, and so is not copied.
	Large = 64 << 10

	// maxLent bounds a process's memory, for a write to a slow peer keeps its batch
	// while it waits. Further connections go a record at a time.
	maxLent = 64
)

// A Buffer has room for a batch, and for what TLS adds to it.
type Buffer [Size + Size/512]byte

var (
	buffers = sync.Pool{New: func() any { return new(Buffer) }}
	lent    atomic.Int32
)

// Borrow gives nil if too many buffers are lent.
func Borrow() *Buffer {
	if lent.Add(1) > maxLent {
		lent.Add(-1)
		return nil
	}
	return buffers.Get().(*Buffer)
}

// GiveBack ends a loan.
func GiveBack(buffer *Buffer) {
	buffers.Put(buffer)
	lent.Add(-1)
}

// A Conn reads ahead by itself, and gathers small writes between Hold and Flush.
// Every Hold needs a Flush.
type Conn struct {
	net.Conn

	reading sync.Mutex
	ahead   *Buffer
	unread  []byte       // in ahead
	filled  int          // the bytes of the latest small reads, while each was filled. Many mean that more are waiting
	due     atomic.Int64 // see Reader

	mu       sync.Mutex
	held     bool
	behind   *Buffer // nil unless writes have gathered
	gathered int
	err      error
}

// Under finds the Conn beneath a TLS connection. If there is none it gives nil,
// on which Hold and Flush do nothing.
func Under(conn net.Conn) *Conn {
	switch layer := conn.(type) {
	case *Conn:
		return layer
	case interface{ NetConn() net.Conn }:
		return Under(layer.NetConn())
	}
	return nil
}

// NetConn is the socket.
func (c *Conn) NetConn() net.Conn { return c.Conn }

func (c *Conn) Read(p []byte) (n int, err error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	// At a body's end net/http begins its next read at once, which must not wait for bytes that have come.
	defer func() { c.due.Add(-int64(n)) }()
	if len(c.unread) == 0 {
		if s, ok := c.Conn.(interface{ wakeAt(int) }); ok {
			s.wakeAt(worthWaking(c.due.Load()))
		}
		if c.filled >= Large && len(p) < Large {
			c.ahead = Borrow()
		}
		if c.ahead == nil { // so a read that may wait for long holds no memory
			n, err = c.Conn.Read(p)
			if c.filled += n; n < len(p) || len(p) >= Large {
				c.filled = 0
			}
			return n, err
		}
		n, err = c.Conn.Read(c.ahead[:]) // a socket gives bytes or an error, never both
		if c.unread = c.ahead[:n]; n < len(c.ahead) {
			c.filled = 0
		}
	}
	n = copy(p, c.unread)
	if c.unread = c.unread[n:]; len(c.unread) == 0 {
		c.endReadAhead()
	}
	return n, err
}

func (c *Conn) endReadAhead() {
	if c.ahead != nil {
		GiveBack(c.ahead)
		c.ahead, c.unread = nil, nil
	}
}

// Close also gives back the bytes that nobody will now read.
func (c *Conn) Close() error {
	err := c.Conn.Close() // first, to end a read that is waiting
	c.reading.Lock()
	defer c.reading.Unlock()
	c.endReadAhead()
	return err
}

// Hold lets small writes gather until they fill a batch, or until Flush.
func (c *Conn) Hold() {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = true
}

// Flush sends what has gathered, and ends the hold. If it fails, so does every later write.
func (c *Conn) Flush() error {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = false
	c.send()
	return c.err
}

func (c *Conn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(p) >= Large || c.gathered+len(p) > len(Buffer{}) {
		if s, ok := c.Conn.(interface{ moreFollows() }); ok && c.behind != nil && len(p) >= Large {
			s.moreFollows()
		}
		c.send()
	}
	if c.err != nil {
		return 0, c.err
	}
	if c.held && c.behind == nil && len(p) < Large {
		c.behind = Borrow()
	}
	if c.behind == nil {
		return c.Conn.Write(p)
	}
	c.gathered += copy(c.behind[c.gathered:], p)
	return len(p), nil
}

func (c *Conn) send() {
	if c.behind != nil {
		_, c.err = c.Conn.Write(c.behind[:c.gathered])
		GiveBack(c.behind)
		c.behind, c.gathered = nil, 0
	}
}

// Upload gives the context for one HTTP/1 request whose body is at hand: its
// connection holds writes until the last of the body.
func Upload(ctx context.Context) context.Context {
	var conn atomic.Pointer[Conn]
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn:      func(info httptrace.GotConnInfo) { conn.Store(Under(info.Conn)) },
		WroteHeaders: func() { conn.Load().Hold() },
		// A socket that cannot be written also fails the wait for the answer.
		WroteRequest: func(httptrace.WroteRequestInfo) { _ = conn.Load().Flush() },
	})
}

// A Dialer opens connections, as a net.Dialer does.
type Dialer interface {
	DialContext(ctx context.Context, network, addr string) (net.Conn, error)
}

// Dial makes a dialer's connections Conns.
func Dial(d Dialer) func(ctx context.Context, network, addr string) (net.Conn, error) {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		return wrap(d.DialContext(ctx, network, addr))
	}
}

// A Listener accepts Conns.
type Listener struct{ net.Listener }

// Accept waits for the next connection.
func (l Listener) Accept() (net.Conn, error) { return wrap(l.Listener.Accept()) }

func wrap(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &Conn{Conn: newSocket(conn)}, nil
}
