package witness

import (
	"context"
	"net/http"
	"sync"

	"golang.org/x/time/rate"
)

// A line opens one connection at once for each of its streams, and beyond those newConnections a second, up to its
// part of maxConnections. So one frame's answer holds up no other, unless the buffer gets more frames than that.
const newConnections, maxConnections = 200, 12_000

// A line is the detector's way to one buffer. Frames wait in it for whichever connection comes free first. With an
// http.Transport each that waited would have two goroutines and a handshake, and a second's delay would never end.
type line struct {
	from  *caller
	opens *rate.Limiter

	mu      sync.Mutex
	waiting []func(*caller)
	idle    []chan func(*caller)
	spare   int // how many more connections it may have
}

func newLine(from *caller, streams, lines int) *line {
	opens := rate.NewLimiter(newConnections, streams+newConnections)
	return &line{from: from, opens: opens, spare: maxConnections / lines}
}

// add has a request made on a connection of its own. The connections last until ctx ends.
func (l *line) add(ctx context.Context, request func(*caller)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch last := len(l.idle) - 1; {
	case last >= 0:
		l.idle[last] <- request
		l.idle = l.idle[:last]
	case l.spare > 0 && l.opens.Allow():
		l.spare--
		go l.serve(ctx)
		fallthrough
	default:
		l.waiting = append(l.waiting, request)
	}
}

func (l *line) serve(ctx context.Context) {
	conn := &connection{transport: l.from.http.Transport.(*http.Transport)}
	defer conn.close()
	own, next := &caller{&http.Client{Transport: conn}, l.from.token}, make(chan func(*caller), 1)
	for {
		l.mu.Lock()
		if len(l.waiting) > 0 {
			next <- l.waiting[0]
			l.waiting[0], l.waiting = nil, l.waiting[1:]
		} else {
			l.idle = append(l.idle, next)
		}
		l.mu.Unlock()
		select {
		case request := <-next:
			request(own)
		case <-ctx.Done():
			return
		}
	}
}

// A connection is opened by the first request that finds it closed. It repeats no request.
type connection struct {
	transport *http.Transport
	open      *http.ClientConn
}

func (c *connection) RoundTrip(r *http.Request) (_ *http.Response, err error) {
	if r.Context().Err() != nil {
		return nil, r.Context().Err()
	}
	// net/http drops a connection, just after its answer, if the goroutine that wrote the request is 50 ms late to
	// report. Err may not show that yet, but the connection is never made available.
	if c.open == nil || c.open.Err() != nil || c.open.Available() == 0 {
		c.close()
		if c.open, err = c.transport.NewClientConn(r.Context(), r.URL.Scheme, r.URL.Host); err != nil {
			return nil, err
		}
	}
	answer, err := c.open.RoundTrip(r)
	if err != nil || answer.Close {
		c.open = nil // net/http is closing it
	}
	return answer, err
}

func (c *connection) close() {
	if c.open != nil {
		c.open.Close()
	}
}
