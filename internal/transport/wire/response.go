package wire

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/transport/wire/batch"
)

const (
	// serverPatience only frees what a vanished client ties up, so it is long
	// enough for a person's pipe. Nodes give up on each other far sooner.
	serverPatience = 30 * time.Second

	// writeStep keeps a large write to a slow client from looking like a stall
	// where the kernel does not tell of progress.
	writeStep = 256 << 10

	// linger bounds how long the rest of a refused upload is read.
	linger = 10 * time.Second
)

type connKey struct{}

// A response is a ResponseWriter that gives up on a client that has stalled.
type response struct {
	http.ResponseWriter
	control *http.ResponseController
	dog     *watchdog
	conn    *batch.Conn // nil unless the connection is this request's alone
	http1   bool
	begun   atomic.Bool // the status is sent, so an error can no longer be
	meter   *meter      // nil unless the answer counts against a limit

	informing sync.Mutex // see inform

	untrusted bool // it is a worker's
	request   *http.Request
	visitor   *visitor
	claim     claim    // has no budget unless the request is limited
	spare     claim    // on that budget's spare one
	releases  []func() // give up its places, and what it shares
}

func (r *response) onFinish(release func()) { r.releases = append(r.releases, release) }

// watchExchange puts a request's body and its answer under one watchdog.
func watchExchange(w http.ResponseWriter, r *http.Request) (*response, *http.Request) {
	resp := &response{ResponseWriter: w, control: http.NewResponseController(w), http1: r.ProtoMajor == 1, request: r}
	resp.dog = watch(serverPatience, func() { resp.setDeadline(time.Now()) })
	conn := r.Context().Value(connKey{}).(net.Conn)
	resp.visitor = visitorUnder(conn)
	if resp.http1 {
		resp.dog.follow(conn) // a channel's bytes may be another request's
		resp.conn = batch.Under(conn)
	}
	if r.ContentLength < 0 && r.Trailer == nil {
		r.Trailer = http.Header{} // so that copies of the request see the trailers that were not announced
	}
	watched := r.WithContext(context.WithValue(r.Context(), responseKey{}, resp))
	watched.Body = watchBody(r.Body, r.ContentLength, resp.conn, resp.dog)
	return resp, watched
}

func (r *response) socket() net.Conn { return r.request.Context().Value(connKey{}).(net.Conn) }

func (r *response) setDeadline(t time.Time) {
	_ = r.control.SetReadDeadline(t) // these fail only on a closed connection
	_ = r.control.SetWriteDeadline(t)
}

// finish bounds what net/http does after the handler: flushing the answer, and
// skipping the rest of the request.
func (r *response) finish() {
	if r.untrusted && !r.http1 {
		r.Flush() // an answer that waits for room must keep its place meanwhile
	}
	r.claim.shrink(0)
	r.spare.shrink(0)
	for _, release := range r.releases {
		release()
	}
	r.dog.stop()
	if r.http1 {
		r.setDeadline(time.Now().Add(serverPatience))
	}
}

// refuse answers with a problem. Many HTTP/1 clients send their whole body before
// they look for an answer. Closing on them would turn "refused, and recorded as
// lost" into a broken pipe, which says nothing of what became of the frame.
func (r *response) refuse(req *http.Request, err error) {
	writeProblem(r, err)
	if r.http1 && req.ContentLength != 0 && r.FlushError() == nil {
		r.setDeadline(time.Now().Add(linger))
		_, _ = io.Copy(io.Discard, req.Body)
	}
}

// begin notes that the status is about to be sent.
func (r *response) begin() {
	if !r.begun.Swap(true) && r.http1 {
		ConnectionOf(r.request.Context()).answered = time.Now()
	}
}

func (r *response) WriteHeader(status int) {
	if status >= http.StatusOK {
		r.begin()
	}
	r.ResponseWriter.WriteHeader(status)
}

func (r *response) Write(p []byte) (written int, err error) {
	r.begin()
	r.conn.Hold()
	for written < len(p) && err == nil {
		n, wait := r.meter.take(min(len(p)-written, writeStep))
		if wait > 0 {
			if err := r.pause(wait); err != nil {
				r.meter.refund(n)
				return written, err
			}
			r.conn.Hold()
		}
		r.dog.add(1)
		n, err = r.ResponseWriter.Write(p[written : written+n])
		r.dog.add(-1)
		written += n
	}
	r.dog.add(1)
	defer r.dog.add(-1)
	return written, cmp.Or(err, r.conn.Flush())
}

// pause sends what has been written, and waits.
func (r *response) pause(wait time.Duration) error {
	r.dog.add(1)
	err := cmp.Or(r.control.Flush(), r.conn.Flush())
	r.dog.add(-1)
	if err == nil && !clock.Sleep(r.request.Context(), wait) {
		return r.request.Context().Err()
	}
	return err
}

// FlushError serves http.ResponseController.
func (r *response) FlushError() error {
	r.begin()
	r.dog.add(1)
	defer r.dog.add(-1)
	return r.control.Flush()
}

// Flush serves http.Flusher. The next Write reports its failure.
func (r *response) Flush() { _ = r.FlushError() }

// Unwrap serves http.ResponseController.
func (r *response) Unwrap() http.ResponseWriter { return r.ResponseWriter }
