package wire

import (
	"context"
	"net"
	"syscall"
)

// A Network carries a node's connections. It is TCP, except in a simulation.
type Network interface {
	DialContext(ctx context.Context, network, addr string) (net.Conn, error)
	Listen(ctx context.Context, addr string) (net.Listener, error)
}

// TCP is the operating system's network.
type TCP struct{}

// DialContext opens a connection.
func (TCP) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	dialer := net.Dialer{Control: controlSocket}
	return dialer.DialContext(ctx, network, addr)
}

// Listen opens the port of a node's address.
func (TCP) Listen(ctx context.Context, addr string) (net.Listener, error) { return Listen(ctx, addr) }

func controlSocket(_, _ string, raw syscall.RawConn) error { return raw.Control(preferBBR) }

// beneath finds the Network's own connection under TLS and the other layers.
func beneath(conn net.Conn) net.Conn {
	if layer, ok := conn.(interface{ NetConn() net.Conn }); ok {
		return beneath(layer.NetConn())
	}
	return conn
}
