package wire

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// A callingEnd is the end of a channel that makes the calls.
type callingEnd struct {
	*channel

	calling sync.Mutex
	last    uint32
	open    map[uint32]*openCall
}

// terms are those of a call.
type terms struct {
	limit     int64 // of its answer
	unhurried bool
}

type openCall struct {
	request outgoing
	limit   int64

	answered chan struct{} // the rest may be read once this is closed
	version  string
	status   int
	answer   []byte
	tooLong  bool
}

func newCallingEnd(conn *tls.Conn) *callingEnd {
	c := &callingEnd{channel: newChannel(context.Background(), conn, timing.Ping), open: map[uint32]*openCall{}}
	go c.receive(c.take)
	return c
}

// call sends the bytes of a requestChunk to a peer, and returns an answer that was 2xx.
func (c *callingEnd) call(ctx context.Context, peer string, request []byte, terms terms) ([]byte, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	call := c.begin(request, terms)
	c.send(&call.request)
	select {
	case <-call.answered:
	case <-c.life.Done():
	case <-ctx.Done():
	}
	begun := c.withdraw(&call.request) // a refusal may come before all of it has gone
	if c.end(call.request.call) {
		if begun {
			c.send(&outgoing{chunk: chunk{call: call.request.call, kind: cancelChunk}})
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		return nil, fmt.Errorf("the connection was lost: %v", context.Cause(c.life)) // not wrapped: it may be io.EOF
	}
	<-call.answered
	if call.status == http.StatusOK {
		c.confirm(&call.request)
	}
	if call.tooLong {
		return nil, fmt.Errorf("the answer is longer than %d bytes", terms.limit)
	}
	return call.answer, checkAnswer(peer, &http.Response{
		StatusCode: call.status, Header: http.Header{versionHeader: {call.version}},
		Body: io.NopCloser(bytes.NewReader(call.answer)),
	})
}

func (c *callingEnd) begin(request []byte, terms terms) *openCall {
	c.calling.Lock()
	defer c.calling.Unlock()
	for c.last++; c.open[c.last] != nil; {
		c.last++
	}
	call := &openCall{limit: terms.limit, answered: make(chan struct{})}
	call.request.chunk, c.open[c.last] = chunk{call: c.last, kind: requestChunk, bytes: request}, call
	if call.request.unhurried = terms.unhurried; terms.unhurried {
		call.request.kind = unhurriedChunk
	}
	return call
}

// end reports whether a call was still open.
func (c *callingEnd) end(number uint32) bool {
	c.calling.Lock()
	defer c.calling.Unlock()
	defer delete(c.open, number)
	return c.open[number] != nil
}

// take adds a chunk to its answer.
func (c *callingEnd) take(version string, next chunk) error {
	c.calling.Lock()
	call := c.open[next.call]
	c.calling.Unlock()
	if call == nil {
		return nil
	}
	call.version, call.status = version, int(next.kind)
	switch call.tooLong = int64(len(call.answer)+len(next.bytes)+next.rest) > call.limit; {
	case call.tooLong:
	case call.answer != nil:
		call.answer = append(call.answer, next.bytes...)
	case next.rest > 0:
		call.answer = append(make([]byte, 0, len(next.bytes)+next.rest), next.bytes...)
	default:
		call.answer = next.bytes
	}
	if (next.rest == 0 || call.tooLong) && c.end(next.call) {
		close(call.answered)
	}
	return nil
}
