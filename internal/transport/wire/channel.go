package wire

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"
	"time"
)

// callsProtocol names, to TLS, a connection that carries all of one node's calls to another. A call takes one write
// each way, and far fewer wake-ups than over HTTP/2. See journal/cheap-calls.md.
const callsProtocol = "butterfly-calls"

// Messages travel in chunks, so that a long one holds up no other. Numbers are big-endian.
//
//	call (4) | kind (2) | length (2) | how many bytes of the message are still to come (4) | bytes
const (
	chunkHeader, maxChunk = 12, 16<<10 - chunkHeader

	// unreadRoom is how much surely fits a socket's buffers, although the peer has not read it.
	unreadRoom = 8 << 10

	// An unhurried message goes with the next write, but is the cause of none within gatherTime of the last.
	gatherTime = 8 * time.Millisecond
)

// These are the kinds of chunk. An answer's kind is its HTTP status.
const (
	helloChunk     = iota // the first each way, with the sender's versionHeader
	requestChunk          // the length of the method's name (1), that name, and the request
	unhurriedChunk        // the same, for a call whose answer is unhurried
	furtherChunk          // more of either
	cancelChunk
	pingChunk
	pongChunk
)

type chunk struct {
	call  uint32
	kind  uint16
	rest  int
	bytes []byte
}

func (c chunk) isRequest() bool { return c.kind == requestChunk || c.kind == unhurriedChunk }

// An outgoing is a message, or the part of one that is at hand.
type outgoing struct {
	chunk                   // what is left of it
	end       uint64        // the channel's count of bytes, after the last of its own so far
	sent      chan struct{} // closed once it has been written, unless nil
	unhurried bool
}

// A channel is either end of a connection for calls. Any number of goroutines may send, and one receives.
type channel struct {
	conn     *tls.Conn
	in       *bufio.Reader
	life     context.Context // its cause says why the connection was closed
	close    context.CancelCauseFunc
	quiet    time.Duration // after which the peer is pinged
	ping     *time.Timer
	patience time.Duration // for each chunk, unless it is 0

	mu      sync.Mutex
	queue   []*outgoing
	writing bool
	wrote   time.Time
	later   *time.Timer // flushes the queue
	// written counts the bytes that were sent, and confirmed those that the peer is known to have read.
	written, confirmed uint64
}

func newChannel(ctx context.Context, conn *tls.Conn, quiet time.Duration) *channel {
	c := &channel{conn: conn, in: bufio.NewReaderSize(conn, 1<<10), quiet: quiet}
	c.queue = []*outgoing{{chunk: chunk{kind: helloChunk, bytes: []byte(ownVersion[0])}}}
	c.life, c.close = context.WithCancelCause(ctx)
	c.ping = time.AfterFunc(quiet, func() { c.signal(pingChunk) })
	c.later = time.AfterFunc(gatherTime, c.flush)
	context.AfterFunc(c.life, func() { conn.NetConn().Close() }) // TLS would wait to say goodbye
	return c
}

// signal sends a ping or a pong. Any other chunk that is about to be sent does for a pong.
func (c *channel) signal(kind uint16) {
	c.mu.Lock()
	needless := kind == pongChunk && c.writing && len(c.queue) > 0
	c.mu.Unlock()
	if !needless {
		c.send(&outgoing{chunk: chunk{kind: kind}})
	}
}

// send queues a message. To spare a goroutine's wake-up, its caller writes it if that cannot block,
// or if the caller is going to wait for it in any case.
func (c *channel) send(m *outgoing) {
	c.mu.Lock()
	c.queue = append(c.queue, m)
	if wait := gatherTime - time.Since(c.wrote); m.unhurried && wait > 0 {
		if len(c.queue) == 1 {
			c.later.Reset(wait)
		}
		c.mu.Unlock()
		return
	}
	idle := !c.writing
	direct := m.sent != nil || c.written-c.confirmed+uint64(len(m.bytes)) < unreadRoom
	c.writing = true
	c.mu.Unlock()
	if idle && (!direct || c.writeSome()) {
		go func() {
			for c.writeSome() {
			}
		}()
	}
}

