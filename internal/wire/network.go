package wire

import (
	"context"
	"net"
	"syscall"
	"time"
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
	return suitDistance(dialer.DialContext(ctx, network, addr))
}

// Listen opens the port of a node's address.
func (TCP) Listen(ctx context.Context, addr string) (net.Listener, error) { return Listen(ctx, addr) }

// controlSocket has a connection begin with CUBIC. BBR spends a timer on each packet, even after it has been replaced.
func controlSocket(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) { preferCongestion(fd, "cubic") })
}

// suitDistance gives a connection that may cross a long link BBR, which does not take random loss for a full one.
func suitDistance(conn net.Conn, err error) (net.Conn, error) {
	const near = 500 * time.Microsecond
	if trip := kernelRoundTrip(conn); err != nil || 0 < trip && trip < near {
		return conn, err
	}
	if raw, err := conn.(*net.TCPConn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { preferCongestion(fd, "bbr") })
	}
	return conn, nil
}

type suitingListener struct{ net.Listener }

func (l suitingListener) Accept() (net.Conn, error) { return suitDistance(l.Listener.Accept()) }

// beneath finds the Network's own connection under TLS and the other layers.
func beneath(conn net.Conn) net.Conn {
	if layer, ok := conn.(interface{ NetConn() net.Conn }); ok {
		return beneath(layer.NetConn())
	}
	return conn
}
