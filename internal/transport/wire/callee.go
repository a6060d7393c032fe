package wire

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/url"
	"runtime/debug"
	"strconv"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/sched"
)

// maxStarting bounds the chunks of a connection that no place accounts for yet.
const maxStarting = 16

// A callee is the end of a channel that answers. It makes each call a POST of /rpc/NAME,
// so that it meets the same checks and limits as every other request.
type callee struct {
	*channel
	server   *http.Server
	handler  http.Handler
	tls      tls.ConnectionState
	remote   string
	handlers sync.WaitGroup
	starting chan struct{} // has an item for each call whose goroutine has yet to run, and to ask for its places

	serving sync.Mutex
	open    map[uint32]*servedCall
}

// A servedCall is the http.ResponseWriter of a call. Its answer must have a Content-Length.
type servedCall struct {
	channel   *channel
	number    uint32
	unhurried bool
	ctx       context.Context
	cancel    context.CancelFunc
	body      *io.PipeWriter // takes a long request's further chunks

	header  http.Header
	status  int
	written int
}

// serveCalls answers the calls on a connection, until that ends.
func serveCalls(server *http.Server, conn *tls.Conn, handler http.Handler) {
	ctx := handler.(interface{ BaseContext() context.Context }).BaseContext()
	c := &callee{
		channel: newChannel(ctx, conn, serverPatience/2), server: server, handler: handler,
		tls: conn.ConnectionState(), remote: conn.RemoteAddr().String(), open: map[uint32]*servedCall{},
		starting: make(chan struct{}, maxStarting),
	}
	c.patience = c.quiet + serverPatience
	c.receive(c.take)
	ConnectionOf(ctx).closed.Store(true)
	c.handlers.Wait()
}

func (c *callee) take(version string, next chunk) error {
	c.serving.Lock()
	call, calls := c.open[next.call], len(c.open)
	c.serving.Unlock()
	switch {
	case next.isRequest() && call == nil && calls < maxCalls:
		return c.begin(version, next)
	case next.kind != cancelChunk && next.kind != furtherChunk:
		return errBadChunk
	case call == nil: // it has been answered
	case next.kind == cancelChunk:
		call.cancel()
	case call.body != nil:
		_, _ = call.body.Write(next.bytes) // a handler reads its request at once, or ends
	}
	return nil
}

func (c *callee) begin(version string, first chunk) error {
	if len(first.bytes) == 0 || len(first.bytes) <= int(first.bytes[0]) {
		return errBadChunk
	}
	start := 1 + int(first.bytes[0])
	call := &servedCall{channel: c.channel, number: first.call, header: http.Header{}}
	call.unhurried = first.kind == unhurriedChunk
	call.ctx, call.cancel = context.WithCancel(c.life)
	var body io.Reader = bytes.NewReader(first.bytes[start:])
	if first.rest > 0 {
		var further *io.PipeReader
		further, call.body = io.Pipe()
		context.AfterFunc(call.ctx, func() { further.Close() })
		body = io.MultiReader(body, &declared{further, first.rest})
	}
	request := (&http.Request{
		Method: http.MethodPost, URL: &url.URL{Path: "/rpc/" + string(first.bytes[1:start])},
		Header: http.Header{versionHeader: {version}}, TLS: &c.tls, RemoteAddr: c.remote,
		Body: io.NopCloser(body), ContentLength: int64(len(first.bytes) - start + first.rest),
	}).WithContext(call.ctx)

	c.starting <- struct{}{}
	c.serving.Lock()
	defer c.serving.Unlock()
	c.open[call.number] = call
	c.handlers.Go(func() { c.answer(call, request) })
	return nil
}

// declared is a pipe that is closed after so many bytes. A request's places cover no more.
type declared struct {
	pipe *io.PipeReader
	left int
}

func (d *declared) Read(p []byte) (int, error) {
	n, err := d.pipe.Read(p[:min(len(p), d.left)])
	if d.left -= n; d.left == 0 {
		d.pipe.Close()
		return n, io.EOF
	}
	return n, err
}

func (c *callee) answer(call *servedCall, request *http.Request) {
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // as net/http does
			c.server.ErrorLog.Printf("http: panic serving %s: %v\n%s", request.URL.Path, cause, debug.Stack())
			c.close(http.ErrAbortHandler)
		}
		call.cancel()
		c.serving.Lock()
		defer c.serving.Unlock()
		delete(c.open, call.number)
	}()
	<-c.starting
	sched.GrowStack()
	c.handler.ServeHTTP(call, request)
}

func (s *servedCall) Header() http.Header    { return s.header }
func (s *servedCall) WriteHeader(status int) { s.status = status }

// Write returns once the bytes have been sent, so that a request keeps its places until then.
func (s *servedCall) Write(p []byte) (int, error) {
	if s.ctx.Err() != nil {
		return 0, s.ctx.Err()
	}
	length, _ := strconv.Atoi(s.header.Get("Content-Length"))
	s.written += len(p)
	part := &outgoing{sent: make(chan struct{}), unhurried: s.unhurried}
	part.chunk = chunk{s.number, uint16(cmp.Or(s.status, http.StatusOK)), length - s.written, p}
	s.channel.send(part)
	<-part.sent
	return len(p), s.ctx.Err()
}

// SetReadDeadline serves http.ResponseController. It is called only to give up on a request that has stalled.
func (s *servedCall) SetReadDeadline(time.Time) error {
	if s.body != nil {
		s.body.CloseWithError(ErrStalled)
	}
	return nil
}
