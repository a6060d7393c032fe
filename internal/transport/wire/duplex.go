package wire

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/wire/batch"
)

// A Duplex is a connection that began as an HTTP/1.1 request, and then carries bytes both ways for as long as it is wanted.
// With net/http, a connection takes its next request only after the last answer, and so is idle for a round trip each time.
//
// One goroutine may read while another writes. It is closed when its context ends.
type Duplex struct {
	// Caller is set at the end that answers.
	Caller Peer

	conn   net.Conn
	ctx    context.Context // its cause says why the connection was closed
	reader *bufio.Reader
	// reading and writing give up on the peer. Only the end that is waiting for the other has one.
	reading, writing *watchdog
	// accept reads the HTTP answer, which the caller does not wait for before it writes.
	accept func() error
	// timed is when RoundTrip was last called, and acknowledged is how many bytes the peer had by then.
	timed        time.Time
	acknowledged uint64
}

func newDuplex(ctx context.Context, conn net.Conn, reader *bufio.Reader, patience time.Duration) (*Duplex, *watchdog) {
	ctx, cancel := context.WithCancelCause(ctx)
	dog := watch(patience, func() { cancel(ErrStalled) })
	dog.follow(conn)
	context.AfterFunc(ctx, func() {
		dog.stop()
		_ = conn.SetDeadline(time.Now()) // or TLS would wait to say goodbye
		conn.Close()
	})
	return &Duplex{conn: conn, ctx: ctx, reader: reader}, dog
}

// Duplex opens a connection to a path that the node serves with Server.Duplex.
// A read fails with ErrStalled after about five seconds without progress.
func (c *Client) Duplex(ctx context.Context, to *cluster.Node, path string) (*Duplex, error) {
	p := c.peer(to)
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+p.addr+path, nil)
	if err != nil {
		return nil, err
	}
	req.Header[versionHeader] = ownVersion
	conn, err := p.bulk.DialTLSContext(ctx, "tcp", p.addr)
	if err != nil {
		return nil, fmt.Errorf("connecting to %s: %w", to.Name, err)
	}
	d, dog := newDuplex(ctx, conn, bufio.NewReader(conn), clientPatience)
	d.reading, d.accept = dog, func() error {
		resp, err := http.ReadResponse(d.reader, req)
		if err != nil {
			return err
		}
		return checkAnswer(to.Name, resp)
	}
	return d, req.Write(d)
}

// Duplex serves a path to nodes with one of the given roles. The connection is closed when fn returns.
func (s *Server) Duplex(path string, callers []cluster.Role, fn func(*Duplex)) {
	s.Bulk("GET "+path, callers, func(w http.ResponseWriter, r *http.Request, caller Peer) error {
		conn, buffered, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return Errorf(http.StatusBadRequest, "%s needs a connection of its own: %w", path, err)
		}
		ctx, stop := context.WithCancel(r.Context())
		defer stop()
		d, dog := newDuplex(ctx, conn, buffered.Reader, serverPatience)
		d.writing, d.Caller = dog, caller
		accepted := http.Response{StatusCode: http.StatusOK, ProtoMajor: 1, ProtoMinor: 1, Header: w.Header()}
		if d.Send(func(w io.Writer) error { return accepted.Write(w) }) == nil {
			fn(d)
		}
		return nil
	})
}

func (d *Duplex) Read(p []byte) (n int, err error) {
	if d.reading != nil {
		d.reading.add(1)
		defer d.reading.add(-1)
	} else if d.reader.Buffered() == 0 {
		_ = d.conn.SetReadDeadline(time.Now().Add(2 * IdleTimeout)) // the caller leaves first, unless it has vanished
	}
	if d.accept != nil {
		err, d.accept = d.accept(), nil
	}
	if err == nil {
		n, err = d.reader.Read(p)
	}
	return n, d.explain(err)
}

// Buffered is how many bytes are known to have arrived, and have yet to be read.
func (d *Duplex) Buffered() int { return d.reader.Buffered() }

// ReadFull fills p with bytes that the peer has announced.
func (d *Duplex) ReadFull(p []byte) error {
	_, err := io.ReadFull(batch.Under(d.conn).Reader(d, int64(len(p))), p)
	return err
}

func (d *Duplex) Write(p []byte) (int, error) {
	if d.writing != nil {
		d.writing.add(1)
		defer d.writing.add(-1)
	}
	n, err := d.conn.Write(p)
	return n, d.explain(err)
}

// Send gathers all that fn writes into few system calls.
func (d *Duplex) Send(fn func(io.Writer) error) error {
	gathering := batch.Under(d.conn)
	gathering.Hold()
	err := fn(d)
	if d.writing != nil {
		d.writing.add(1)
		defer d.writing.add(-1)
	}
	return cmp.Or(gathering.Flush(), err)
}

// RoundTrip is how long the peer's kernel has lately taken to acknowledge bytes, which no busy process lengthens.
// It is for the goroutine that writes. It is 0 unless some were acknowledged since the last call, a moment ago.
func (d *Duplex) RoundTrip() time.Duration {
	const moment = 200 * time.Millisecond
	trip, acknowledged := acknowledgements(d.conn)
	if acknowledged == d.acknowledged || time.Since(d.timed) > trip+moment {
		trip = 0
	}
	d.timed, d.acknowledged = time.Now(), acknowledged
	return trip
}

func (d *Duplex) explain(err error) error {
	if err == nil {
		return nil
	}
	return cmp.Or(context.Cause(d.ctx), err)
}
