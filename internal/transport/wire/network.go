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
func (TCP) DialContext(ctx context.Context, _, addr string) (net.Conn, error) {
	return suitDistance(Dial(ctx, &net.Dialer{Control: controlSocket}, addr))
}

// Listen opens the port of a node's address.
func (TCP) Listen(ctx context.Context, addr string) (net.Listener, error) { return Listen(ctx, addr) }

// controlSocket has a connection begin with CUBIC. It costs less than BBR, which paces each packet.
func controlSocket(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) { preferCongestion(fd, "cubic") })
}

func suitDistance(conn net.Conn, err error) (net.Conn, error) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		suitRoundTrip(tcp, kernelRoundTrip(tcp))
	}
	return conn, err
}

// suitRoundTrip gives a connection that may cross a long link BBR, which does not take random loss for a full one.
func suitRoundTrip(conn *net.TCPConn, trip time.Duration) {
	const near = 500 * time.Microsecond
	if raw, err := conn.SyscallConn(); err == nil && (trip == 0 || trip > near) {
		_ = raw.Control(func(fd uintptr) { preferCongestion(fd, "bbr") })
	}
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
