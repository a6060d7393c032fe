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
	// size is small enough to stay in a processor's cache.
	size = 512 << 10

	// maxLent bounds a process's memory, for a write to a slow peer keeps its batch
	// while it waits. Further connections go a record at a time.
	maxLent = 64
)

var (
	buffers = sync.Pool{New: func() any { return new([size]byte) }}
	lent    atomic.Int32
)

// borrow gives nil if too many buffers are lent.
func borrow() *[size]byte {
	if lent.Add(1) > maxLent {
		lent.Add(-1)
		return nil
	}
	return buffers.Get().(*[size]byte)
}

func giveBack(buffer *[size]byte) {
	buffers.Put(buffer)
	lent.Add(-1)
}

// A Conn reads ahead by itself, and gathers writes between Hold and Flush.
// Every Hold needs a Flush.
type Conn struct {
	net.Conn

	reading sync.Mutex
	ahead   *[size]byte
	unread  []byte       // in ahead
	more    bool         // the last read of the socket was filled, so it likely has more
	due     atomic.Int64 // see Reader

	mu       sync.Mutex
	behind   *[size]byte // nil unless writes are held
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
	if len(c.unread) == 0 {
		if s, ok := c.Conn.(interface{ wakeAt(int) }); ok {
			s.wakeAt(worthWaking(c.due.Load()))
		}
		if c.more {
			c.ahead = borrow()
		}
		if c.ahead == nil { // so a read that may wait for long holds no memory
			n, err = c.Conn.Read(p)
			c.more = n == len(p)
			return n, err
		}
		n, err = c.Conn.Read(c.ahead[:]) // a socket gives bytes or an error, never both
		c.unread, c.more = c.ahead[:n], n == size
	}
	n = copy(p, c.unread)
	if c.unread = c.unread[n:]; len(c.unread) == 0 {
		c.endReadAhead()
	}
	return n, err
}

func (c *Conn) endReadAhead() {
	if c.ahead != nil {
		giveBack(c.ahead)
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

// Hold lets writes gather until they fill a batch, or until Flush.
func (c *Conn) Hold() {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.behind == nil {
		c.behind = borrow()
	}
}

// Flush sends what has gathered, and ends the hold. If it fails, so does every later write.
func (c *Conn) Flush() error {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.behind != nil {
		c.send()
		giveBack(c.behind)
		c.behind = nil
	}
	return c.err
}

func (c *Conn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.gathered+len(p) > size {
		c.send()
	}
	if c.err != nil {
		return 0, c.err
	}
	if c.behind == nil || len(p) > size {
		return c.Conn.Write(p)
	}
	c.gathered += copy(c.behind[c.gathered:], p)
	return len(p), nil
}

func (c *Conn) send() {
	if c.gathered > 0 && c.err == nil {
		_, c.err = c.Conn.Write(c.behind[:c.gathered])
	}
	c.gathered = 0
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
