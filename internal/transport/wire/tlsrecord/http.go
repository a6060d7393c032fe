package tlsrecord

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"time"
)

// NewListener is tls.NewListener for an http.Server. It makes the handshakes itself, each within the timeout, since
// their outcome decides a connection's type. It passes on those that failed too, for the server to log and to answer.
func NewListener(inner net.Listener, config *tls.Config, timeout time.Duration) net.Listener {
	l := &listener{Listener: inner, config: config, timeout: timeout, accepted: make(chan accepted)}
	l.life, l.end = context.WithCancel(context.Background())
	go l.run()
	return l
}

type listener struct {
	net.Listener
	config   *tls.Config
	timeout  time.Duration
	accepted chan accepted
	life     context.Context
	end      context.CancelFunc
}

type accepted struct {
	conn net.Conn
	err  error
}

// run waits until each error has been taken, so the server's pause after one also holds here.
func (l *listener) run() {
	for l.life.Err() == nil {
		if raw, err := l.Listener.Accept(); err != nil {
			l.offer(accepted{err: err})
		} else {
			go l.secure(raw)
		}
	}
}

func (l *listener) secure(raw net.Conn) {
	_ = raw.SetDeadline(time.Now().Add(l.timeout)) // these fail only on a closed connection
	conn, err := Server(l.life, raw, l.config)
	if err == nil {
		_ = raw.SetDeadline(time.Time{})
	}
	if !l.offer(accepted{conn: conn}) {
		raw.Close()
	}
}

func (l *listener) offer(a accepted) bool {
	select {
	case l.accepted <- a:
		return true
	case <-l.life.Done():
		return false
	}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case a := <-l.accepted:
		return a.conn, a.err
	case <-l.life.Done():
		return nil, net.ErrClosed
	}
}

// Close also ends the handshakes in progress.
func (l *listener) Close() error {
	l.end()
	return l.Listener.Close()
}

// A Transport is an http.Transport whose TLS connections are this package's.
type Transport struct{ *http.Transport }

// NewTransport takes over a transport that has its DialContext, TLSClientConfig and TLSHandshakeTimeout.
func NewTransport(t *http.Transport) Transport {
	t.DialTLSContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		raw, err := t.DialContext(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		config := t.TLSClientConfig.Clone()
		config.ServerName, _, _ = net.SplitHostPort(addr) // net/http has joined them
		ctx, cancel := context.WithTimeout(ctx, t.TLSHandshakeTimeout)
		defer cancel()
		conn, err := Client(ctx, raw, config)
		if err == nil {
			return conn, nil
		}
		if raw.Close(); err == context.DeadlineExceeded { // which would pass for the end of the caller's own time
			err = errors.New("TLS handshake timeout")
		}
		return nil, err
	}
	return Transport{t}
}

// RoundTrip sets the answer's TLS field, which net/http does only for a *tls.Conn.
func (t Transport) RoundTrip(req *http.Request) (*http.Response, error) {
	var conn net.Conn
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { conn = info.Conn }}
	resp, err := t.Transport.RoundTrip(req.WithContext(httptrace.WithClientTrace(req.Context(), trace)))
	if own, ok := conn.(*Conn); ok && err == nil {
		resp.TLS = &own.state
	}
	return resp, err
}
