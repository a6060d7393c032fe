package wire

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// A Connection is the one on which a request came. A request's context also ends when
// the caller merely gives up on it, so only this can tell that the caller has gone.
type Connection struct {
	closed atomic.Bool
	caller atomic.Pointer[tls.ConnectionState]

	accepted time.Time
	answered time.Time // when the last answer was begun; kept only for HTTP/1, whose requests take turns
}

// SentAfter is a time before which a request cannot have been sent: a client awaits the TLS handshake, and then each
// answer.
func SentAfter(r *http.Request) time.Time {
	c := ConnectionOf(r.Context())
	return cmp.Or(c.answered, c.accepted)
}

// Credentials is what a node that called on this connection showed, also once it has closed.
func (c *Connection) Credentials() []auth.Credential { return auth.CredentialsOf(c.caller.Load()) }

// Serial is that of the certificate of the caller's node. The caller must have shown one.
func (c *Connection) Serial() int64 { return c.Credentials()[0].Serial }

// Closed reports whether either end has closed the connection, as the kernel does when a process dies.
func (c *Connection) Closed() bool { return c.closed.Load() }

type connectionKey struct{}

// ConnectionOf finds the Connection in the context that a Server gave to a handler.
func ConnectionOf(ctx context.Context) *Connection {
	return ctx.Value(connectionKey{}).(*Connection)
}

// connections is those that a server has open.
type connections struct{ byConn sync.Map }

func (s *connections) begin(ctx context.Context, conn net.Conn) context.Context {
	c := &Connection{accepted: visitorUnder(conn).accepted}
	s.byConn.Store(conn, c)
	ctx = context.WithValue(visitorUnder(conn).context(ctx), connKey{}, conn)
	return context.WithValue(ctx, connectionKey{}, c)
}

func (s *connections) change(conn net.Conn, state http.ConnState) {
	if state != http.StateClosed && state != http.StateHijacked {
		return
	}
	if c, open := s.byConn.LoadAndDelete(conn); open {
		c.(*Connection).closed.Store(true)
	}
}