func (c *channel) flush() {
	c.mu.Lock()
	more := !c.writing && len(c.queue) > 0
	c.writing = c.writing || more
	c.mu.Unlock()
	for more {
		more = c.writeSome()
	}
}

// withdraw drops what has not been sent of a message, and reports whether any of it has.
func (c *channel) withdraw(m *outgoing) (begun bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue = slices.DeleteFunc(c.queue, func(other *outgoing) bool { return other == m })
	return m.end > 0
}

// confirm notes that the peer has read what was sent of a message.
func (c *channel) confirm(m *outgoing) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.confirmed = max(c.confirmed, m.end)
}

var writeBuffers = sync.Pool{New: func() any { return new([2 * (chunkHeader + maxChunk)]byte) }}

// writeSome writes a chunk of each of the next messages, and reports whether any are left.
func (c *channel) writeSome() (more bool) {
	buffer := writeBuffers.Get().(*[2 * (chunkHeader + maxChunk)]byte)
	defer writeBuffers.Put(buffer)
	text, finished := c.gather(buffer[:0])
	_ = c.conn.SetWriteDeadline(time.Now().Add(serverPatience)) // if that fails, so does the write
	if _, err := c.conn.Write(text); err != nil {
		c.close(err)
	}
	for _, sent := range finished {
		close(sent)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writing = len(c.queue) > 0
	return c.writing
}

func (c *channel) gather(text []byte) (_ []byte, finished []chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.queue) > 0 && len(text) < maxChunk {
		m := c.queue[0]
		c.queue[0], c.queue = nil, c.queue[1:]
		n := min(len(m.bytes), maxChunk)
		text = binary.BigEndian.AppendUint32(text, m.call)
		text = binary.BigEndian.AppendUint16(text, m.kind)
		text = binary.BigEndian.AppendUint16(text, uint16(n))
		text = binary.BigEndian.AppendUint32(text, uint32(len(m.bytes)-n+m.rest))
		text, m.bytes = append(text, m.bytes[:n]...), m.bytes[n:]
		if m.isRequest() {
			m.kind = furtherChunk
		}
		if m.end = c.written + uint64(len(text)); len(m.bytes) > 0 {
			c.queue = append(c.queue, m)
		} else if m.bytes = nil; m.sent != nil {
			finished = append(finished, m.sent)
		}
	}
	c.written, c.wrote = c.written+uint64(len(text)), time.Now()
	return text, finished
}

var errBadChunk = errors.New("the peer broke the protocol of calls")

// receive gives each chunk of a request or an answer to take, with the peer's version, until either fails.
// It then closes the connection.
func (c *channel) receive(take func(version string, _ chunk) error) {
	defer c.ping.Stop()
	var version string
	for {
		next, err := c.read()
		switch {
		case err != nil:
		case next.kind == helloChunk:
			version = string(next.bytes[:min(len(next.bytes), 128)])
		case next.kind != pingChunk && next.kind != pongChunk:
			err = take(version, next)
		}
		if err != nil {
			c.close(err)
			return
		}
		// A long request's pings may be far behind it on a slow link.
		if c.ping.Reset(c.quiet); next.kind == pingChunk || next.kind == furtherChunk {
			c.signal(pongChunk)
		}
	}
}

func (c *channel) read() (chunk, error) {
	if c.patience > 0 {
		_ = c.conn.SetReadDeadline(time.Now().Add(c.patience)) // if that fails, so does the read
	}
	header, err := c.in.Peek(chunkHeader)
	if err != nil {
		return chunk{}, err
	}
	length, rest := binary.BigEndian.Uint16(header[6:]), int32(binary.BigEndian.Uint32(header[8:]))
	if length > maxChunk || rest < 0 {
		return chunk{}, errBadChunk
	}
	next := chunk{binary.BigEndian.Uint32(header), binary.BigEndian.Uint16(header[4:]), int(rest), make([]byte, length)}
	_, _ = c.in.Discard(chunkHeader) // which it has
	_, err = io.ReadFull(c.in, next.bytes)
	return next, err
}
