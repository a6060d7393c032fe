package wire

import (
	"context"
	"net"
	"time"
)

// SameMachine is the RoundTrip to an address of this machine's own.
const SameMachine time.Duration = -1

// RoundTrip is how long the kernel found a TCP handshake with an address to take. A busy process at either end does
// not lengthen that. It is 0 if nothing answers, or if the system does not say.
func RoundTrip(ctx context.Context, addr string) time.Duration {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return 0
	}
	defer conn.Close()
	peer := conn.RemoteAddr().(*net.TCPAddr).IP
	if peer.IsLoopback() || peer.Equal(conn.LocalAddr().(*net.TCPAddr).IP) {
		return SameMachine
	}
	return kernelRoundTrip(conn.(*net.TCPConn))
}
